//! Reading the whole cluster at one time, for as long as a backup takes.
//!
//! Invariant: a router keeps nothing that a backup needs. Its reader carries each group's bookmark, and the groups
//! remember a hold for their whole `history` after they last heard of it. So any router can carry on for another.

use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use waybill_catalog::{GroupEntry, SystemCollection};
use waybill_document::Code;
use waybill_protocol::{Document, Query, Read, ReadTime, Timestamp, Yield};

use super::{Scan, ScanPlan};
use crate::error::{Cause, Fault, unexpected_reply};
use crate::operation::{Scope, perform};
use crate::{Operation, Result};

/// A router goes on asking the groups to keep a time for this long after it was last told to.
const HOLD: Duration = Duration::from_secs(20);
/// Beside live traffic a group's pages are small, so one reply gathers many.
const REPLY_BYTES: usize = 1 << 20;
const REPLY_PAGES_MAX: usize = 64;

/// Some of one group's documents.
#[derive(Debug, Default)]
pub struct SnapshotPage {
    pub documents: Vec<Document>,
    /// Absent at the end.
    pub resume: Option<Bytes>,
}

impl Operation {
    /// Keeps the versions of this operation's snapshot or, if it has none, of a time that covers every write so far.
    pub async fn hold_snapshot(&mut self) -> Result<Timestamp> {
        perform!(self, async {
            let time = match self.snapshot_time() {
                Ok(time) => time,
                Err(_) => self.latest_time().await?,
            };
            let (worker, pin) = (self.worker.clone(), self.worker.process().pins.pin(time));
            self.worker.spawn(async move {
                worker.sleep(HOLD).await;
                drop(pin);
            });
            Ok(time)
        })
    }

    /// The groups that hold the collection's documents of this operation's snapshot.
    pub async fn snapshot_groups(&mut self, namespace: &str) -> Result<Vec<String>> {
        perform!(self, async {
            self.snapshot_time()?;
            loop {
                let route = self.route(namespace, false).await?.ok_or_else(|| missing(namespace))?;
                let plan = ScanPlan { query: everything(), yields: Yield::Ids, limit: Some(1), first_page: 1 };
                if let Some(scan) = Fault::unless_moved(Scan::open(self, route, plan).await)? {
                    return Ok(scan.streams.iter().map(|stream| GroupEntry::name_of(stream.group)).collect());
                }
            }
        })
    }

    pub async fn read_snapshot(&mut self, namespace: &str, group: &str, resume: Option<Bytes>) -> Result<SnapshotPage> {
        perform!(self, async {
            let (time, group) = (ReadTime::At(self.snapshot_time()?), GroupEntry::id_of(group)?);
            if !self.worker.find_groups(&[group]).await? {
                return Err(Cause::new(Code::ShardNotFound, "the cluster has no such group"));
            }
            let (mut gathered, mut bytes) = (SnapshotPage { documents: Vec::new(), resume }, 0);
            let mut pages = 0;
            while pages < REPLY_PAGES_MAX && bytes < REPLY_BYTES {
                let route = self.route(namespace, false).await?.ok_or_else(|| missing(namespace))?;
                let read = Read { resume: gathered.resume.clone(), ..whole(route.reference(), time) };
                let Some(page) = Fault::unless_moved(self.ask_read(&route, group, read).await)? else { continue };
                let size: usize = page.documents.iter().map(Bytes::len).sum();
                // A page of very large documents waits for a reply of its own.
                if bytes > 0 && size > 8 * REPLY_BYTES {
                    break;
                }
                (pages, bytes, gathered.resume) = (pages + 1, bytes + size, page.resume);
                gathered.documents.extend(page.documents);
                if gathered.resume.is_none() {
                    break;
                }
            }
            Ok(gathered)
        })
    }

    /// A commit's time is the latest of its groups' clocks, so the latest of all clocks covers every commit.
    async fn latest_time(&self) -> Result<Timestamp, Cause> {
        let nothing = self.worker.process().routes.system(SystemCollection::Nothing);
        let fresh = ReadTime::Fresh { floor: self.worker.floor() };
        let groups = self.worker.load_groups().await?;
        let reads = groups.iter().map(|group| self.ask_read(&nothing, group.id, whole(nothing.reference(), fresh)));
        Fault::unless_moved(try_join_all(reads).await)?.ok_or_else(unexpected_reply)?;
        Ok(self.worker.tick())
    }

    fn snapshot_time(&self) -> Result<Timestamp, Cause> {
        match self.scope {
            Scope::Snapshot(Some(time)) => Ok(time),
            _ => Err(Cause::new(Code::InvalidOptions, "this needs read concern snapshot, with atClusterTime")),
        }
    }
}

fn whole(collection: waybill_protocol::CollectionRef, time: ReadTime) -> Read {
    Read {
        collection,
        query: everything(),
        time,
        transaction: None,
        yields: Yield::Documents,
        limit: None,
        page_documents_max: u32::MAX,
        resume: None,
    }
}

fn everything() -> Query {
    Query { filter: bson::RawDocumentBuf::new().into_bytes().into(), sort: None, hint: None }
}

fn missing(namespace: &str) -> Cause {
    Cause::new(Code::NamespaceNotFound, format!("{namespace} does not exist"))
}
