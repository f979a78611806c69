//! The recovery token, which a driver brings to another router with a commit or an abort.

use bson::spec::BinarySubtype;
use bson::{RawBinaryRef, RawDocument, RawDocumentBuf, cstr};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use waybill_catalog::Groups;
use waybill_protocol::{Attempt, TransactionId, decode, encode};

/// Tells another router where to look for a transaction's outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryToken {
    pub(super) id: TransactionId,
    pub(super) attempt: Attempt,
    /// Some of the groups that must vote, so that a refusal from any of them is final. There may be more, even when
    /// this is empty: the reply that carried a later token may have been lost or overtaken.
    pub(super) groups: Groups,
}

impl RecoveryToken {
    pub fn to_document(&self) -> RawDocumentBuf {
        let mut document = RawDocumentBuf::new();
        document.append(cstr!("waybill"), RawBinaryRef { subtype: BinarySubtype::Generic, bytes: &encode(self) });
        document
    }

    /// A token that is not ours counts as none.
    pub fn from_document(document: &RawDocument) -> Option<Self> {
        let token: Self = decode(document.get_binary("waybill").ok()?.bytes).ok()?;
        // Each group named is sent a request, so a forged token must not name one a million times.
        let mut named = FxHashSet::default();
        token.groups.iter().all(|group| named.insert(*group)).then_some(token)
    }
}

#[test]
fn a_token_that_repeats_a_group_is_not_ours() {
    use waybill_protocol::{GroupId, RouterId, SessionId};
    let id = TransactionId { session: SessionId([1; 16]), number: 1 };
    let is_ours = |groups: [u32; 2]| {
        let groups = groups.into_iter().map(GroupId).collect();
        let token = RecoveryToken { id, attempt: Attempt { router: RouterId(1), serial: 1 }, groups };
        RecoveryToken::from_document(&token.to_document()) == Some(token)
    };
    assert!(is_ours([1, 0]) && !is_ours([1, 1]));
}
