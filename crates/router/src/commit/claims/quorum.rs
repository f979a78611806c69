//! Counting the results of one claim. It sends nothing and waits for nothing: `round` does that.
//!
//! Invariant: each of a bucket's five claim replicas counts once, by its first result, wherever and however often it answers.

use waybill_catalog::Groups;
use waybill_protocol::{Bucket, CLAIM_REPLICAS_PER_BUCKET, ClaimReplica, ClaimResult, SessionId};

pub(in crate::commit) const MAJORITY: usize = CLAIM_REPLICAS_PER_BUCKET / 2 + 1;
// Any two claims must meet in some claim replica.
const _: () = assert!(2 * MAJORITY > CLAIM_REPLICAS_PER_BUCKET);

/// In the order of the bucket. A group gives results only for the claim replicas that it holds.
pub(super) type ClaimResults = [Option<ClaimResult>; CLAIM_REPLICAS_PER_BUCKET];

pub(super) struct ClaimQuorum {
    bucket: Bucket,
    results: ClaimResults,
}

impl ClaimQuorum {
    pub(super) fn new(session: SessionId) -> Self {
        Self { bucket: ClaimReplica::bucket_of(session), results: [None; CLAIM_REPLICAS_PER_BUCKET] }
    }

    pub(super) fn bucket(&self) -> Bucket {
        self.bucket
    }

    pub(super) fn record(&mut self, answer: ClaimResults) {
        self.results.iter_mut().zip(answer).for_each(|(known, result)| *known = known.or(result));
    }

    /// The gravest result, once a majority has ruled. So it is `Granted` only if three have granted the claim.
    ///
    /// `OtherWrite` takes a majority of its own. A write that was refused may have taken the two that had not heard of the first.
    pub(super) fn verdict(&self) -> Option<ClaimResult> {
        let among = |are_for_another: bool| {
            let results =
                self.results.into_iter().flatten().filter(|&it| (it == ClaimResult::OtherWrite) == are_for_another);
            (results.clone().count() >= MAJORITY).then(|| results.max()).flatten()
        };
        among(false).or_else(|| among(true))
    }

    /// However few have ruled.
    pub(super) fn gravest(&self) -> Option<ClaimResult> {
        self.results.into_iter().flatten().max()
    }

    pub(super) fn has_result(&self, result: ClaimResult) -> bool {
        self.results.contains(&Some(result))
    }

    /// Those that the claim replicas have shown of other attempts.
    pub(super) fn anchors(&self) -> Groups {
        let mut anchors = Groups::new();
        for result in self.results {
            match result {
                Some(ClaimResult::Anchored(anchor)) if !anchors.contains(&anchor) => anchors.push(anchor),
                _ => {}
            }
        }
        anchors
    }

    /// Whether there would be a verdict if all that have not ruled did so, but for those that `is_lacking` picks.
    pub(super) fn could_decide_without(&self, is_lacking: impl Fn(ClaimReplica) -> bool) -> bool {
        CLAIM_REPLICAS_PER_BUCKET - self.unruled().filter(|&it| is_lacking(it)).count() >= MAJORITY
    }

    pub(super) fn unruled(&self) -> impl Iterator<Item = ClaimReplica> {
        self.bucket.into_iter().zip(self.results).filter_map(|(replica, result)| result.is_none().then_some(replica))
    }
}

#[test]
fn a_verdict_takes_three_different_claim_replicas_and_is_the_gravest_of_their_first_results() {
    use ClaimResult::{Committing, Granted, OtherWrite, Refused};
    let verdict_after = |answers: &[(usize, ClaimResult)]| {
        let mut quorum = ClaimQuorum::new(SessionId([1; 16]));
        for &(place, result) in answers {
            quorum.record(std::array::from_fn(|it| (it == place).then_some(result)));
        }
        quorum.verdict()
    };
    assert_eq!(verdict_after(&[(0, Granted), (4, Granted), (0, Granted)]), None);
    assert_eq!(verdict_after(&[(0, Granted), (4, Granted), (2, Granted)]), Some(Granted));
    assert_eq!(verdict_after(&[(0, Granted), (4, Refused), (2, Granted), (1, Granted)]), Some(Refused));
    assert_eq!(verdict_after(&[(0, Refused), (0, Granted), (1, Granted), (2, Granted)]), Some(Refused));
    assert_eq!(verdict_after(&[(0, Committing), (1, Refused)]), None);
    let split = [(0, OtherWrite), (1, Granted), (2, OtherWrite), (3, Granted)];
    assert_eq!(verdict_after(&split), None);
    for last in [Granted, OtherWrite] {
        assert_eq!(verdict_after(&[&split[..], &[(4, last)]].concat()), Some(last));
    }
}
