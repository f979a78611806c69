//! What the groups that are left have seen deleted since the backup, from the collections that are being repaired.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use bson::{RawBson, RawDocumentBuf, Timestamp, cstr, rawdoc};

use super::loss::Loss;
use crate::client::{ADMIN, Client, documents};

/// A group shows nothing beyond a transaction that is still prepared.
const UNDECIDED_PAUSE: Duration = Duration::from_millis(20);

pub(super) struct Deletions {
    after: Timestamp,
    /// By the collection's id, in the order in which they were learnt.
    known: BTreeMap<i64, Vec<Deletion>>,
    resume: Option<RawBson>,
    missing_until: Timestamp,
}

pub(super) struct Deletion {
    pub(super) document_key: RawDocumentBuf,
    pub(super) time: Timestamp,
    /// Then it may be half of a change of shard key.
    pub(super) is_in_transaction: bool,
}

impl Deletions {
    pub(super) fn new(after: Timestamp, collections: impl Iterator<Item = i64>) -> Self {
        let known = collections.map(|id| (id, Vec::new())).collect();
        Self { after, known, resume: None, missing_until: after }
    }

    pub(super) fn of(&self, loss: &Loss) -> &[Deletion] {
        &self.known[&loss.collection]
    }

    /// Whether none is missing since the loss was accepted.
    pub(super) fn cover(&self, loss: &Loss) -> bool {
        Some(self.missing_until) <= loss.deletions_kept_from
    }

    /// Learns of all up to the present, and gives that time. The client's later reads are no earlier.
    pub(super) fn catch_up(&mut self, client: &mut Client) -> Result<Timestamp> {
        let (mut goal, mut reached) = (None, None);
        loop {
            let mut command = rawdoc! {"listDeletions": self.after};
            self.resume.iter().for_each(|resume| command.append(cstr!("resume"), resume.as_raw_bson_ref()));
            let reply = client.run(ADMIN, &command)?;
            for listed in documents(&reply, "documents")? {
                if let Some(known) = self.known.get_mut(&listed.get_i64("collection")?) {
                    known.push(Deletion {
                        document_key: listed.get_document("documentKey")?.to_owned(),
                        time: listed.get_timestamp("time")?,
                        is_in_transaction: listed.get_bool("inTransaction")?,
                    });
                }
            }
            self.resume = reply.get("resume")?.map(RawBson::from);
            self.missing_until = self.missing_until.max(reply.get_timestamp("missingUntil")?);
            let read_until = reply.get_timestamp("readUntil")?;
            let goal = *goal.get_or_insert(reply.get_timestamp("askedAt")?);
            if read_until > goal {
                return Ok(goal);
            } else if reached.replace(read_until) == Some(read_until) {
                sleep(UNDECIDED_PAUSE);
            }
        }
    }
}
