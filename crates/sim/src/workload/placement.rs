//! Collections that are created, sharded, moved and dropped while their first documents arrive.
//!
//! Each lives for one beat. One client writes to it while another rearranges it, and whatever was acknowledged must
//! afterwards be found both by its shard key and by a scan of every group.

use std::collections::BTreeSet;
use std::time::Duration;

use bson::{Document, doc};
use waybill_protocol::GroupId;

use super::{Client, place_sites};
use crate::client::{ADMIN, DATABASE, Reply};
use crate::coverage::Path;
use crate::dice::millis;
use crate::violation::{Promise, Violation, ensure};
use crate::world::World;

/// What the names of these collections start with.
pub(crate) const PASSING: &str = "passing";

const BEAT: Duration = millis(600);

impl Client {
    pub(crate) async fn rearrange(mut self) -> Result<(), Violation> {
        let (mut groups, spare) = (self.workload.groups, self.workload.has_spare_group);
        while !self.closing() {
            let namespace = format!("{DATABASE}.{}", self.next_collection().await);
            if spare && groups == self.workload.groups && self.driver.dice.chance(0.3) {
                let members = World::addresses(GroupId(groups)).join(",");
                if self.driver.call(ADMIN, doc! {"addShard": format!("g{groups}/{members}")}).await?.success().is_some()
                {
                    self.count(Path::GroupAdded);
                    groups += 1;
                }
            }
            let commands = if self.driver.dice.chance(0.5) {
                vec![doc! {"shardCollection": &namespace, "key": {"site": "hashed"}}]
            } else {
                [vec![doc! {"shardCollection": &namespace, "key": {"site": 1}}], place_sites(&namespace, groups)]
                    .concat()
            };
            for command in commands {
                if self.closing() || self.driver.call(ADMIN, command).await?.success().is_none() {
                    break;
                }
                self.count(Path::Rearranged);
            }
        }
        Ok(())
    }

    pub(crate) async fn populate(mut self) -> Result<(), Violation> {
        while !self.closing() {
            let collection = self.next_collection().await;
            let (stored, strays) = self.insert_some(&collection, 0).await?;
            self.expect(&collection, &stored, &[]).await?;
            if self.closing() || self.driver.dice.chance(0.6) {
                continue;
            }
            if self.driver.call(DATABASE, doc! {"drop": &collection}).await?.success().is_some() {
                self.count(Path::Dropped);
                let gone: Vec<_> = (0..3).filter(|site| !strays.contains(site)).collect();
                let (stored, _) = self.insert_some(&collection, 3).await?;
                self.expect(&collection, &stored, &gone).await?;
            }
        }
        Ok(())
    }

    async fn next_collection(&mut self) -> String {
        let (now, jitter) = (self.driver.port.now(), self.driver.dice.span(millis(1)..=millis(100)));
        let beat = (now.as_millis() / BEAT.as_millis()) as u32 + 1;
        self.driver.port.sleep(BEAT * beat + jitter - now).await;
        self.driver.start_operation();
        format!("{PASSING}{beat}")
    }

    /// Returns the sites whose documents were acknowledged, and those whose outcome is unknown. The first copy of one
    /// of those to arrive may do so after a drop.
    async fn insert_some(&mut self, collection: &str, first: i32) -> Result<(Vec<i32>, Vec<i32>), Violation> {
        let (mut stored, mut strays) = (Vec::new(), Vec::new());
        for site in first..first + 3 {
            self.driver.start_operation();
            let (id, command) =
                (self.driver.next_id(), doc! {"insert": collection, "documents": [{"_id": site, "site": site}]});
            let (reply, retried) = self.driver.retryable_write(id, command).await?;
            if reply.success().is_none() {
                strays.extend((retried || reply.0.is_none()).then_some(site));
                break;
            }
            stored.push(site);
        }
        Ok((stored, strays))
    }

    async fn expect(&mut self, collection: &str, stored: &[i32], gone: &[i32]) -> Result<(), Violation> {
        for site in stored.iter().copied().map(Some).chain([None]) {
            self.driver.start_operation();
            let filter = site.map_or_else(Document::new, |site| doc! {"site": site});
            let reply = self.driver.call(DATABASE, doc! {"find": collection, "filter": &filter}).await?;
            let Some(found) = sites(&reply) else { break };
            let wanted = stored.iter().filter(|&&stored| site.is_none_or(|site| site == stored));
            ensure!(
                wanted.clone().all(|site| found.contains(site)),
                Promise::Durable,
                "{filter} in {collection} got {reply:?}"
            );
            ensure!(
                BTreeSet::from_iter(&found).len() == found.len(),
                Promise::AppliedOnce,
                "{collection} has {reply:?}"
            );
            ensure!(
                !found.iter().any(|site| gone.contains(site)),
                Promise::FreshRead,
                "{collection} was dropped: {reply:?}"
            );
        }
        Ok(())
    }
}

fn sites(reply: &Reply) -> Option<Vec<i32>> {
    let batch = reply.success()?.get_document("cursor").ok()?.get_array("firstBatch").ok()?;
    batch.iter().map(|document| document.as_document()?.get_i32("site").ok()).collect()
}
