//! `renameCollection`. No documents move: the collection keeps its id and its ranges. The catalog crate's `rename`
//! explains the steps.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join;
use waybill_catalog::{
    Arrival, CollectionEntry, Departure, Route, STAGING_DATABASE, Stage, Standing, check_namespace, database_of,
};
use waybill_document::Code;
use waybill_protocol::{GroupId, Timestamp};

use super::provisional::IfProvisional;
use super::tickets::Ticket;
use super::{Ddl, DdlCommand, unfinished};
use crate::error::{Cause, Result};

/// Two renames that want each other's names cancel each other, so they try again at different times.
const RETRY_PAUSE_MAX: Duration = Duration::from_millis(20);
const RESPITE_MAX: Duration = Duration::from_secs(1);
const DRAIN_PAUSE: Duration = Duration::from_millis(100);
const DRAIN_WAIT_MAX: Duration = Duration::from_secs(30);

impl DdlCommand<'_> {
    /// Atomic: every request finds the collection under one name or the other, and never finds the target missing.
    pub async fn rename_collection(&mut self, from: &str, to: &str, drop_target: bool) -> Result<()> {
        let to = to.to_owned();
        self.change(from, async move |worker, from| {
            let check = |_: &_, target: Option<&_>| match target {
                Some(_) if !drop_target => {
                    Err(Cause::new(Code::NamespaceExists, format!("target namespace exists: {to}")))
                }
                _ => Ok(()),
            };
            worker.rename_if(from, &to, check).await
        })
        .await
    }

    /// For a restore that is to replace nothing but its own placeholder, which someone may have dropped.
    pub async fn rename_over_closed(&mut self, from: &str, to: &str) -> Result<()> {
        let to = to.to_owned();
        self.change(from, async move |worker, from| {
            let check = |_: &_, target: Option<&CollectionEntry>| match target {
                Some(target) if !target.is_restoring() => Err(Cause::new(
                    Code::NamespaceExists,
                    format!("{to} has been made again meanwhile; first drop or rename it"),
                )),
                _ => Ok(()),
            };
            worker.rename_if(from, &to, check).await
        })
        .await
    }
}

impl Ddl {
    /// `check` may refuse the source, or the collection that would be replaced. It sees them as the rename finds them.
    pub(super) async fn rename_if(
        &self,
        from: &str,
        to: &str,
        check: impl Fn(&CollectionEntry, Option<&CollectionEntry>) -> Result<(), Cause>,
    ) -> Result<(), Cause> {
        check_namespace(to)?;
        let began = self.now().instant;
        loop {
            self.finish_drops_of(database_of(to)).await?;
            let source = self.load_existing(from).await?;
            let source = source.entry();
            if from == to {
                return Err(Cause::new(Code::IllegalOperation, "Can't rename a collection to itself"));
            }
            self.admit_new_name(to).await?;
            let (drain, waited) = (self.drain_of(source).await?, self.now().instant - began);
            // A tool renames a collection only once, and applications are kept from its names until it has.
            let must_wait =
                !self.is_tool() && drain.is_some_and(|(_, earlier_renames)| waited < time_for_drain(earlier_renames));
            // One that waits may yet be refused, so it aborts no transaction that is making its target.
            let if_provisional = if must_wait { IfProvisional::Ask } else { IfProvisional::Evict };
            let target = self.load_or_vacancy(to, if_provisional).await?;
            let target = target.entry();
            if target.view().is_some() {
                return Err(Cause::new(Code::NamespaceExists, format!("a view already exists with that name: {to}")));
            }
            let replaced = Some(target).filter(|target| !matches!(target.stage, Stage::Dropped | Stage::Provisional));
            // The restore would replace whatever had come to a closed name, and would not open what had left one.
            let is_restore = self.is_tool() && database_of(from) == STAGING_DATABASE;
            if let Some(closed) = replaced.into_iter().chain([source]).find(|it| it.is_restoring() && !is_restore) {
                let message = format!("{} is being restored, and cannot be renamed or replaced", closed.namespace);
                return Err(Cause::new(Code::ConflictingOperationInProgress, message));
            }
            check(source, replaced)?;
            if let Some(original) = replaced.filter(|it| it.is_read_only && !is_restore) {
                original.check_replaceable_by(source)?;
            }
            if self.has_lost_results(source).await? {
                let message = format!("a group was lost with results of this $out, so {to} has not been replaced");
                return Err(Cause::new(Code(125), message));
            }
            if must_wait {
                if waited >= DRAIN_WAIT_MAX {
                    let message = format!(
                        "renames have kept {from} from leaving a group that is being removed; \
                         rename it once it has left, or stop the balancer"
                    );
                    return Err(Cause::new(Code::ConflictingOperationInProgress, message));
                }
                self.sleep(DRAIN_PAUSE).await;
                continue;
            }
            // The target's entry is about to be replaced, and with it the only record of who is being sent a range.
            if !target.moves.running.is_empty() {
                self.call_off_moves(target, &|_| true).await?;
                continue;
            }
            // Whether the build fails is no concern of the rename's.
            if let Some(build) = source.builds().first() {
                self.finish_build(source, build).await?.ok();
                continue;
            }
            // Or it would only hold up both names, and then be called off.
            self.await_primaries(&groups_of(source, target)).await?;
            self.check_no_range_is_lost(source).await?;
            if target.stage == Stage::Ready {
                self.check_no_range_is_lost(target).await?;
            }
            if target.stage == Stage::Dropped && !self.want_vacancy(target).await? {
                continue;
            }
            if database_of(from) != database_of(to) {
                self.leave_remnant(from).await?;
            }
            let _admitted = self.admit_rename(source, to).await?;
            let ticket = self.take_ticket().await?;
            let mut leaving = source.begin_rename(target, ticket.number);
            leaving.moves.renames_in_drain = drain.map(|(group, earlier_renames)| (group, earlier_renames + 1));
            let left_at = self.now().instant;
            self.store_entry(&leaving).await?;
            if self.finish_rename(from, to, ticket).await.map_err(unfinished)? {
                return Ok(());
            }
            // The names are served for about as long as they were held up.
            let held_for = (self.now().instant - left_at).min(RESPITE_MAX);
            self.sleep(held_for + RETRY_PAUSE_MAX * (self.random() % 100) as u32 / 100).await;
        }
    }

    /// A group that the balancer is taking the collection out of, and how many renames that has met.
    async fn drain_of(&self, entry: &CollectionEntry) -> Result<Option<(GroupId, u32)>, Cause> {
        let (owners, groups) = (entry.layout.groups(), self.load_groups().await?);
        let mut leaving = groups.iter().filter(|it| it.standing == Standing::Draining && owners.contains(&it.id));
        let met = entry.moves.renames_in_drain.filter(|&(met, _)| leaving.clone().any(|group| group.id == met));
        let Some(drain) = met.or_else(|| Some((leaving.next()?.id, 0))) else { return Ok(None) };
        Ok((!entry.is_balancing_off && self.balancer_settings().await?.may_begin_moves(self.now().wall))
            .then_some(drain))
    }

    /// Whether it happened. If not, it never will.
    async fn finish_rename(&self, from: &str, to: &str, ticket: Ticket) -> Result<bool, Cause> {
        self.load_settled(from, IfProvisional::Use).await?;
        let has_happened = ticket.is_marked().await?;
        if has_happened {
            self.load_settled(to, IfProvisional::Use).await?;
        }
        Ok(has_happened)
    }

    /// Takes the rename at least one step further, unless someone else has.
    pub(super) async fn continue_departure(
        &self,
        source: &CollectionEntry,
        departure: &Departure,
    ) -> Result<(), Cause> {
        let target = self.load_route(&departure.to).await?;
        let target = target.as_deref().map(Route::entry);
        match target {
            Some(target @ CollectionEntry { stage: Stage::Arriving(arrival), .. }) if target.id == source.id => {
                self.finish_arrival(target, arrival).await
            }
            Some(target) if target.revision == departure.replaces_revision && target.stage == Stage::Ready => {
                let yielding = target.yield_to(source);
                if self.store_entry(&yielding).await? {
                    self.decide(source, departure, &yielding).await
                } else {
                    Ok(())
                }
            }
            Some(target) if source.departure_for(target).is_some() => self.decide(source, departure, target).await,
            _ => self.store_and_share(&source.cancel_rename()).await,
        }
    }

    pub(super) async fn continue_yielding(&self, target: &CollectionEntry, from: &str) -> Result<(), Cause> {
        if let Some(source) = self.load_route(from).await?
            && let Some(departure) = source.entry().departure_for(target)
        {
            return self.decide(source.entry(), departure, target).await;
        }
        self.store_and_share(&target.cancel_rename()).await
    }

    /// Either way it is by one write over this revision of the target, so whoever comes first decides for all.
    async fn decide(
        &self,
        source: &CollectionEntry,
        departure: &Departure,
        target: &CollectionEntry,
    ) -> Result<(), Cause> {
        let groups = groups_of(source, target);
        // A name that has been forgotten has no count of losses, so this router must know of all from before its entry.
        self.load_groups().await?;
        let prepared = match self.unless_silent(&groups, self.prepare(source, target)).await.transpose() {
            // An undecided rename would fail every listing of the catalog until an operator had accepted that loss.
            Err(cause) if cause.code == Code::RangeLost => None,
            prepared => prepared?.flatten(),
        };
        let Some(retries_after) = prepared else {
            return self.store_and_share(&target.cancel_rename()).await;
        };
        // Only now, since it may have been a successor that suspended it.
        if self.has_lost_results(source).await? {
            return self.store_and_share(&target.cancel_rename()).await;
        }
        let mut arriving = source.arrive(departure, target, self.tick());
        arriving.retries_after = arriving.retries_after.max(retries_after);
        let arriving = self.with_losses(arriving);
        self.store_entry(&arriving).await.map(drop)
    }

    /// All that a rename needs of the groups. Gives the result of `pass_on_receipts`, unless a transaction is in the way.
    async fn prepare(&self, source: &CollectionEntry, target: &CollectionEntry) -> Result<Option<Timestamp>, Cause> {
        let suspend = async |entry: &CollectionEntry| {
            let install = entry.suspend();
            self.call_each(&entry.holders(), |_| install.clone()).all().await
        };
        let vacate = async {
            if target.stage != Stage::Dropped {
                suspend(target).await?;
                self.await_last_writers(&target.holders(), target.id).await?;
            }
            Ok(())
        };
        if self.unless_stranded(try_join(suspend(source), vacate)).await.transpose()?.is_none() {
            return Ok(None);
        }
        self.pass_on_receipts(Some(&target.namespace), &target.holders(), &source.holders()).await.map(Some)
    }

    pub(super) async fn finish_arrival(&self, target: &CollectionEntry, arrival: &Arrival) -> Result<(), Cause> {
        if let Some(replaced) = &arrival.replaced {
            self.evict(target.evict(replaced), &arrival.holders).await?;
        }
        self.mark_ticket(arrival.ticket).await?;
        let time = self.tick().max(target.placed_at);
        // The target may be ready only once the source is gone, whatever else has revised the source's entry meanwhile.
        while let Some(source) = self.load_route(&arrival.from).await?
            && source.entry().is_leaving_for(target)
            && !self.store_entry(&source.entry().finish_departure(time)).await?
        {}
        self.store_and_share(&target.finish_arrival(time)).await
    }
}

/// A name that has had no collection lists the catalog's group, which has nothing of it.
fn groups_of(source: &CollectionEntry, target: &CollectionEntry) -> Vec<GroupId> {
    let holders: BTreeSet<_> = source.holders().into_iter().chain(target.holders()).collect();
    holders.into_iter().filter(|&group| group != GroupId::CATALOG).collect()
}

/// A rename calls off its collection's moves. So each leaves a drain twice as long as the last, and in the end long enough.
fn time_for_drain(earlier_renames: u32) -> Duration {
    DRAIN_PAUSE * ((1 << earlier_renames.min(24)) - 1)
}
