//! Leases under a TTL index. Each is overdue from the start, and its holder races the routers to renew it.
//!
//! The two dates are decades from the present, so that no wrong clock can excuse anything.

use std::collections::BTreeMap;

use bson::{DateTime, doc};

use super::{Client, Sharding};
use crate::client::DATABASE;
use crate::coverage::Path;
use crate::dice::millis;
use crate::violation::{Promise, Violation, ensure};

pub(crate) const LEASES: &str = "leases";

const OVERDUE: DateTime = DateTime::from_millis(1000);
const RENEWED: DateTime = DateTime::from_millis(4_000_000_000_000);
const LEASES_AT_ONCE: i32 = 8;

impl Client {
    pub(crate) async fn set_up_leases(mut self) -> Result<(), Violation> {
        self.shard(LEASES, Sharding::HashedId).await?;
        let index = doc! {"key": {"until": 1}, "name": "until_1", "expireAfterSeconds": 0};
        self.must(DATABASE, doc! {"createIndexes": LEASES, "indexes": [index]}).await
    }

    /// Ends once the faults have, and every lease that was not renewed has gone.
    pub(crate) async fn hold_leases(mut self) -> Result<(), Violation> {
        // Whether each lease was still there, for the renewals that were answered.
        let (mut renewals, mut ids) = (BTreeMap::new(), 0..);
        while !self.closing() {
            self.driver.start_operation();
            let ids: Vec<i32> = ids.by_ref().take(LEASES_AT_ONCE as usize).collect();
            let documents: Vec<_> = ids.iter().map(|id| doc! {"_id": id, "until": OVERDUE}).collect();
            let (id, insert) = (self.driver.next_id(), doc! {"insert": LEASES, "documents": documents});
            if self.driver.retryable_write(id, insert).await?.0.success().is_none() {
                self.driver.back_off().await;
                continue;
            }
            for lease in ids.into_iter().skip(1) {
                let pause = self.driver.dice.span(millis(1)..=millis(60));
                self.driver.port.sleep(pause).await;
                let update = doc! {"q": {"_id": lease}, "u": {"$set": {"until": RENEWED}}};
                let (id, renew) = (self.driver.next_id(), doc! {"update": LEASES, "updates": [update]});
                let (reply, _) = self.driver.retryable_write(id, renew).await?;
                let Some(body) = reply.success() else { break };
                let was_there = body.get_i32("n").ok() == Some(1);
                self.count(if was_there { Path::LeaseRenewed } else { Path::LeaseExpiredFirst });
                renewals.insert(lease, was_there);
            }
        }
        loop {
            self.driver.back_off().await;
            let Some(leases) = self.read_whole(doc! {"find": LEASES}).await? else { continue };
            for (&id, &was_there) in &renewals {
                let is_there = leases.iter().any(|lease| *lease == doc! {"_id": id, "until": RENEWED});
                ensure!(is_there || !was_there, Promise::Durable, "lease {id} was renewed, and has expired");
                ensure!(was_there || !is_there, Promise::AbortedIsInvisible, "lease {id} had expired, and is back");
            }
            if leases.iter().all(|lease| lease.get_datetime("until").ok() == Some(&RENEWED)) {
                return Ok(());
            }
        }
    }
}
