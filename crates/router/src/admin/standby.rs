//! Changing the cluster's mode, and the *records* in which a standby's follower keeps all that it must not forget.
//!
//! Invariant: a record changes only in the follower's transaction, so the checkpoint is never ahead of the documents or behind them.
//! Routers read a few of them, for the status. Only `waybill standby` knows the rest.

use std::pin::pin;
use std::time::Duration;

use bson::{DateTime, RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_catalog::GroupEntry;
use waybill_catalog::SystemCollection::{Collections, Settings};
use waybill_document::{Code, trusted};
use waybill_protocol::{
    Change, ClusterMode, Document, GroupId, ModeKind, Query, STANDBY_CONSUMER, StatementResult, Target, Term,
    VersionGate, Writer, request,
};

use super::{Admin, AdminCommand};
use crate::changes::Changes;
use crate::ddl::{Ddl, in_use};
use crate::error::{Cause, Result};
use crate::operation::{Operations, perform};
use crate::routing::catalog_update;
use crate::write::Applied;

/// Every record's `_id` begins so.
const PREFIX: &str = "standby.";
const CHECKPOINT: &str = "standby.checkpoint";
const COPY: &str = "standby.copy";
const SOURCE: &str = "standby.source";
/// Routers keep this one themselves, in a source that has been stopped.
const EMPTYING: &str = "standby.emptying";
const PAGE_RECORDS: u64 = 256;
const PAGE_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StandbyState {
    /// It has never been a standby, and has not handed over to one.
    None,
    /// It may hold an earlier copy meanwhile.
    Copying,
    Following,
    Promoting,
    Promoted,
    /// It has handed over to its standby.
    Stopped,
}

#[derive(Debug)]
pub struct StandbyStatus {
    pub mode: ClusterMode,
    pub state: StandbyState,
    /// The source's cluster time that it holds all of, and a date before which no write that it lacks was acknowledged.
    pub consistent: Option<(bson::Timestamp, DateTime)>,
    /// How far it is behind the source, until it is promoted.
    pub lag: Option<Duration>,
    /// The source's hosts.
    pub source: Option<String>,
    /// Of a stopped source that is being emptied: the drops up to this time were its applications', and no later one was.
    pub emptied_after: Option<bson::Timestamp>,
}

impl StandbyState {
    pub fn name(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Copying => "copying",
            Self::Following => "following",
            Self::Promoting => "promoting",
            Self::Promoted => "promoted",
            Self::Stopped => "stopped",
        }
    }
}

impl Admin {
    pub async fn standby_status(&self, limit: Option<Duration>) -> Result<StandbyStatus> {
        Ok(self.time_limit(limit).apply(pin!(self.read_standby_status())).await?)
    }

    async fn read_standby_status(&self) -> Result<StandbyStatus, Cause> {
        let mode = self.cluster_mode().await?;
        let emptying = emptying_id(mode);
        let records = match mode.serial {
            0 => Vec::new(),
            _ => {
                self.read_catalog(Settings, rawdoc! { "_id": { "$in": [CHECKPOINT, COPY, SOURCE, emptying.as_str()] } })
                    .await?
            }
        };
        let record =
            |id: &str| records.iter().map(|it| trusted(it)).find(|it| it.get_str("_id").is_ok_and(|it| it == id));
        let was_promoted = record(CHECKPOINT).is_some_and(|it| it.get_bool("promoted").unwrap_or(false));
        let checkpoint = record(CHECKPOINT).filter(|_| match mode.kind {
            // A cluster that has been emptied, and follows again, has its former records for a moment.
            ModeKind::Standby => !was_promoted,
            ModeKind::Promoting => true,
            // A catalog that was vouched for may have a checkpoint from long before the promotion.
            ModeKind::Writable | ModeKind::Stopped => was_promoted,
        });
        let state = match mode.kind {
            // A vouched catalog may have forgotten whose standby this is, and then nobody could promote it.
            ModeKind::Standby if checkpoint.is_none() || record(COPY).is_some() || record(SOURCE).is_none() => {
                StandbyState::Copying
            }
            ModeKind::Standby => StandbyState::Following,
            ModeKind::Promoting => StandbyState::Promoting,
            ModeKind::Writable if record(CHECKPOINT).is_some() => StandbyState::Promoted,
            ModeKind::Writable => StandbyState::None,
            ModeKind::Stopped => StandbyState::Stopped,
        };
        let consistent =
            checkpoint.and_then(|it| Some((it.get_timestamp("time").ok()?, it.get_datetime("date").ok()?)));
        let lag = if mode.is_standby() { lag_at(self.date(), checkpoint, record(SOURCE)) } else { None };
        let source = record(SOURCE).and_then(|it| it.get_str("hosts").ok()).map(str::to_owned);
        let emptied_after = record(&emptying).and_then(|it| it.get_timestamp("after").ok());
        Ok(StandbyStatus { mode, state, consistent, lag, source, emptied_after })
    }

    /// What stands against changing from one kind of mode to another.
    async fn obstacle(&self, from: ModeKind, to: ModeKind) -> Result<Option<&'static str>, Cause> {
        use ModeKind::{Promoting, Standby, Stopped, Writable};
        Ok(match (from, to) {
            (Writable, Stopped) | (Standby, Standby | Promoting) | (Promoting, Promoting) => None,
            (Writable | Stopped, Standby) => (!self.read_catalog_page(Collections, in_use(), 1).await?.is_empty())
                .then_some("this cluster has collections, and only an empty one can become a standby"),
            (Standby | Promoting, Writable) => {
                let checkpoint = self.read_catalog(Settings, rawdoc! { "_id": CHECKPOINT }).await?.pop();
                (checkpoint.is_some_and(|it| !trusted(&it).get_bool("promoted").unwrap_or(false)))
                    .then_some("only `waybill standby promote` can open a standby that holds a copy")
            }
            (Promoting, Standby) => {
                Some("this standby's promotion has begun; finish it with `waybill standby promote`")
            }
            (Standby | Promoting, Stopped) => Some("this cluster is a standby itself"),
            (Stopped, _) => Some("this cluster has handed over to its standby, for good"),
            (Writable, _) => Some("this cluster is no standby"),
        })
    }
}

impl AdminCommand<'_> {
    /// From here on, this command changes the catalog only while the cluster's mode admits the writer.
    pub fn write_as(&mut self, writer: Writer) {
        self.operation.worker = Operations::of(&self.operation.worker.writing_as(writer));
    }

    pub async fn current_mode(&mut self) -> Result<ClusterMode> {
        perform!(self.operation, self.operation.worker.cluster_mode())
    }

    /// See `Routing::confirm_definition`.
    pub async fn confirm_definition(&mut self) -> Result<()> {
        perform!(self.operation, self.operation.worker.confirm_definition())
    }

    /// Fails unless some standby has its changes held here, or the cluster has been stopped already.
    pub async fn check_followed(&mut self) -> Result<()> {
        perform!(self.operation, async {
            let consumers = Changes::of(&self.operation.worker).load_change_settings().await?.consumers;
            let is_followed = consumers.keys().any(|name| name.starts_with(STANDBY_CONSUMER));
            if is_followed || self.operation.worker.cluster_mode().await?.kind == ModeKind::Stopped {
                return Ok(());
            }
            Err(Cause::new(Code::IllegalOperation, "no standby follows this cluster, so it has none to hand over to"))
        })
    }

    /// Comes before each drop that a stopped source takes. The first stores the time, by which a standby that has yet to drain the source
    /// tells these drops from its applications'.
    pub async fn note_emptying(&mut self, stopped: ClusterMode) -> Result<()> {
        self.operation.read_only = false;
        perform!(self.operation, async {
            let time = self.operation.worker.tick();
            let after = bson::Timestamp { time: time.seconds(), increment: time.increment() };
            self.operation
                .worker
                .insert_in_catalog(Settings, rawdoc! { "_id": emptying_id(stopped), "after": after })
                .await
                .map(drop)
        })
    }

    /// Changes the mode from the one with the serial `from`, and returns once every group has the new one. It may be repeated.
    pub async fn change_cluster_mode(&mut self, from: u64, to: ClusterMode) -> Result<()> {
        self.operation.read_only = false;
        perform!(self.operation, async {
            let admin = self.worker();
            if !admin.is_open(VersionGate::STANDBYS).await? {
                let message = "a standby needs both clusters to have a group, and their upgrades to be finalised";
                return Err(Cause::new(Code::IllegalOperation, message));
            }
            // A source that has lost a group must still stop the others, so only a new follower waits for all of them first.
            let mut held =
                if to.kind == ModeKind::Standby { admin.spread_mode().await? } else { admin.cluster_mode().await? };
            if held.serial == from && held != to {
                if let Some(obstacle) = admin.obstacle(held.kind, to.kind).await? {
                    return Err(Cause::new(Code::IllegalOperation, obstacle));
                }
                held = admin.call(GroupId::CATALOG, request::ChangeMode { to, only_from: Some(from) }, None).await?;
            }
            if held != to || admin.spread_mode().await? != to {
                return Err(Cause::new(Code::FollowerFenced, "someone else has changed the cluster's mode meanwhile"));
            }
            Ok(())
        })
    }

    /// A number that changes whenever a group is lost, or has an old disk vouched for, and never comes back to an earlier value. It waits
    /// for every group, since a silent one may be about to return on an old disk.
    ///
    /// Each vouching begins an era whose terms are above those of all before it. The catalog notes that before any range leaves the group, so
    /// the number outlives the group. An old disk of the catalog forgets notes, but brings a later era of its own.
    pub async fn count_damage(&mut self) -> Result<u64> {
        perform!(self.operation, async {
            let worker = &self.operation.worker;
            let groups = Vec::from_iter(worker.load_groups().await?.iter().map(|it| it.id).chain([GroupId::CATALOG]));
            // Their answers give their terms.
            worker.call_each(&groups, |_| request::FreshnessProbe).all().await?;
            let mut terms = Ddl::of(worker).reconciled_terms().await?;
            for group in groups {
                let noted = terms.entry(GroupEntry::name_of(group)).or_default();
                *noted = worker.term(group).max(*noted);
            }
            let losses: u32 = worker.directory().losses().iter().map(|(_, count)| count).sum();
            Ok(u64::from(losses) + terms.values().map(|term| term.0 / Term::ERA_GAP).sum::<u64>())
        })
    }

    /// One page of those whose `_id`s begin with `prefix` and are above `after`. It is empty at the end.
    pub async fn list_standby_records(&mut self, prefix: &str, after: &str) -> Result<Vec<Document>> {
        perform!(self.operation, async {
            let range = rawdoc! { "$gte": checked(prefix)?, "$gt": after, "$lt": format!("{prefix}\u{10FFFF}") };
            let (mut page, mut bytes) =
                (self.operation.worker.read_catalog_page(Settings, rawdoc! { "_id": range }, PAGE_RECORDS).await?, 0);
            page.retain(|record| {
                let before = bytes;
                bytes += record.len();
                before < PAGE_BYTES
            });
            Ok(page)
        })
    }

    /// Only in a transaction. One that has a `step` replaces only the record of the step before.
    pub async fn change_standby_records(&mut self, follower: u64, kept: &[Document], forgotten: &[&str]) -> Result<()> {
        self.operation.read_only = false;
        perform!(self.operation, async {
            let mut changes = Vec::new();
            for id in forgotten {
                let filter = rawdoc! { "_id": checked(id)? }.into_bytes().into();
                let target = Target { query: Query { filter, sort: None, hint: None }, only: None };
                changes.push(Change::Delete { target, image: false });
            }
            let mut successors = Vec::new();
            for record in kept.iter().map(|it| trusted(it)) {
                let mut filter = rawdoc! { "_id": checked(record.get_str("_id")?)? };
                let step = record.get_i64("step").ok();
                step.into_iter().for_each(|step| filter.append(cstr!("step"), step.saturating_sub(1)));
                successors.extend(step.filter(|&step| step > 0).map(|_| changes.len()));
                changes.push(upsert(filter, record.to_owned()));
            }
            let out_of_step = || Cause::new(Code::FollowerFenced, "the standby is not at the step before this");
            let results = self.operation.write_catalog_as(Writer::Follower(follower), Settings, changes).await?;
            for (place, result) in results.into_iter().enumerate() {
                // A vouched catalog may have forgotten the step before, with all the other records.
                let is_new = matches!(result, StatementResult::Done { upserted_id: Some(_), .. });
                match Applied::from_result(result) {
                    Err(cause) if cause.code == Code::DuplicateKey => return Err(out_of_step()),
                    Ok(_) if is_new && successors.contains(&place) => return Err(out_of_step()),
                    applied => _ = applied?,
                }
            }
            Ok(())
        })
    }
}

/// A standby with no checkpoint lacks all that its source has done since it began to follow. A checkpoint's `reached` is by the standby's
/// clock, so that the source's does not matter. If that was fast at the time, the source's `date` serves.
fn lag_at(now: DateTime, checkpoint: Option<&RawDocument>, source: Option<&RawDocument>) -> Option<Duration> {
    let since = match checkpoint {
        Some(checkpoint) => match (checkpoint.get_datetime("reached").ok()?, checkpoint.get_datetime("date").ok()?) {
            (reached, date) if reached > now => reached.min(date),
            (reached, _) => reached,
        },
        None => DateTime::from_millis(1000 * i64::from(source?.get_timestamp("began").ok()?.time)),
    };
    Some(now.saturating_duration_since(since))
}

/// It fails with `DuplicateKey` if the document is there and does not match.
pub(super) fn upsert(filter: RawDocumentBuf, replacement: RawDocumentBuf) -> Change {
    let mut change = catalog_update(filter, replacement, true);
    if let Change::Update { image, .. } = &mut change {
        *image = None;
    }
    change
}

/// A cluster may be stopped more than once in its life.
fn emptying_id(stopped: ClusterMode) -> String {
    format!("{EMPTYING}.{}", stopped.serial)
}

fn checked(id: &str) -> Result<&str, Cause> {
    let refusal = || Cause::new(Code::BadValue, format!("the _id of a standby's record begins with '{PREFIX}'"));
    id.starts_with(PREFIX).then_some(id).ok_or_else(refusal)
}
