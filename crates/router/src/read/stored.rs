//! Single pages from one group, with no route to follow and nothing to merge.

use waybill_catalog::{CollectionEntry, SystemCollection};
use waybill_document::Code;
use waybill_protocol::{BackupRead, CollectionRef, Failure, GroupId, Page, Query, Read, ReadTime, Timestamp, Yield};

use super::Reads;
use crate::error::{Cause, Fault, Result, unexpected_reply};
use crate::operation::Operation;

impl Operation {
    pub(crate) async fn read_nothing(&self, group: GroupId, time: ReadTime) -> Result<(), Cause> {
        let nothing = self.worker.routes().system(SystemCollection::Nothing);
        let page = self.ask_read(&nothing, group, whole(nothing.reference(group), time)).await;
        Fault::unless_moved(page)?.map(drop).ok_or_else(unexpected_reply)
    }
}

impl Reads {
    /// For a collection that one group held whole at that time, whatever has become of it since.
    pub(crate) async fn had_documents(&self, entry: &CollectionEntry, time: Timestamp) -> Result<bool, Cause> {
        let (group, collection) =
            (entry.layout.ranges[0].group, CollectionRef { id: entry.id, version: entry.version });
        self.find_groups(&[group]).await?;
        let mut read = Read { page_documents_max: 1, ..whole(collection, ReadTime::At(time)) };
        loop {
            let page = self.read_stored(group, read.clone()).await?;
            if page.matched > 0 || page.resume.is_none() {
                return Ok(page.matched > 0);
            }
            read.resume = page.resume;
        }
    }

    pub(crate) async fn read_stored(&self, group: GroupId, read: Read) -> Result<Page, Cause> {
        self.read_by_id(group, Read { yields: Yield::Stored, ..read }).await
    }

    /// `None` if the primary must be asked.
    pub(crate) async fn read_on_secondary(&self, group: GroupId, read: BackupRead) -> Result<Option<Page>, Cause> {
        let (page, counters) = (self.ask_secondary_for_page(group, read).await?, self.process());
        if page.is_some() { &counters.backup_pages } else { &counters.backup_fallbacks }.increment();
        Ok(page.map(|(page, _)| page))
    }

    /// For a read that goes by its collection's id alone, and so needs no route.
    pub(crate) async fn read_by_id(&self, group: GroupId, read: Read) -> Result<Page, Cause> {
        match self.call(group, read, None).answer().await.result {
            Ok(page) => Ok(page),
            Err(Failure::StaleRouting) => {
                let message = "the group that held the documents of that time has been removed";
                Err(Cause::new(Code::SnapshotUnavailable, message))
            }
            Err(failure) => Err(failure.into_error().unwrap_or_else(unexpected_reply)),
        }
    }
}

pub(crate) fn whole(collection: CollectionRef, time: ReadTime) -> Read {
    Read::new(collection, everything(), time)
}

fn everything() -> Query {
    Query { filter: waybill_document::Cap::stored_from(None).into_bytes().into(), sort: None, hint: None }
}
