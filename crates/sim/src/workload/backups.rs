//! The commands that a backup is made with. All that one reads, of both collections, joins the history as one fresh read.

use std::collections::BTreeMap;

use bson::spec::BinarySubtype;
use bson::{Binary, Bson, Document, doc};
use waybill_protocol::{Stamp, Timestamp};

use super::Client;
use super::pipelines::rows_of;
use super::reads::parse_cursor;
use crate::client::{ADMIN, DATABASE};
use crate::coverage::Path;
use crate::dice::millis;
use crate::history::{Operation, Step};
use crate::model::{Collection, Filter};
use crate::violation::{Promise, Violation, violation};

const TRIES_MAX: usize = 3;

/// One group's part of a collection, as a backup has it.
#[derive(Default)]
struct Copy {
    ownership: Option<Bson>,
    time: Option<Bson>,
    by_stamp: BTreeMap<(Vec<u8>, Timestamp), Document>,
}

impl Client {
    pub(crate) async fn take_backups(mut self) -> Result<(), Violation> {
        let mut earlier = BTreeMap::new();
        while !self.closing() {
            let pause = self.driver.dice.span(millis(10)..=millis(300));
            self.driver.port.sleep(pause).await;
            self.back_up(&mut earlier).await?;
        }
        Ok(())
    }

    /// `earlier` has the last copy of each group's part of each collection.
    async fn back_up(&mut self, earlier: &mut BTreeMap<String, Copy>) -> Result<(), Violation> {
        self.driver.start_operation();
        let index = self.begin(Operation { fresh: true, ..Operation::default() });
        let Some(held) = self.on_any_router(ADMIN, doc! {"holdSnapshot": 1}).await? else { return Ok(()) };
        let concern = doc! {"level": "snapshot", "atClusterTime": held.get("atClusterTime")};
        let list = doc! {"listSnapshot": 1, "cursor": {"batchSize": 1000}, "readConcern": &concern};
        let Some(listing) = self.on_any_router(ADMIN, list).await? else { return Ok(()) };
        let (_, _, entries) = parse_cursor(&listing).ok_or_else(|| violation!(Promise::SaneReply, "{listing}"))?;

        for collection in [Collection::Accounts, Collection::Items] {
            let namespace = format!("{DATABASE}.{}", collection.name());
            let entry = entries.iter().find(|entry| entry.get_str("ns").is_ok_and(|name| name == namespace));
            let groups = entry.and_then(|entry| entry.get_array("groups").ok());
            let mut documents = Vec::new();
            for group in groups.ok_or_else(|| violation!(Promise::Durable, "a backup lacks {namespace}"))? {
                let read = doc! {"readSnapshot": collection.name(), "group": group, "readConcern": &concern};
                let part = match self.driver.lock_predictor.prefers_secondaries {
                    true => {
                        let name = format!("{:?} {group}", entry.and_then(|entry| entry.get("identity")));
                        self.read_in_slices(read, earlier.entry(name).or_default()).await?
                    }
                    false => self.read_part(read).await?,
                };
                let Some(part) = part else { return Ok(()) };
                documents.extend(part);
            }
            let rows = rows_of(collection, &documents)?;
            self.observe(index, Step::Read { filter: Filter::all(collection), rows, complete: true });
        }
        self.count(Path::BackedUp);
        Ok(())
    }

    async fn read_part(&mut self, mut read: Document) -> Result<Option<Vec<Document>>, Violation> {
        let mut documents = Vec::new();
        loop {
            let Some(page) = self.on_any_router(DATABASE, read.clone()).await? else { return Ok(None) };
            documents.extend(documents_in(&page));
            let Some(resume) = page.get("resume") else { return Ok(Some(documents)) };
            read.insert("resume", resume);
        }
    }

    /// As `waybill backup --since` does, it takes what has not changed from the earlier copy, which it then replaces.
    async fn read_in_slices(&mut self, read: Document, earlier: &mut Copy) -> Result<Option<Vec<Document>>, Violation> {
        let with = |more: Document| Document::from_iter(read.clone().into_iter().chain(more));
        let Some(cut) = self.on_any_router(DATABASE, with(doc! {"slice": {}, "cutBytes": 1})).await? else {
            return Ok(None);
        };
        let time = read.get_document("readConcern").ok().and_then(|concern| concern.get("atClusterTime")).cloned();
        let mut copy = Copy { ownership: cut.get("ownership").cloned(), time, ..Copy::default() };
        let since = earlier.time.clone().filter(|_| earlier.ownership == copy.ownership);
        let (mut documents, mut start) = (Vec::new(), Bson::Null);
        for until in cut.get_array("cuts").into_iter().flatten().cloned().chain([Bson::Null]) {
            let (mut next, mut needs_bodies) = (Some(std::mem::replace(&mut start, until.clone())), false);
            while let Some(from) = next {
                let since = since.as_ref().filter(|_| !needs_bodies);
                let command = with(doc! {"slice": {"from": from, "until": &until}, "since": since});
                let Some(page) = self.on_any_router(DATABASE, command).await? else { return Ok(None) };
                let mut stamps = page.get_binary_generic("stamps").map_or(&[][..], Vec::as_slice);
                let mut bodies = documents_in(&page);
                (next, needs_bodies) = (page.get("resume").cloned(), false);
                while let Some(Stamp { key, time, has_body }) = Stamp::take(&mut stamps) {
                    let name = (key.to_vec(), time);
                    let body = if has_body { bodies.next() } else { earlier.by_stamp.get(&name).cloned() };
                    let Some(body) = body else {
                        (next, needs_bodies) =
                            (Some(Binary { subtype: BinarySubtype::Generic, bytes: name.0 }.into()), true);
                        break;
                    };
                    documents.push(body.clone());
                    copy.by_stamp.insert(name, body);
                }
            }
        }
        *earlier = copy;
        Ok(Some(documents))
    }

    /// A router keeps nothing of a backup, so each step goes to another.
    async fn on_any_router(&mut self, database: &str, command: Document) -> Result<Option<Document>, Violation> {
        for _ in 0..TRIES_MAX {
            self.driver.switch_router();
            if let Some(body) = self.driver.call(database, command.clone()).await?.success() {
                return Ok(Some(body.clone()));
            }
        }
        Ok(None)
    }
}

fn documents_in(page: &Document) -> impl Iterator<Item = Document> {
    page.get_array("documents").into_iter().flatten().filter_map(Bson::as_document).cloned()
}
