//! Giving a group that was vouched for the ranges that it has forgotten receiving, from the donors that have kept them.

use std::collections::BTreeSet;

use waybill_catalog::{CollectionEntry, GroupEntry};
use waybill_document::Code;
use waybill_protocol::{Arrival, GroupId, KeptRange, KeySpan, MoveId, Ownership, Timestamp, VersionGate, request};

use crate::ddl::Ddl;
use crate::error::Cause;

impl Ddl {
    /// Waits for the donors of the ranges that the group has forgotten, and reports any that are not kept. A definition that has
    /// reached the group since the vouching hides the difference.
    pub(super) async fn await_forgotten_donors(
        &self,
        group: GroupId,
        entry: &CollectionEntry,
        is_held: bool,
    ) -> Result<(), Cause> {
        if entry.moves.last == MoveId::default() {
            return Ok(());
        }
        let groups = self.directory().groups();
        let held = if is_held { self.definition_in(group, entry.id).await?.ownership } else { Ownership::default() };
        let listed = Ownership { starts: entry.layout.owners(), ..Ownership::default() };
        let owns = |by: &Ownership, key: &[u8]| by.owner(key, Timestamp::MAX) == Some(group);
        let starts = held.starts.iter().chain(&listed.starts).map(|(key, _)| key);
        let forgotten = starts.filter(|key| owns(&listed, key) && !owns(&held, key));
        let arrivals = forgotten.map(|key| entry.moves.past.iter().rfind(|moved| moved.keys.contains(key)));
        for arrival in BTreeSet::from_iter(arrivals.map(|moved| moved.map(|moved| (moved.from, moved.time)))) {
            let is_kept = match arrival.filter(|(donor, _)| groups.contains(donor) && !self.is_usurped(*donor)) {
                Some((donor, time)) => self.kept_by(donor).await?.iter().any(|kept| kept.time == time),
                None => false,
            };
            if !is_kept {
                report_lack(group, entry);
            }
        }
        Ok(())
    }

    /// Comes once the group's moves have ended. It does without any group that is silent.
    pub(super) async fn refill(&self, group: GroupId) -> Result<(), Cause> {
        if !self.is_open(VersionGate::KEPT_RANGES).await? {
            return Ok(());
        }
        let (entries, groups) = (self.list_entries(None).await?, self.load_groups().await?);
        let donors = groups.iter().filter(|it| it.id != group && !it.joining && !self.is_usurped(it.id));
        for donor in donors.map(|listed| listed.id) {
            let Some(kept) = self.unless_silent(&[donor], self.kept_by(donor)).await else { continue };
            for range in kept?.into_iter().filter(|&it| it.recipient.group == group && self.has_recipient(it)) {
                if let Some(listed) = entries.iter().find(|entry| entry.id == range.collection) {
                    self.refill_range(donor, listed, range).await?;
                }
            }
        }
        self.transfer(group, request::EndRefills(self.tick())).await
    }

    async fn refill_range(&self, donor: GroupId, listed: &CollectionEntry, range: KeptRange) -> Result<(), Cause> {
        let (group, mut resume) = (range.recipient.group, None);
        if self.transfer(group, request::CheckArrival(range)).await? != Arrival::Forgotten {
            return Ok(());
        }
        let Some(route) = self.load_served(listed).await? else { return Ok(()) };
        self.call(group, route.entry().install(), None).await?;
        loop {
            let is_first = resume.is_none();
            let (keys, documents, next) = match self.transfer(donor, request::ReadKept { range, resume }).await {
                // Another router has finished, or the donor needs the room.
                Err(cause) if cause.code == Code::Interrupted => {
                    if self.transfer(group, request::CheckArrival(range)).await? == Arrival::Forgotten {
                        report_lack(group, listed);
                    }
                    return self.end_earlier_snapshots(group, listed).await;
                }
                page => page?,
            };
            if is_first {
                self.clear_for_refill(range, keys).await?;
            }
            self.transfer(group, request::Refill { range, documents }).await?;
            resume = next;
            if resume.is_none() {
                break;
            }
        }
        tracing::warn!(
            group = GroupEntry::name_of(group),
            namespace = listed.namespace,
            "a group that was vouched for lacked a range, which has been copied again as it was when it moved"
        );
        self.end_earlier_snapshots(group, listed).await
    }

    async fn clear_for_refill(&self, range: KeptRange, keys: KeySpan) -> Result<(), Cause> {
        let mut clear = request::ClearForRefill { range, keys, resume: None };
        while let Some(position) = self.transfer(range.recipient.group, clear.clone()).await? {
            clear.resume = Some(position);
        }
        Ok(())
    }

    /// They would find the range empty, since its documents are new versions.
    async fn end_earlier_snapshots(&self, group: GroupId, listed: &CollectionEntry) -> Result<(), Cause> {
        while let Some(route) = self.load_served(listed).await? {
            let next = route.entry().placed_again(self.tick());
            if self.store_entry(&next).await? {
                self.share(&next);
                return self.call(group, next.install(), None).await.map(drop);
            }
        }
        Ok(())
    }
}

fn report_lack(group: GroupId, entry: &CollectionEntry) {
    tracing::error!(
        group = GroupEntry::name_of(group),
        namespace = entry.namespace,
        "a group that was vouched for had forgotten receiving a range, and may lack all of it: put it back from a backup"
    );
}
