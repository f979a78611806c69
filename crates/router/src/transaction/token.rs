//! The recovery token, which a driver brings to another router with a commit or an abort.

use bson::spec::BinarySubtype;
use bson::{RawBinaryRef, RawDocument, RawDocumentBuf, cstr};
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
        decode(document.get_binary("waybill").ok()?.bytes).ok()
    }
}
