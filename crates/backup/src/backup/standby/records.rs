//! What the follower keeps in the standby's catalog. Each `_id` begins with `standby.`:
//!
//! ```text
//! source                  whose standby it is
//! routers                 the source's, when the follower last asked
//! checkpoint              which time of the source's it holds; absent until the first copy is whole
//! copy                    a copy is under way
//! users                   the source's users and roles, as far as they have been applied
//! of.COPY.collection.ID   the name of the source's collection with that id
//! of.COPY.view.N          a view of that copy's time
//! of.COPY.loaded.ID.GROUP how much of that group's documents the copy has
//! of.COPY.journal.STEP    outcomes that have yet to be merged; see `outcomes`
//! of.COPY.journal.prepared  the transactions that the source had prepared in the last round
//! ```

use std::collections::BTreeMap;

use anyhow::Result;
use bson::{Binary, DateTime, RawDocumentBuf, Timestamp, rawdoc};
use serde::{Deserialize, Serialize};

pub(super) const ALL: &str = "standby.";
pub(super) const SOURCE: &str = "standby.source";
pub(super) const ROUTERS: &str = "standby.routers";
pub(super) const CHECKPOINT: &str = "standby.checkpoint";
pub(super) const COPY: &str = "standby.copy";
pub(super) const USERS: &str = "standby.users";
pub(super) const OF_ANY_COPY: &str = "standby.of.";

/// By group, in its outcome log.
pub(super) type Bookmarks = BTreeMap<String, String>;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Source {
    pub(super) cluster: String,
    /// It has no password.
    pub(super) uri: String,
    pub(super) hosts: String,
    /// The standby's own cluster.
    pub(super) standby: String,
    /// The users and roles that the standby had of its own. They are never replaced.
    pub(super) own_principals: Vec<String>,
    /// It names the marker which keeps the standby from calling the source's transactions aborted.
    pub(super) began: Timestamp,
    /// Of the source's mode, when the standby began to follow it.
    pub(super) mode_serial: i64,
}

/// Where the source's routers say that they answer clients. From the standby's machines such an address may lead elsewhere.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Routers {
    pub(super) addresses: Vec<String>,
}

/// A place in the source's changes and outcomes, from which the reader can go on.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Position {
    /// The history of changes that it is in.
    pub(super) history: String,
    pub(super) time: Timestamp,
    /// Every write that was acknowledged before this is no later than `time`.
    pub(super) date: DateTime,
    pub(super) bookmarks: Bookmarks,
    /// The feeds of removed groups, which have no later change.
    pub(super) ended_feeds: Vec<String>,
    /// All the source's fences have been listed, and the bookmarks lead to any later ones.
    #[serde(default)]
    pub(super) has_fences: bool,
}

/// How many groups each side had lost, or had vouched for, when a copy began.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Damage {
    pub(super) source: i64,
    pub(super) standby: i64,
}

/// Routers read `time`, `date`, `reached`, `promoted` and `sealed_at`.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Checkpoint {
    /// It can replace only the checkpoint of the step before.
    pub(super) step: i64,
    /// The copy that has been followed on from.
    pub(super) copy: String,
    #[serde(flatten)]
    pub(super) position: Position,
    /// For the lag: about when the source was at `time`, or had the oldest index that is `building`, by the standby's clock.
    pub(super) reached: DateTime,
    pub(super) damage: Damage,
    /// The copy is whole, and has yet to be given its real names.
    pub(super) is_installing: bool,
    /// The standby has held no copy before this one.
    pub(super) is_first_copy: bool,
    /// The place of the last change of a definition that has been applied. It may be just after `time`.
    pub(super) defined: Option<String>,
    /// In words, a change of a definition just after `time`, which may have been applied.
    pub(super) defining: Option<String>,
    /// The ids of the last few collections that the source has dropped.
    pub(super) dropped: Vec<i64>,
    /// The indexes that the source had by `time`, and that the standby may not have finished.
    #[serde(default)]
    pub(super) building: Vec<Building>,
    pub(super) promoted: bool,
    /// Once it is `promoted`, a time of its own that is later than every batch. No change stream may begin before it.
    #[serde(default)]
    pub(super) sealed_at: Option<Timestamp>,
    /// The source's writes were stopped, and it has them all.
    pub(super) is_drained: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Building {
    /// The source's id.
    pub(super) collection: i64,
    /// As bytes, since a filter may repeat a field's name.
    pub(super) index: Binary,
    /// What the standby had `reached` when it began this.
    pub(super) since: DateTime,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct CopyUnderWay {
    pub(super) name: String,
    pub(super) damage: Damage,
    /// Absent until its outcomes are stored and its parts created. From then on it can be resumed.
    pub(super) position: Option<Position>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Followed {
    /// The source's.
    pub(super) id: i64,
    pub(super) ns: String,
    /// A `$out` is filling it.
    pub(super) is_temporary: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct CopiedView {
    pub(super) ns: String,
    /// As bytes, since a pipeline may repeat a field's name.
    pub(super) options: Binary,
}

/// What the `_id`s of one kind of a copy's records begin with.
pub(super) fn of_copy(copy: &str, kind: &str) -> String {
    format!("{OF_ANY_COPY}{copy}.{kind}.")
}

impl Followed {
    pub(super) fn prefix(copy: &str) -> String {
        of_copy(copy, "collection")
    }

    pub(super) fn record_id(&self, copy: &str) -> String {
        format!("{}{}", Self::prefix(copy), self.id)
    }
}

impl Source {
    pub(super) fn consumer(&self) -> String {
        consumer_of(&self.standby)
    }

    /// What the names of a copy's collections begin with, in the staging database. That may also hold the source's own.
    pub(super) fn parts_prefix(&self) -> String {
        format!("standby.{}.", self.standby)
    }

    pub(super) fn part_name(&self, copy: &str, id: i64) -> String {
        format!("{}{copy}.{id}", self.parts_prefix())
    }
}

/// Under this name a source keeps the changes that the standby with that cluster ID has yet to apply.
pub(super) fn consumer_of(standby: &str) -> String {
    format!("{}{standby}", waybill_protocol::STANDBY_CONSUMER)
}

pub(super) fn record(id: &str, content: &impl Serialize) -> Result<RawDocumentBuf> {
    let mut record = rawdoc! {"_id": id};
    for field in &bson::serialize_to_raw_document_buf(content)? {
        let (name, value) = field?;
        record.append(name, value);
    }
    Ok(record)
}
