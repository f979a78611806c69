//! Judging a document of the backup by its *namesakes*: those with an equal `_id`, in the backup, live or deleted.
//!
//! Nothing ties a document to what it was under another shard key. So a namesake with a new key may be the same document, moved,
//! or a twin that is newer than the backup. Wherever that matters the document is *in doubt*: it is left out, and named.

use std::collections::BTreeSet;

use crate::backup::shard_keys::{ShardKey, begins};

/// What tells one namesake from another.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Place {
    pub(super) key: ShardKey,
    /// Under no collation.
    pub(super) id: Vec<u8>,
}

#[derive(Default)]
pub(super) struct Namesakes {
    pub(super) in_backup: BTreeSet<Place>,
    pub(super) live: BTreeSet<Place>,
    /// Those of the backup's that are in no lost range, and yet not live.
    pub(super) missing: BTreeSet<Place>,
    pub(super) deleted: Vec<Departure>,
}

pub(super) struct Departure {
    /// Absent if the collection was not yet sharded, and so had no twins. One from before a refinement lacks the last fields.
    pub(super) key: Option<ShardKey>,
    /// It may have been a change of shard key, whose other half is lost.
    pub(super) may_be_move: bool,
}

pub(super) enum Verdict {
    PutBack,
    /// The backup has twins, and one has a new key. A copy too many can be deleted, and one too few is lost.
    PutBackBesideTwin,
    IsThere,
    WasDeleted,
    InDoubt(&'static str),
}

impl Namesakes {
    /// For a document whose shard key in the backup is in a lost range.
    pub(super) fn judge_lost(&self, own: &Place) -> Verdict {
        let is_others = |key: &ShardKey| !begins(key, &own.key) && self.in_backup.iter().any(|it| begins(key, &it.key));
        if self.live.contains(own) || self.newcomers().any(|it| it.key == own.key) {
            Verdict::IsThere
        } else if self.was_deleted(own) {
            Verdict::WasDeleted
        } else if self.deleted.iter().any(|it| !it.key.as_ref().is_some_and(is_others)) {
            Verdict::InDoubt(
                "a document with its _id has been deleted or moved since the backup, and may have been this one",
            )
        } else if self.newcomers().next().is_none() {
            Verdict::PutBack
        } else if self.in_backup.len() > 1 {
            Verdict::PutBackBesideTwin
        } else {
            Verdict::InDoubt("its _id is live under another shard key. If that is another document, this one is lost")
        }
    }

    /// For any other document, which is never put back.
    pub(super) fn judge_other(&self, own: &Place) -> Verdict {
        if !self.missing.contains(own) || self.newcomers().count() >= self.missing.len() {
            Verdict::IsThere
        } else if self.was_deleted(own) {
            Verdict::WasDeleted
        } else {
            Verdict::InDoubt(
                "it is nowhere. Unless it was deleted, it was given a shard key in a lost range, and is lost",
            )
        }
    }

    fn newcomers(&self) -> impl Iterator<Item = &Place> {
        self.live.difference(&self.in_backup)
    }

    fn was_deleted(&self, own: &Place) -> bool {
        self.deleted.iter().any(|it| !it.may_be_move && it.key.as_ref().is_none_or(|key| begins(key, &own.key)))
    }
}
