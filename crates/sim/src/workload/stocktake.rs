//! `updateMany` over pallets that change their shard key all the while, beside some that all have one `_id`.
//!
//! Each stocktake adds one to a field of its own in every pallet. No pallet may be lost or counted twice, and a
//! stocktake that was acknowledged must have counted them all.

use bson::{Bson, Document, doc};

use super::reads::parse_cursor;
use super::{Client, Sharding};
use crate::client::DATABASE;
use crate::dice::millis;
use crate::violation::{Promise, Violation, ensure};

pub(crate) const PALLETS: &str = "pallets";
/// Every site has a pallet with this `_id`, which stays there.
pub(crate) const TWIN_ID: &str = "twin";

pub(crate) const SITES: i32 = 8;
const TRAVELLERS: i32 = 6;

impl Client {
    pub(crate) async fn set_up_pallets(mut self, sharding: Sharding) -> Result<(), Violation> {
        self.shard(PALLETS, sharding).await?;
        self.must(DATABASE, doc! {"createIndexes": PALLETS, "indexes": [{"key": {"serial": 1}, "name": "serial_1"}]})
            .await?;
        let travellers = (0..TRAVELLERS).map(|id| doc! {"_id": id, "site": id, "serial": id});
        let twins = (0..SITES).map(|site| doc! {"_id": TWIN_ID, "site": site, "serial": TRAVELLERS + site});
        let documents: Vec<_> = travellers.chain(twins).collect();
        self.must(DATABASE, doc! {"insert": PALLETS, "documents": documents, "allowTwins": true}).await
    }

    pub(crate) async fn shift_pallets(mut self) -> Result<(), Violation> {
        while self.pause_until_closing().await {
            let (id, site) = (self.driver.dice.within(0..TRAVELLERS), self.driver.dice.within(0..SITES));
            let update = doc! {"q": {"_id": id}, "u": {"$set": {"site": site}}};
            self.driver.call(DATABASE, doc! {"update": PALLETS, "updates": [update]}).await?;
        }
        Ok(())
    }

    pub(crate) async fn take_stock(mut self) -> Result<(), Violation> {
        let (mut begun, mut acknowledged) = (0, Vec::new());
        while self.pause_until_closing().await {
            begun += 1;
            let name = format!("take{begun}");
            let mut change = doc! {"$inc": {format!("counts.{name}"): 1}};
            // Some stocktakes move the travellers too. A twin is refused wherever it meets another.
            let mut filter = doc! {"serial": {"$gte": 0}};
            let only_travellers = self.driver.dice.chance(0.2);
            if only_travellers {
                change.insert("$set", doc! {"site": self.driver.dice.within(0..SITES)});
                filter = doc! {"serial": {"$lt": TRAVELLERS}};
            }
            let command = doc! {"update": PALLETS, "updates": [{"q": filter, "u": change, "multi": true}]};
            if let Some(body) = self.driver.call(DATABASE, command).await?.success() {
                let expected = if only_travellers { TRAVELLERS } else { TRAVELLERS + SITES };
                ensure!(body.get_i32("nModified").ok() == Some(expected), Promise::AppliedOnce, "{name} got {body}");
                acknowledged.push((name, expected));
            }
            self.check_pallets(&acknowledged).await?;
        }
        Ok(())
    }

    /// A global index must lead to each pallet, under whichever shard key it has by now.
    pub(crate) async fn find_pallets(mut self) -> Result<(), Violation> {
        while self.pause_until_closing().await {
            let serial = self.driver.dice.within(0..TRAVELLERS + 2);
            let reply = self.driver.call(DATABASE, doc! {"find": PALLETS, "filter": {"serial": serial}}).await?;
            if let Some((_, 0, pallets)) = reply.success().and_then(parse_cursor) {
                ensure!(pallets.len() == 1, Promise::Snapshot, "the pallets with serial {serial} are {pallets:?}");
            }
        }
        Ok(())
    }

    /// Each acknowledged stocktake comes with the `serial` that it stopped short of.
    async fn check_pallets(&mut self, acknowledged: &[(String, i32)]) -> Result<(), Violation> {
        let by_id = doc! {"_id": {"$in": Vec::from_iter((0..TRAVELLERS).map(Bson::from).chain([TWIN_ID.into()]))}};
        let filter = self.driver.dice.pick(&[doc! {}, doc! {"serial": {"$gte": 0}}, by_id]);
        let reply = self.driver.call(DATABASE, doc! {"find": PALLETS, "filter": filter, "sort": {"serial": 1}}).await?;
        let cursor = reply.success().and_then(|body| body.get_document("cursor").ok());
        let Some(cursor) = cursor.filter(|cursor| cursor.get_i64("id").ok() == Some(0)) else { return Ok(()) };
        let pallets: Vec<_> =
            cursor.get_array("firstBatch").into_iter().flatten().filter_map(Bson::as_document).collect();
        let serials = pallets.iter().filter_map(|pallet| pallet.get_i32("serial").ok());
        ensure!(serials.eq(0..TRAVELLERS + SITES), Promise::Snapshot, "the pallets are {pallets:?}");
        for (serial, pallet) in (0..).zip(pallets) {
            let counts = pallet.get_document("counts").cloned().unwrap_or_else(|_| Document::new());
            ensure!(counts.values().all(|count| count.as_i32() == Some(1)), Promise::AppliedOnce, "{pallet}");
            let missed = acknowledged.iter().find(|(name, end)| serial < *end && !counts.contains_key(name));
            ensure!(missed.is_none(), Promise::Durable, "{missed:?} left out {pallet}");
        }
        Ok(())
    }

    /// False once it is time to stop.
    async fn pause_until_closing(&mut self) -> bool {
        let pause = self.driver.dice.span(millis(1)..=millis(80));
        self.driver.port.sleep(pause).await;
        self.driver.start_operation();
        !self.closing()
    }
}
