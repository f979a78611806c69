//! What tells a retry from another write that its driver has sent under the same number.
//!
//! Invariant: a digest covers nothing that a retry may change. It detects accidents, and not forgery: a client can mislead only itself.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Attempt, RouterId};

/// Of one statement of a retryable write and its namespace, as its client sent them. It is stored, so the way to make it is a format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatementDigest(pub [u8; 8]);

/// Of a whole retryable write. It claims its number as an `Attempt` with these bits, which is what a claim replica stores.
///
/// A retry may be cut short at another statement, since a driver fills each message. So if two differ in length, only their first
/// statements are compared. The receipts tell the rest apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteDigest(u64);

impl WriteDigest {
    /// No router's serial reaches it.
    const MARK: u64 = 1 << 63;
    const EXCLUSIVE: u64 = 1 << 62;
    const LENGTH: u64 = 0x3FF << 52;
    const FIRST: u64 = 0xF_FFFF << 32;
    const WHOLE: u64 = 0xFFFF_FFFF;

    /// For a write that gives none, as under format 32. It may be a copy of any.
    pub const UNKNOWN: Self = Self(u64::MAX);

    pub fn of(statements: &[StatementDigest]) -> Self {
        let Some(first) = statements.first() else { return Self::UNKNOWN };
        let whole = statements.iter().fold(0, |seed, statement| xxh3_64_with_seed(&statement.0, seed));
        let length = (statements.len() as u64) << Self::LENGTH.trailing_zeros();
        Self(Self::MARK | length & Self::LENGTH | u64::from_le_bytes(first.0) & Self::FIRST | whole & Self::WHOLE)
    }

    /// For a write whose copies may differ so as never to meet each other's receipts. A claim replica grants it the number only if
    /// it is sure that no other statements have had it.
    pub fn exclusive(self) -> Self {
        Self(self.0 | Self::EXCLUSIVE)
    }

    pub(crate) fn is_exclusive(self) -> bool {
        self != Self::UNKNOWN && self.0 & Self::EXCLUSIVE != 0
    }

    pub(crate) fn may_be_copy_of(self, earlier: Self) -> bool {
        let agree = |bits: u64| (self.0 ^ earlier.0) & bits == 0;
        let may_be_cut = !agree(Self::LENGTH) && !self.is_exclusive();
        [self, earlier].contains(&Self::UNKNOWN) || agree(Self::FIRST) && (may_be_cut || agree(Self::WHOLE))
    }

    pub(crate) const fn attempt(self) -> Attempt {
        Attempt { router: RouterId(0), serial: self.0 }
    }

    /// `None` for a transaction's.
    pub(crate) fn in_attempt(attempt: Attempt) -> Option<Self> {
        (attempt.router == RouterId(0) && attempt.serial & Self::MARK != 0).then_some(Self(attempt.serial))
    }
}

#[test]
fn a_claim_replica_grants_a_number_to_copies_of_one_write() {
    use crate::ClaimResult::{Granted, OtherWrite, Passed};
    use crate::{Claim, SessionId, TransactionId};

    let digest = |text: &str| WriteDigest::of(&Vec::from_iter(text.bytes().map(|byte| StatementDigest([byte; 8]))));
    let last_result = |claims: &[(u64, WriteDigest)]| {
        let claim = |(number, digest)| Claim::for_write(TransactionId { session: SessionId([1; 16]), number }, digest);
        let step = |last: Option<(_, _)>, &next| Some(claim(next).rule(last.map(|(_, row)| row)));
        claims.iter().fold(None, step).unwrap().0
    };
    for (again, result) in [("ab", Granted), ("a", Granted), ("abc", Granted), ("", Granted)] {
        assert_eq!(last_result(&[(1, digest("ab")), (1, digest(again))]), result, "{again}");
    }
    for other in [digest("ac"), digest("ba"), digest("b"), digest("a").exclusive()] {
        assert_eq!(last_result(&[(1, digest("ab")), (1, other)]), OtherWrite, "{other:?}");
    }
    assert_eq!(last_result(&[(1, digest("ab")), (1, digest("ab").exclusive())]), Granted);
    assert_eq!(last_result(&[(1, digest("a")), (1, digest("b")), (1, digest("a"))]), Granted);
    assert_eq!(last_result(&[(1, digest("")), (1, digest("a")), (1, digest("")), (1, digest("b"))]), OtherWrite);
    assert_eq!(last_result(&[(2, digest("a")), (1, digest("b"))]), Granted);
    assert_eq!(last_result(&[(2, digest("a")), (1, digest("b").exclusive())]), Passed);
}
