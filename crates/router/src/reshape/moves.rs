//! Beginning and ending moves in the catalog. A collection has one at a time.

use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use waybill_catalog::{CollectionEntry, GroupEntry, Move, RangeChoice, Standing};
use waybill_document::Code;
use waybill_protocol::{GroupId, Placement, Reply, Request, Timestamp};

use crate::error::{Cause, unexpected_reply};
use crate::{HoldPoint, Operation, Result, Worker};

const TURN_PAUSE: Duration = Duration::from_millis(50);
/// A router that has recorded a move tells its donor well within this.
const START_WITHIN: Duration = Duration::from_secs(1);
/// How long a move waits for a drain of its collection to end, before it is refused.
const GIVE_WAY_MAX: Duration = Duration::from_secs(60);
/// Each is an election in the donor, or a change to the collection's indexes or options.
const INTERRUPTIONS_MAX: u32 = 20;

impl Operation {
    /// `moveChunk`, `moveRange` and `moveCollection`. `to` is a group's name. Waits for any earlier move to end.
    pub async fn move_range(&mut self, namespace: &str, range: RangeChoice, to: &str) -> Result<()> {
        let to = to.to_owned();
        self.change(namespace, async move |worker, namespace| {
            worker.move_until_done(namespace, &range, GroupEntry::id_of(&to)?, Some(worker.now().wall)).await
        })
        .await
    }

    /// `movePrimary`: moves each of the database's unsharded collections.
    pub async fn move_unsharded(&mut self, database: &str, to: &str) -> Result<()> {
        let to = to.to_owned();
        self.change(database, async move |worker, database| {
            let (to, entries) = (GroupEntry::id_of(&to)?, worker.list_entries(Some(database)).await?);
            worker.check_recipient(to).await?;
            if entries.is_empty() {
                return Err(Cause::new(Code::NamespaceNotFound, format!("there is no database {database}")));
            }
            for entry in entries.iter().filter(|entry| entry.layout.shard_key.is_none()) {
                worker.move_until_done(&entry.namespace, &RangeChoice::Everything, to, Some(worker.now().wall)).await?;
            }
            Ok(())
        })
        .await
    }

    /// Returns once every group has deleted the documents that moves have taken from it.
    pub async fn wait_for_orphans(&mut self, namespace: &str) -> Result<()> {
        self.change(namespace, async |worker, namespace| {
            let id = worker.load_existing(namespace).await?.entry().id;
            for group in worker.load_groups().await? {
                while worker.holding(group.id, id).await?.is_some_and(|holding| holding.sweeping) {
                    worker.sleep(TURN_PAUSE).await;
                }
            }
            Ok(())
        })
        .await
    }

    /// Whether there was a move, and it was stopped before its handover.
    pub async fn abort_move(&mut self, namespace: &str) -> Result<bool> {
        self.change(namespace, async |worker, namespace| {
            loop {
                let route = worker.load_existing(namespace).await?;
                let cancelled = route.entry().cancel_move();
                if cancelled.moves.current.is_none() {
                    return Ok(false);
                } else if worker.store_entry(&cancelled).await? {
                    return Ok(!worker.end_move(&cancelled, None).await?);
                }
            }
        })
        .await
    }
}

impl Worker {
    pub(crate) async fn move_until_done(
        &self,
        namespace: &str,
        range: &RangeChoice,
        to: GroupId,
        by_hand: Option<Timestamp>,
    ) -> Result<(), Cause> {
        let (mut interruptions, mut tried) = (0, None);
        let give_way_until = self.now().instant + GIVE_WAY_MAX;
        loop {
            self.check_recipient(to).await?;
            let route = self.load_existing(namespace).await?;
            let entry = route.entry();
            if tried == Some((entry.id, entry.moves.cancelled)) {
                return Err(Cause::new(Code::Interrupted, "the move was stopped by abortMove"));
            }
            let next = entry.begin_move(range, to, by_hand)?;
            if entry.moves.current.is_some() || !entry.building().is_empty() {
                self.resume_index_builds(entry);
                self.end_move_if_stalled(entry).await?;
                self.sleep(TURN_PAUSE).await;
                continue;
            }
            let Some(next) = next else { return Ok(()) };
            if self.would_hold_up_a_drain(&next).await? {
                if self.now().instant >= give_way_until {
                    let message =
                        format!("{namespace} is being drained from a group: move it afterwards, or stop the balancer");
                    return Err(Cause::new(Code::IllegalOperation, message));
                }
                self.sleep(TURN_PAUSE).await;
                continue;
            }
            if self.store_entry(&next).await? {
                tried = Some((next.id, next.version));
                match self.run_move(&next).await {
                    Err(cause) if cause.code == Code::Interrupted && interruptions < INTERRUPTIONS_MAX => {
                        interruptions += 1;
                    }
                    ended => return ended,
                }
            }
        }
    }

    /// A collection has one move at a time, and a stream of an operator's would otherwise take every turn.
    async fn would_hold_up_a_drain(&self, begun: &CollectionEntry) -> Result<bool, Cause> {
        let (owners, groups) = (begun.layout.groups(), self.load_groups().await?);
        let is_leaving = |id| groups.iter().any(|group| group.id == id && group.standing == Standing::Draining);
        let helps = begun.moves.current.as_ref().is_some_and(|current| is_leaving(current.donor));
        Ok(!helps && owners.into_iter().any(is_leaving) && !self.balancer_settings().await?.stopped)
    }

    async fn check_recipient(&self, group: GroupId) -> Result<(), Cause> {
        let name = GroupEntry::name_of(group);
        match self.load_groups().await?.iter().find(|listed| listed.id == group && !listed.joining) {
            Some(listed) if listed.takes_data() => Ok(()),
            Some(_) => Err(Cause::new(Code::IllegalOperation, format!("group {name} is being drained"))),
            None => Err(Cause::new(Code::ShardNotFound, format!("the cluster has no group {name}"))),
        }
    }

    /// Only for the router that stored `entry`, and only once: two could not both know what the recipient has.
    pub(super) async fn run_move(&self, entry: &CollectionEntry) -> Result<(), Cause> {
        let (current, namespace) = (entry.moves.current.as_ref().ok_or_else(unexpected_reply)?, &entry.namespace);
        let (from, to) = (GroupEntry::name_of(current.donor), GroupEntry::name_of(current.recipient));
        tracing::info!(namespace, from, to, "a move has begun");
        self.park(HoldPoint::MoveBegun, std::slice::from_ref(namespace)).await;
        let carried = self.carry(entry, current).await;
        if carried.is_ok() {
            self.park(HoldPoint::MoveHandedOver, std::slice::from_ref(namespace)).await;
        }
        if self.end_move(entry, carried.as_ref().ok().map(|(placement, _)| placement.clone())).await? {
            let paused_ms = carried.ok().map(|(_, paused_at)| (self.now().instant - paused_at).as_millis() as u64);
            tracing::info!(namespace, from, to, paused_ms, "a move has finished");
            return Ok(());
        }
        let cause = carried.err().unwrap_or_else(unexpected_reply);
        tracing::warn!(namespace, from, to, %cause, "a move was called off");
        Err(cause)
    }

    /// Has the donor choose, unless `chosen` says that it has, and stores its choice. Whether it handed the range over.
    ///
    /// Boxed, since `store_entry` calls it.
    pub(crate) fn end_move<'a>(
        &'a self,
        entry: &'a CollectionEntry,
        chosen: Option<Placement>,
    ) -> LocalBoxFuture<'a, Result<bool, Cause>> {
        async move {
            let Some(current) = &entry.moves.current else { return Ok(false) };
            let chosen = match chosen {
                Some(chosen) => chosen,
                None => self.ask_donor(entry, current).await?,
            };
            let mut next = entry.finish_move(current, &chosen)?;
            let handed_over = next.moves.past.last() != entry.moves.past.last();
            if chosen.collection.version != next.version || chosen.collection.dropped {
                // Somebody stored the choice long ago. The donor's history still tells which it was.
                let keys = entry.layout.keys_of(current)?;
                let moved = chosen.collection.ownership.moves_after(entry.moved_at()).first();
                return Ok(moved.is_some_and(|moved| moved.keys == keys && moved.from == current.donor));
            }
            // The recipient need not wait for the catalog: no request can name this version until that has it.
            self.call(current.recipient, Request::Install(next.install()), None).detach();
            while !self.store_entry(&next).await? {
                // A split may have come between.
                let route = self.load_route(&entry.namespace).await?;
                match route.filter(|route| route.entry().id == entry.id && route.entry().version == entry.version) {
                    Some(route) => next = route.entry().finish_move(current, &chosen)?,
                    None => return Ok(handed_over),
                }
            }
            self.park(HoldPoint::MoveRecorded, std::slice::from_ref(&entry.namespace)).await;
            self.call_each(&next.layout.groups(), |_| Request::Install(next.install())).detach();
            Ok(handed_over)
        }
        .boxed_local()
    }

    async fn ask_donor(&self, entry: &CollectionEntry, current: &Move) -> Result<Placement, Cause> {
        match self.call(current.donor, Request::Install(entry.called_off().install()), None).await.reply()? {
            Reply::Placement(chosen) => Ok(chosen),
            _ => Err(unexpected_reply()),
        }
    }

    /// A donor forgets a move whose router has gone quiet.
    pub(super) async fn end_move_if_stalled(&self, entry: &CollectionEntry) -> Result<(), Cause> {
        let Some(current) = &entry.moves.current else { return Ok(()) };
        for pause in [Duration::ZERO, START_WITHIN] {
            self.sleep(pause).await;
            match self.holding(current.donor, entry.id).await? {
                Some(holding) if holding.collection.version > entry.version => break,
                Some(holding) if holding.sending.is_some() => return Ok(()),
                _ => {}
            }
        }
        self.end_move(entry, None).await.map(drop)
    }
}
