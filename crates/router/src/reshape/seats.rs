//! Moving seats, so that they stay spread over the groups that the cluster has.
//!
//! Invariant: a recipient is told to open seats only by a router that has stored there every page of their rows after
//! a bookmark, or has read that their move ended. So any number of routers may carry one move, and any of them may die.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bson::rawdoc;
use futures::future::join_all;
use waybill_catalog::{GroupEntry, Seating, SystemCollection};
use waybill_document::{Code, trusted};
use waybill_protocol::{GroupId, Instant, Seat, Transfer, Transferred};

use super::Bookmark;
use crate::Worker;
use crate::error::{Cause, unexpected_reply};
use crate::runtime::lock;
use crate::worker::Chore;

/// A seating that is not at rest, and has not changed for this long, may have lost its router.
const ABANDONED_AFTER: Duration = Duration::from_secs(2);
/// How long a change of groups waits for one that does not answer, if its seats must move.
const SILENCE_MAX: Duration = Duration::from_secs(5);
const SILENCE_PAUSE: Duration = Duration::from_millis(20);

/// The latest seating that this router has read.
#[derive(Default)]
pub(crate) struct KnownSeating {
    /// With the time at which it first read that revision.
    latest: Mutex<(Arc<Seating>, Instant)>,
    has_missed_a_seat: AtomicBool,
}

impl KnownSeating {
    pub(crate) fn get(&self) -> Arc<Seating> {
        lock(&self.latest).0.clone()
    }

    fn learn(&self, seating: Seating, now: Instant) -> Arc<Seating> {
        let mut latest = lock(&self.latest);
        if seating.revision > latest.0.revision {
            *latest = (Arc::new(seating), now);
        }
        latest.0.clone()
    }
}

impl Worker {
    /// Gives a new group its share. Any that a silent group must give up follow once it is back.
    pub(crate) async fn seat_group(&self, group: GroupId) -> Result<(), Cause> {
        self.reseat(|seating| seating.with_member(group), Seating::is_spread).await?;
        // One that has been formed again is listed with seats that it has never heard of.
        self.restate_seats(group, &self.process().seating.get()).await
    }

    /// Afterwards it holds no seat, and will never be given one.
    pub(super) async fn unseat_group(&self, group: GroupId) -> Result<(), Cause> {
        let is_out = |seating: &Seating| !seating.groups().contains(&group);
        if self.reseat(|seating| seating.without_member(group), is_out).await? {
            return Ok(());
        }
        let message =
            format!("the seats of group {} must go to a group that does not answer", GroupEntry::name_of(group));
        Err(Cause::new(Code::HostUnreachable, message))
    }

    /// For a claim that did not find a seat where it was meant to be, or found one where it was not.
    pub(crate) fn note_missed_seat(&self) {
        self.process().seating.has_missed_a_seat.store(true, Relaxed);
        self.start_chore(Chore::LoadSeating, async |worker| worker.load_seating().await.map(drop));
    }

    /// Once a second.
    pub(crate) fn tend_seats(&self) {
        self.start_chore(Chore::LoadSeating, async |worker| {
            let (seating, known) = (worker.load_seating().await?, &worker.process().seating);
            if known.has_missed_a_seat.swap(false, Relaxed) {
                for group in seating.groups() {
                    let seating = seating.clone();
                    worker.start_chore(Chore::RestateSeats(group), async move |it| {
                        it.restate_seats(group, &seating).await
                    });
                }
            }
            let is_abandoned = worker.now().instant >= lock(&known.latest).1 + ABANDONED_AFTER;
            if is_abandoned && (!seating.in_transit().is_empty() || worker.begin_seat_move(&seating).is_some()) {
                worker.start_chore(Chore::MoveSeats, async |it| it.reseat(|_| None, |_| true).await.map(drop));
            }
            Ok(())
        });
    }

    /// Makes the change, and then moves seats for as long as any can move. Returns whether that was enough.
    async fn reseat(
        &self,
        change: impl Fn(&Seating) -> Option<Seating>,
        is_enough: impl Fn(&Seating) -> bool,
    ) -> Result<bool, Cause> {
        let (mut seating, mut waited) = (self.load_seating().await?, Duration::ZERO);
        loop {
            let next = match change(&seating) {
                Some(changed) => Some(self.begin_seat_move(&changed).unwrap_or(changed)),
                None if seating.in_transit().is_empty() => self.begin_seat_move(&seating),
                None => {
                    if let Err(cause) = self.carry_seats(&seating).await {
                        // Another router may have ended the move, and its donor may have been removed since.
                        let latest = self.load_seating().await?;
                        seating = Some(latest).filter(|it| it.revision > seating.revision).ok_or(cause)?;
                        continue;
                    }
                    let ended = seating.with_move_ended();
                    Some(self.begin_seat_move(&ended).unwrap_or(ended))
                }
            };
            seating = match next {
                Some(next) => self.store_seating(next).await?,
                None if is_enough(&seating) || waited >= SILENCE_MAX => return Ok(is_enough(&seating)),
                None => {
                    waited += SILENCE_PAUSE;
                    self.sleep(SILENCE_PAUSE).await;
                    self.process().seating.get()
                }
            };
        }
    }

    fn begin_seat_move(&self, seating: &Seating) -> Option<Seating> {
        self.dial_new_groups();
        seating.with_move_begun(|group| self.0.links.borrow().serving_term(group).is_some())
    }

    /// Seats that arrive serve at once, even if others are stuck.
    async fn carry_seats(&self, seating: &Seating) -> Result<(), Cause> {
        let version = seating.version;
        let carry = async |((donor, recipient), seats): ((GroupId, GroupId), Vec<Seat>)| {
            let task = (version, &seats, [donor, recipient].map(|group| self.process().foundings.of(group)));
            // The catalog's group has no entry.
            let (keeper, name) = match recipient {
                GroupId::CATALOG => (donor, "seats_out".to_owned()),
                _ => (recipient, format!("seats_from_{}", donor.0)),
            };
            let (mut next, mut bookmark) = (None, Bookmark::new(self, keeper, &name, &task));
            loop {
                let list = Transfer::YieldSeats { version, seats: seats.clone(), resume: next };
                let Transferred::Claims { rows, resume } = self.transfer(donor, list).await? else {
                    return Err(unexpected_reply());
                };
                let open = if resume.is_none() { seats.clone() } else { Vec::new() };
                self.transfer(recipient, Transfer::TakeSeats { version, rows, open }).await?;
                let Some(resume) = resume else { return Ok(()) };
                next = Some(bookmark.reach(resume).await);
            }
        };
        join_all(seating.in_transit().into_iter().map(carry)).await.into_iter().collect()
    }

    /// Tells a group which seats it has, and which it has not. That is news only if it has been formed again, or its
    /// operator has vouched for a disk from before a move. It does no harm late, since any later move has a higher version.
    async fn restate_seats(&self, group: GroupId, seating: &Seating) -> Result<(), Cause> {
        let (version, open) = (seating.version, seating.at_rest().remove(&group).unwrap_or_default());
        let seats = Seat::all().filter(|&seat| seating.places_of(seat).all(|place| place != group)).collect();
        self.transfer(group, Transfer::TakeSeats { version, rows: Vec::new(), open }).await?;
        self.transfer(group, Transfer::YieldSeats { version, seats, resume: None }).await.map(drop)
    }

    pub(crate) async fn load_seating(&self) -> Result<Arc<Seating>, Cause> {
        let known = self.process().seating.get();
        let found = self.read_catalog(SystemCollection::Seating, rawdoc! { "_id": Seating::ID }).await?;
        let seating = found.first().map(|document| Seating::from_document(trusted(document))).transpose()?;
        let seating = seating.unwrap_or_default();
        if seating.revision < known.revision {
            // The catalog has gone on from an old disk, but the seats have moved all the same.
            self.replace_seating(seating.revision, &known).await?;
        }
        self.find_groups(&seating.data_groups()).await?;
        Ok(self.process().seating.learn(seating, self.now().instant))
    }

    /// Returns the seating that stands, which is another router's if that came first.
    async fn store_seating(&self, mut next: Seating) -> Result<Arc<Seating>, Cause> {
        next.revision += 1;
        let is_stored = self.replace_seating(next.revision - 1, &next).await?;
        if is_stored { Ok(self.process().seating.learn(next, self.now().instant)) } else { self.load_seating().await }
    }

    /// False unless the catalog had that revision.
    async fn replace_seating(&self, revision: u64, next: &Seating) -> Result<bool, Cause> {
        let (collection, document) = (SystemCollection::Seating, next.to_document());
        if revision == 0 {
            return self.insert_in_catalog(collection, document).await;
        }
        self.replace_in_catalog(collection, rawdoc! { "_id": Seating::ID, "revision": revision as i64 }, document).await
    }
}
