//! Choosing the claim replicas that a retryable write asks at first. Its claim rides on other traffic to the rest.
//!
//! Invariant: the three that it counts on are in three groups. So whatever becomes of the riders, the number outlives the loss of any two.

use std::time::Duration;

use smallvec::SmallVec;
use waybill_catalog::{ClaimPlacement, Groups};
use waybill_protocol::{Bucket, CLAIM_REPLICAS_PER_BUCKET, GroupId};

use super::Coordinator;
use super::quorum::MAJORITY;

/// Timers are no finer than a millisecond. The longest is a small part of the time for which a write waits for all five.
const PATIENCE: std::ops::RangeInclusive<Duration> = Duration::from_millis(2)..=Duration::from_millis(50);

pub(super) struct Shortlist {
    /// The three quickest, and any whose link is quiet or whose speed is not known.
    pub(super) asked: Groups,
    pub(super) riding: Groups,
    /// After this long, the rest are asked too.
    pub(super) patience: Duration,
}

impl Shortlist {
    /// `None` if all five should be asked.
    pub(super) fn new(worker: &Coordinator, claim_placement: &ClaimPlacement, bucket: Bucket) -> Option<Self> {
        let (mut asked, mut timed) = (Groups::new(), SmallVec::<[_; CLAIM_REPLICAS_PER_BUCKET]>::new());
        for group in separate_homes(claim_placement, bucket)? {
            match worker.takes_riders(group).then(|| worker.claim_time(group)).flatten() {
                Some(time) => timed.push((worker.is_silent(group), time, group)),
                None => asked.push(group),
            }
        }
        timed.sort_by_key(|&(is_silent, time, _)| (is_silent, time.mean));
        let (quickest, rest) = timed.split_at_checked(MAJORITY)?;
        if rest.is_empty() || quickest.iter().any(|&(is_silent, ..)| is_silent) {
            return None;
        }
        asked.extend(quickest.iter().map(|&(.., group)| group));
        let patience = quickest.iter().map(|(_, time, _)| time.patience()).max()?;
        let riding = rest.iter().map(|&(.., group)| group).collect();
        Some(Self { asked, riding, patience: patience.clamp(*PATIENCE.start(), *PATIENCE.end()) })
    }
}

/// `None` if any claim replica is moving, or shares its group with another.
fn separate_homes(claim_placement: &ClaimPlacement, bucket: Bucket) -> Option<[GroupId; CLAIM_REPLICAS_PER_BUCKET]> {
    let homes = claim_placement.homes_of(bucket)?;
    (1..homes.len()).all(|place| !homes[..place].contains(&homes[place])).then_some(homes)
}
