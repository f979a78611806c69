//! The recovery token, which a driver brings to another router with a commit or an abort.

use bson::spec::BinarySubtype;
use bson::{RawBinaryRef, RawDocument, RawDocumentBuf, cstr};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use waybill_catalog::Groups;
use waybill_protocol::{Attempt, TransactionId, decode, encode};

use super::Coordinator;

/// Tells another router where to look for a transaction's outcome.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryToken {
    pub(crate) id: TransactionId,
    pub(crate) attempt: Attempt,
    /// Some of the groups that must vote, so that a refusal from any of them is final. There may be more, even when
    /// this is empty: the reply that carried a later token may have been lost or overtaken.
    pub(crate) groups: Groups,
    /// A token that named other groups would have one that never voted declare a committed transaction aborted.
    pub(crate) signature: [u8; 16],
}

impl RecoveryToken {
    pub fn to_document(&self) -> RawDocumentBuf {
        let mut document = RawDocumentBuf::new();
        document.append(cstr!("waybill"), RawBinaryRef { subtype: BinarySubtype::Generic, bytes: &encode(self) });
        document
    }

    /// A token that cannot be read counts as none. So does a forged one, when it comes to be used.
    pub fn from_document(document: &RawDocument) -> Option<Self> {
        decode(document.get_binary("waybill").ok()?.bytes).ok()
    }

    pub(crate) fn signed(self, worker: &Coordinator) -> Self {
        Self { signature: self.due_signature(worker).unwrap_or_default(), ..self }
    }

    /// Whether a router gave it for a statement of `id`.
    pub(crate) fn proves(&self, worker: &Coordinator, id: TransactionId) -> bool {
        self.id == id && self.due_signature(worker).is_some_and(|due| waybill_scram::is_same(&due, &self.signature))
    }

    fn due_signature(&self, worker: &Coordinator) -> Option<[u8; 16]> {
        let mut message = SmallVec::<[u8; 64]>::from_slice(&self.id.session.0);
        let numbers = [self.id.number, self.attempt.router.0, self.attempt.serial];
        message.extend_from_slice(numbers.map(u64::to_le_bytes).as_flattened());
        self.groups.iter().for_each(|group| message.extend_from_slice(&group.0.to_le_bytes()));
        Some(worker.key()?.tokens.sign(&message))
    }
}
