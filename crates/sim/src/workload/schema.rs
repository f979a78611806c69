//! Collections and their indexes: set up before the faults begin, and changed under load.

use bson::{Document, doc};

use super::Client;
use crate::client::{ADMIN, DATABASE};
use crate::coverage::Path;
use crate::dice::millis;
use crate::model::{Collection, Row};
use crate::violation::{Promise, Violation, ensure};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sharding {
    Unsharded,
    HashedSite,
    HashedId,
    /// Site `n` lives in group `n`, and the last group has the rest.
    RangedSite,
}

impl Client {
    pub(crate) async fn set_up(mut self) -> Result<(), Violation> {
        let workload = self.workload.clone();
        self.shard(Collection::Accounts.name(), workload.accounts_sharding).await?;
        self.shard(Collection::Items.name(), workload.items_sharding).await?;
        self.must(DATABASE, create_index(Collection::Items, doc! {"site": 1, "code": 1}, true)).await?;
        for collection in [Collection::Accounts, Collection::Items] {
            self.must(DATABASE, create_index(collection, doc! {"tag": 1}, false)).await?;
            if workload.global.is_some() {
                self.must(DATABASE, create_index(collection, doc! {"tag": 1, "balance": -1}, false)).await?;
            }
        }
        let accounts = || workload.keys(Collection::Accounts);
        let documents: Vec<_> = accounts().map(|key| Row::NEW_ACCOUNT.document(key, None)).collect();
        self.must(DATABASE, doc! {"insert": Collection::Accounts.name(), "documents": documents}).await?;

        let ledger = &mut *self.ledger.borrow_mut();
        ledger.set_up_at = self.driver.cluster_time;
        let initial = &mut ledger.history.initial;
        initial.extend(accounts().map(|key| (key, Some(Row::NEW_ACCOUNT))));
        initial.extend(workload.keys(Collection::Items).map(|key| (key, None)));
        Ok(())
    }

    /// Builds and drops indexes. Whichever of them a read then uses, its answer must be the same.
    pub(crate) async fn change_indexes(mut self) -> Result<(), Violation> {
        while !self.closing() {
            let pause = self.driver.dice.span(millis(100)..=millis(1500));
            self.driver.port.sleep(pause).await;
            self.driver.start_operation();
            let (collection, key, unique) = self.driver.dice.pick(&[
                (Collection::Accounts, doc! {"tag": 1}, false),
                (Collection::Accounts, doc! {"tag": 1}, false),
                (Collection::Accounts, doc! {"tag": -1, "balance": 1}, false),
                (Collection::Items, doc! {"tag": 1}, false),
                (Collection::Items, doc! {"tag": 1, "log": 1}, false),
                (Collection::Items, doc! {"site": 1, "tag": 1, "code": 1}, true),
            ]);
            self.driver.call(DATABASE, doc! {"dropIndexes": collection.name(), "index": &key}).await?;
            if self.driver.dice.chance(0.3) {
                continue;
            }
            if self.driver.call(DATABASE, create_index(collection, key, unique)).await?.success().is_some() {
                self.count(Path::IndexBuilt);
            }
        }
        Ok(())
    }

    pub(super) async fn shard(&mut self, collection: &str, sharding: Sharding) -> Result<(), Violation> {
        let namespace = format!("{DATABASE}.{collection}");
        let key = match sharding {
            Sharding::Unsharded => return Ok(()),
            Sharding::HashedSite => doc! {"site": "hashed"},
            Sharding::HashedId => doc! {"_id": "hashed"},
            Sharding::RangedSite => doc! {"site": 1},
        };
        self.must(ADMIN, doc! {"shardCollection": &namespace, "key": key}).await?;
        if sharding == Sharding::RangedSite {
            for command in place_sites(&namespace, self.workload.groups) {
                self.must(ADMIN, command).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn must(&mut self, database: &str, command: Document) -> Result<(), Violation> {
        self.driver.switch_router();
        let reply = self.driver.call(database, command.clone()).await?;
        ensure!(reply.success().is_some(), Promise::Progress, "with no faults, {command} got {reply:?}");
        Ok(())
    }
}

/// The commands that give site `n` to group `n`.
pub(crate) fn place_sites(namespace: &str, groups: u32) -> Vec<Document> {
    let sites = 0..groups as i32;
    let splits = sites.clone().skip(1).map(|site| doc! {"split": namespace, "middle": {"site": site}});
    splits
        .chain(sites.map(|site| doc! {"moveChunk": namespace, "find": {"site": site}, "to": format!("g{site}")}))
        .collect()
}

pub(super) fn create_index(collection: Collection, key: Document, unique: bool) -> Document {
    let name = key.iter().map(|(field, direction)| format!("{field}_{direction}")).collect::<Vec<_>>().join("_");
    doc! {"createIndexes": collection.name(), "indexes": [{"key": key, "name": name, "unique": unique}]}
}
