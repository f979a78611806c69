//! The index manager: it withdraws the global indexes that do not pay, brings back those that would, and replaces generations
//! that have gone stale or whose index shards are leaving.
//!
//! Like the balancer, it runs on the router that the catalog's primary names, and two at once do no harm.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use bson::rawdoc;
use waybill_catalog::{Circumstances, CollectionEntry, Generation, Phase, Withdrawal};
use waybill_document::{Code, trusted};
use waybill_protocol::{CollectionId, GroupId, IndexId, IndexTraffic, request};

use super::account::Account;
use super::build::Builder;
use crate::ddl::{Chore, Ddl};
use crate::error::Cause;

/// An index is built again at most this often.
const WITHDRAWN_SECONDS_MIN: u32 = 60 * 60;

pub(crate) struct IndexManager {
    worker: Ddl,
    period: Duration,
    rounds: u64,
    accounts: BTreeMap<(CollectionId, IndexId), Account>,
}

impl IndexManager {
    pub(crate) async fn run(worker: Ddl, period: Duration) {
        let mut index_manager = Self { worker, period, rounds: 0, accounts: BTreeMap::new() };
        loop {
            let began = index_manager.worker.now().instant;
            if let Err(cause) = index_manager.round().await {
                index_manager.worker.note_background_failure("ReviewGlobalIndexes", &cause);
            }
            index_manager.rounds += 1;
            // A large catalog makes for long rounds, which must not take up the router.
            index_manager
                .worker
                .sleep(period.max(4 * (index_manager.worker.now().instant - began)).min(4 * period))
                .await;
        }
    }

    async fn round(&mut self) -> Result<(), Cause> {
        let worker = self.worker.clone();
        if !worker.is_first_router().await? {
            self.accounts.clear();
            return Ok(());
        }
        let staying = match worker.active_groups().await {
            Err(none_yet) if none_yet.code == Code::ShardNotFound => return Ok(()),
            found => found?,
        };
        let groups_min = worker.tuning().global_indexes_from_groups;
        let filter = if staying.len() >= groups_min {
            rawdoc! { "stage": "ready", "indexes.0": { "$exists": true }, "layout.ranges.1": { "$exists": true } }
        } else {
            rawdoc! { "stage": "ready", "$or": [{ "indexes.spec.global": true }, { "generations.0": { "$exists": true } }, { "spanning": true }] }
        };
        let entries = worker.read_entries(None, filter).await?;
        let mut traffic = if entries.is_empty() { BTreeMap::new() } else { self.take_traffic(&staying).await };
        let mut accounts = std::mem::take(&mut self.accounts);
        for listed in entries {
            let Some(entry) = worker.whole_or_later(&listed).await? else { continue };
            let mut verdict = None;
            for index in &entry.indexes {
                let (key, now) = ((entry.id, index.id), worker.now().instant);
                let is_global = entry.generations_of(index.id).next().is_some();
                // A spanning index's entries save its writes far more than they cost.
                let is_kept =
                    || Ok::<_, Cause>(index.parsed()?.pinned_global().is_some() || entry.is_spanning(index.id));
                if !is_global && index.withdrawal.is_none() || is_kept()? {
                    continue;
                }
                let account = self.accounts.entry(key).or_insert(accounts.remove(&key).unwrap_or(Account::new(now)));
                account.add(now, &traffic.remove(&key).unwrap_or_default(), is_global);
                let at = worker.now().wall.seconds();
                verdict = verdict.or(match &index.withdrawal {
                    None => {
                        account.reason_to_withdraw(now).map(|it| (index.id, Some(Withdrawal { at, reason: it.into() })))
                    }
                    Some(withdrawal) if at.abs_diff(withdrawal.at) < WITHDRAWN_SECONDS_MIN => None,
                    Some(_) => account.has_earned_return().then_some((index.id, None)),
                });
            }
            self.tend(entry, verdict, Circumstances { staying: &staying, groups_min, worn: &[] })?;
        }
        Ok(())
    }

    /// Summed over the groups that answer within a period.
    async fn take_traffic(&self, groups: &[GroupId]) -> BTreeMap<(CollectionId, IndexId), IndexTraffic> {
        let (mut sums, deadline) = (BTreeMap::<_, IndexTraffic>::new(), self.worker.now().instant + self.period);
        let mut calls = self.worker.call_each(groups, |_| request::TakeIndexTraffic);
        while let Some(Some((_, answer))) = self.worker.until(deadline, pin!(calls.next())).await {
            let Ok(counts) = answer else { continue };
            for (collection, index, traffic) in counts {
                let sum = sums.entry((collection, index)).or_default();
                sum.reads = sum.reads.saturating_add(traffic.reads);
                sum.changes = sum.changes.saturating_add(traffic.changes);
                sum.is_irregular |= traffic.is_irregular;
            }
        }
        sums
    }

    /// Starts whatever the collection needs. A fill may take hours, so each is a chore of its own.
    fn tend(
        &self,
        entry: CollectionEntry,
        verdict: Option<(IndexId, Option<Withdrawal>)>,
        circumstances: Circumstances<'_>,
    ) -> Result<(), Cause> {
        let rounds_per_measurement = self.worker.config().rounds_per_wear_check;
        let measures = self.rounds.is_multiple_of(rounds_per_measurement) && !entry.generations.is_empty();
        let is_settled = entry.generations.iter().all(|generation| matches!(generation.phase, Phase::Ready(_)));
        if verdict.is_none() && !measures && is_settled && entry.review_generations(circumstances)?.is_none() {
            return Ok(());
        }
        self.worker.start_chore(Chore::ReviewGlobalIndexes(entry.id), async move |worker| {
            if let Some((index, withdrawal)) = verdict
                && worker.store_entry(&entry.with_withdrawal(index, withdrawal.clone())).await?
            {
                let (namespace, reason) = (&entry.namespace, withdrawal.map(|withdrawal| withdrawal.reason));
                let spec = entry.spec_of(index).unwrap_or_default();
                let index = trusted(&spec).get_str("name").unwrap_or_default();
                match reason {
                    Some(reason) => tracing::info!(namespace, index, reason, "an index is no longer global"),
                    None => tracing::info!(namespace, index, "an index would now pay for being global"),
                }
            }
            let worn = if measures { worn_generations(worker, &entry).await? } else { Vec::new() };
            for filling in (Builder { worker, namespace: &entry.namespace }).review(&worn).await? {
                let namespace = entry.namespace.clone();
                worker.start_chore(Chore::FillGlobalIndex(entry.id, filling.generation), async move |worker| {
                    Builder { worker, namespace: &namespace }.fill(&filling).await
                });
            }
            Ok(())
        });
        Ok(())
    }
}

async fn worn_generations(worker: &Ddl, entry: &CollectionEntry) -> Result<Vec<IndexId>, Cause> {
    let (mut documents, mut postings) = (0, BTreeMap::<IndexId, u64>::new());
    let mut calls = worker.call_each(&entry.holders(), |_| request::Measure(entry.id));
    while let Some((_, answer)) = calls.next().await {
        let footprint = answer?;
        documents = footprint.tally.documents.saturating_add(documents);
        footprint
            .postings
            .into_iter()
            .for_each(|(generation, count)| *postings.entry(generation).or_default() += count);
    }
    let is_worn = |generation: &&Generation| {
        let count = postings.get(&generation.definition.generation).copied().unwrap_or(0);
        let live = documents.saturating_mul(generation.entries_per_document.into());
        matches!(generation.phase, Phase::Ready(_))
            && count.saturating_sub(worker.config().stale_entries_min) / 2 > live
    };
    Ok(entry.generations.iter().filter(is_worn).map(|it| it.definition.generation).collect())
}
