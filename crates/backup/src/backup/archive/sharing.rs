//! Sharing each segment's feeds among machines, which meet only in the archive's store.
//!
//! The first machine *leads*. It stores a *plan*, which deals the feeds into one *share* for each machine. Whoever first claims a
//! share copies it, and lists its chunks. The lead claims any that nobody has, and in the end copies any that is claimed and late.
//!
//! Invariant: a segment lists exactly one copy of each share of one plan. Any two copies of a share have the same events, so a claim
//! only saves work: a machine that dies, hangs or runs twice costs time and leaves chunks that nothing lists.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use bson::Uuid;
use serde::{Deserialize, Serialize};

use super::Archive;
use super::events::Copied;
use super::feeds::{FeedCopier, Span};

/// Once the lead has copied its own share, other machines get this long, and time to copy as much again at this pace. How long
/// the lead took is no guide, since it may have been waiting for a router that hung.
const HELPERS_GRACE: Duration = Duration::from_secs(2);
const HELPERS_BYTES_PER_S: f64 = 200e6;
const SHARES_LOOK_PERIOD: Duration = Duration::from_millis(50);
/// A store may charge for each request.
const PLANS_LOOK_PERIOD: Duration = Duration::from_millis(200);
/// A helper that has seen no segment come for this long lists them, since numbers are skipped when a store loses some.
const SILENCE_MAX: Duration = Duration::from_secs(60);
const FAILURE_PAUSE: Duration = Duration::from_secs(1);

/// Each try at a segment has its own, since each picks another time.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Plan {
    /// It names the claims and the shares, so that none is taken for another plan's.
    pub(super) id: String,
    pub(super) span: Span,
    /// The feeds of each machine.
    shares: Vec<Vec<String>>,
}

/// Where a plan is stored. The tries at one segment are numbered from 0, with none left out.
#[derive(Clone, Copy, Default)]
pub(super) struct Slot {
    pub(super) number: u64,
    pub(super) attempt: u64,
}

pub(super) struct Lead {
    copier: FeedCopier,
    machines: usize,
    /// No earlier one is free.
    next_slot: Slot,
}

pub(super) struct Helper<'a> {
    archive: &'a Archive,
    copier: FeedCopier,
    place: usize,
    /// The plan that it is waiting for, and since when it has waited for that segment.
    awaited: Option<(Slot, Instant)>,
    has_helped: bool,
}

impl Lead {
    pub(super) fn new(copier: FeedCopier, machines: usize) -> Self {
        Self { copier, machines, next_slot: Slot::default() }
    }

    pub(super) fn copy(&mut self, archive: &Archive, span: Span, feeds: Vec<String>) -> Result<Copied> {
        let machines = self.machines.min(feeds.len());
        if machines <= 1 {
            return self.copier.copy(archive, &span, &feeds);
        }
        let shares = (0..machines).map(|place| feeds.iter().skip(place).step_by(machines).cloned().collect()).collect();
        let plan = Plan { id: Uuid::new().to_string(), span, shares };
        self.publish(archive, &plan)?;

        let mut copies = vec![self.copier.copy(archive, &plan.span, &plan.shares[0])?];
        let bytes: u64 = copies[0].chunks.iter().map(|chunk| chunk.bytes).sum();
        let until = Instant::now() + HELPERS_GRACE + Duration::from_secs_f64(bytes as f64 / HELPERS_BYTES_PER_S);
        let mut awaited = Vec::new();
        for place in 1..machines {
            match archive.claim_share(&plan, place)? {
                true => copies.push(self.copier.copy(archive, &plan.span, &plan.shares[place])?),
                false => awaited.push(place),
            }
        }
        let mut late = Vec::new();
        for place in awaited {
            match await_share(archive, &plan, place, until)? {
                Some(copied) => copies.push(copied),
                None => {
                    eprintln!(
                        "warning: part {} is late with its share of the changes, so this one copies it",
                        place + 1
                    );
                    late.extend_from_slice(&plan.shares[place]);
                }
            }
        }
        copies.push(self.copier.copy(archive, &plan.span, &late)?);
        Ok(Copied::join(copies))
    }

    fn publish(&mut self, archive: &Archive, plan: &Plan) -> Result<()> {
        if self.next_slot.number != plan.span.number {
            self.next_slot = Slot { number: plan.span.number, attempt: 0 };
        }
        loop {
            let is_stored = archive.add_plan(self.next_slot, plan)?;
            self.next_slot.attempt += 1;
            if is_stored {
                return Ok(());
            }
        }
    }
}

fn await_share(archive: &Archive, plan: &Plan, place: usize, until: Instant) -> Result<Option<Copied>> {
    loop {
        match archive.find_share(plan, place)? {
            None if Instant::now() < until => sleep(SHARES_LOOK_PERIOD),
            share => return Ok(share),
        }
    }
}

impl<'a> Helper<'a> {
    /// `place` counts from 0, which is the lead's.
    pub(super) fn new(archive: &'a Archive, copier: FeedCopier, place: usize) -> Self {
        assert!(place > 0, "the lead's share is never claimed");
        Self { archive, copier, place, awaited: None, has_helped: false }
    }

    pub(super) fn run(mut self) -> ! {
        loop {
            if let Err(error) = self.step() {
                eprintln!("warning: cannot help with the changes: {error:#}");
                sleep(FAILURE_PAUSE);
            }
        }
    }

    fn step(&mut self) -> Result<()> {
        let first_of = |number| (Slot { number, attempt: 0 }, Instant::now());
        let (slot, since) = match self.awaited.filter(|(_, since)| since.elapsed() < SILENCE_MAX) {
            Some(awaited) => awaited,
            None => *self.awaited.insert(first_of(self.archive.last_number()?.map_or(0, |last| last + 1))),
        };
        if self.archive.has_segment(slot.number)? {
            self.awaited = Some(first_of(slot.number + 1));
        } else if let Some(plan) = self.archive.find_plan(slot)? {
            // It has one try at each, since the lead copies whatever is left.
            self.awaited = Some((Slot { attempt: slot.attempt + 1, ..slot }, since));
            let is_superseded = self.archive.find_plan(Slot { attempt: slot.attempt + 1, ..slot })?.is_some();
            if !is_superseded {
                self.help(&plan)?;
            }
        } else {
            sleep(PLANS_LOOK_PERIOD);
        }
        Ok(())
    }

    fn help(&mut self, plan: &Plan) -> Result<()> {
        if let Some(feeds) = plan.shares.get(self.place)
            && self.archive.claim_share(plan, self.place)?
        {
            self.archive.add_share(plan, self.place, &self.copier.copy(self.archive, &plan.span, feeds)?)?;
            if !std::mem::replace(&mut self.has_helped, true) {
                eprintln!("Sharing the changes: this machine has copied those of {}", feeds.join(", "));
            }
        }
        Ok(())
    }
}
