//! The commands that a backup is made with. All that one reads, of both collections, joins the history as one fresh read.

use bson::{Bson, Document, doc};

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

impl Client {
    pub(crate) async fn take_backups(mut self) -> Result<(), Violation> {
        while !self.closing() {
            let pause = self.driver.dice.span(millis(10)..=millis(300));
            self.driver.port.sleep(pause).await;
            self.back_up().await?;
        }
        Ok(())
    }

    async fn back_up(&mut self) -> Result<(), Violation> {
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
                let mut read = doc! {"readSnapshot": collection.name(), "group": group, "readConcern": &concern};
                loop {
                    let Some(page) = self.on_any_router(DATABASE, read.clone()).await? else { return Ok(()) };
                    documents.extend(
                        page.get_array("documents").into_iter().flatten().filter_map(Bson::as_document).cloned(),
                    );
                    let Some(resume) = page.get("resume") else { break };
                    read.insert("resume", resume);
                }
            }
            let rows = rows_of(collection, &documents)?;
            self.observe(index, Step::Read { filter: Filter::all(collection), rows, complete: true });
        }
        self.count(Path::BackedUp);
        Ok(())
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
