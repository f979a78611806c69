//! Ordered batches over crates that change their shard key, among enough others to make a search long.
//!
//! Each clerk alone writes its crates, so it knows what a *manifest* of updates must do: the same as they would one by one.
//! Its commands go to any router, so where ranges move, some are planned by stale routes.

use bson::{Document, doc};

use super::reads::parse_cursor;
use super::{Client, Sharding};
use crate::client::{DATABASE, Reply, ask_status};
use crate::dice::{Dice, millis};
use crate::history::Outcome;
use crate::violation::{Promise, Violation, ensure};

pub(crate) const CRATES: &str = "crates";
pub(crate) const CLERKS: i32 = 2;

const SITES: i32 = 4;
const CRATES_PER_CLERK: i32 = 3;
/// More than the shorter of a group's turns can pass.
const BALLAST_PER_SITE: i32 = 11;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Crate {
    /// Also its `_id`, but this field has no index.
    lot: i32,
    site: i32,
    /// The sum of the stamps of the updates that have matched it.
    stamps: i32,
}

/// A batch, and what it must do.
struct Manifest {
    command: Document,
    matched: i32,
    after: Vec<Crate>,
}

impl Client {
    pub(crate) async fn set_up_crates(mut self, sharding: Sharding) -> Result<(), Violation> {
        self.shard(CRATES, sharding).await?;
        let ballast = (1..=SITES * BALLAST_PER_SITE).map(|number| Crate::new(-number));
        let all = ballast.chain((0..CLERKS).flat_map(crates_of));
        let documents = Vec::from_iter(all.map(|it| doc! {"_id": it.lot, "lot": it.lot, "site": it.site, "stamps": 0}));
        self.must(DATABASE, doc! {"insert": CRATES, "documents": documents}).await
    }

    pub(crate) async fn send_manifests(mut self, clerk: i32) -> Result<(), Violation> {
        let mut crates = crates_of(clerk);
        while !self.closing() {
            let pause = self.driver.dice.span(millis(1)..=millis(80));
            self.driver.port.sleep(pause).await;
            self.driver.start_operation();
            let is_transaction = self.driver.dice.chance(0.7);
            let manifest = Manifest::draw(&mut self.driver.dice, &crates, is_transaction);
            if !is_transaction {
                self.send_until_answered(&manifest).await?;
            } else if !self.send_in_transaction(&manifest).await? {
                continue;
            }
            manifest.check_crates(&self.driver.call(DATABASE, manifest.finding()).await?)?;
            crates = manifest.after;
        }
        Ok(())
    }

    async fn send_until_answered(&mut self, manifest: &Manifest) -> Result<(), Violation> {
        let id = self.driver.next_id();
        loop {
            let (reply, _) = self.driver.retryable_write(id, manifest.command.clone()).await?;
            if let Some(body) = reply.success() {
                return manifest.check_count(body);
            }
            self.driver.back_off().await;
        }
    }

    /// Whether it committed.
    async fn send_in_transaction(&mut self, manifest: &Manifest) -> Result<bool, Violation> {
        let mut transaction = self.driver.start_transaction();
        let mut reply = self.driver.statement(&mut transaction, manifest.command.clone()).await?;
        if let Some(body) = reply.success() {
            manifest.check_count(body)?;
            reply = self.driver.statement(&mut transaction, manifest.finding()).await?;
            manifest.check_crates(&reply)?;
        }
        let mut outcome = None;
        if reply.success().is_some() {
            outcome = self.driver.commit(&transaction).await?.0;
        } else {
            self.driver.abort(&transaction).await?;
        }
        while outcome.is_none() {
            outcome = ask_status(&mut self.driver, transaction.id, transaction.recovery_token.as_ref()).await?;
            self.driver.back_off().await;
        }
        Ok(outcome == Some(Outcome::Committed))
    }
}

impl Crate {
    fn new(lot: i32) -> Self {
        Self { lot, site: lot.rem_euclid(SITES), stamps: 0 }
    }

    fn read(document: &Document) -> Option<Self> {
        let number = |name| document.get_i32(name).ok();
        Some(Self { lot: number("lot")?, site: number("site")?, stamps: number("stamps")? })
    }
}

fn crates_of(clerk: i32) -> Vec<Crate> {
    (clerk * CRATES_PER_CLERK..).take(CRATES_PER_CLERK as usize).map(Crate::new).collect()
}

impl Manifest {
    /// A retryable write cannot have an `updateMany`.
    fn draw(dice: &mut Dice, before: &[Crate], allows_many: bool) -> Self {
        let (mut after, mut updates, mut matched) = (before.to_vec(), Vec::new(), 0);
        for place in 0..dice.within(2..=6) {
            let (chosen, stamp) = (dice.pick(&after), 1 << place);
            let is_many = allows_many && dice.chance(0.1);
            let lots = if is_many { Vec::from_iter(after.iter().map(|it| it.lot)) } else { vec![chosen.lot] };
            let anywhere = dice.within(0..SITES);
            let site = dice.pick(&[Some(chosen.site), Some(chosen.site), Some(anywhere), Some(anywhere), None]);
            let destination = dice.chance(0.4).then(|| dice.within(0..SITES));
            for it in after.iter_mut().filter(|it| lots.contains(&it.lot) && site.is_none_or(|site| site == it.site)) {
                (it.site, it.stamps) = (destination.unwrap_or(it.site), it.stamps + stamp);
                matched += 1;
            }
            let lots = if is_many {
                doc! {"$in": lots}
            } else {
                doc! {"$eq": chosen.lot}
            };
            let (mut filter, mut change) = (doc! {dice.pick(&["lot", "_id"]): lots}, doc! {"$inc": {"stamps": stamp}});
            filter.extend(site.map(|site| doc! {"site": site}).unwrap_or_default());
            change.extend(destination.map(|site| doc! {"$set": {"site": site}}).unwrap_or_default());
            updates.push(doc! {"q": filter, "u": change, "multi": is_many});
        }
        Self { command: doc! {"update": CRATES, "updates": updates}, matched, after }
    }

    fn finding(&self) -> Document {
        let lots = Vec::from_iter(self.after.iter().map(|it| it.lot));
        doc! {"find": CRATES, "filter": {"_id": {"$in": lots}}, "sort": {"lot": 1}}
    }

    fn check_count(&self, body: &Document) -> Result<(), Violation> {
        let Self { command, matched, .. } = self;
        ensure!(body.get_i32("n").ok() == Some(*matched), Promise::InOrder, "{command} got {body}, not {matched}");
        Ok(())
    }

    fn check_crates(&self, reply: &Reply) -> Result<(), Violation> {
        let Some((_, 0, documents)) = reply.success().and_then(parse_cursor) else { return Ok(()) };
        let (found, Self { command, after, .. }) = (Vec::from_iter(documents.iter().filter_map(Crate::read)), self);
        ensure!(found == *after, Promise::InOrder, "{command} left {found:?}, not {after:?}");
        Ok(())
    }
}
