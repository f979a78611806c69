//! A server's errors, and which of them may pass.

use anyhow::Result;
use bson::RawDocument;
use waybill_document::Code;

use super::documents;

/// The server's answer to a command or to one document.
#[derive(Debug, thiserror::Error)]
#[error("{message} (error {code})")]
pub(crate) struct Refusal {
    pub(crate) code: i32,
    message: String,
    /// It aborted a transaction, which may be run again.
    pub(super) is_transient: bool,
}

impl Refusal {
    pub(crate) fn is_of_a_taken_id(&self) -> bool {
        self.index_of_taken_key() == Some("_id_")
    }

    pub(crate) fn index_of_taken_key(&self) -> Option<&str> {
        let (_, index) = self.message.split(" dup key").next()?.rsplit_once(" index: ")?;
        (self.code == Code::DuplicateKey.0).then_some(index)
    }

    pub(super) fn of_documents(reply: &RawDocument) -> Result<Vec<(usize, Self)>> {
        let refusal = |error| Ok((RawDocument::get_i32(error, "index")? as usize, Self::read(error)));
        documents(reply, "writeErrors").unwrap_or_default().into_iter().map(refusal).collect()
    }

    pub(super) fn read(failure: &RawDocument) -> Self {
        let mut labels = failure.get_array("errorLabels").into_iter().flatten().flatten();
        Self {
            code: failure.get_i32("code").unwrap_or(0),
            message: failure.get_str("errmsg").unwrap_or("").into(),
            is_transient: labels.any(|label| label.as_str() == Some("TransientTransactionError")),
        }
    }
}

/// Absent unless the server answered.
pub(crate) fn code_of(error: &anyhow::Error) -> Option<i32> {
    error.downcast_ref::<Refusal>().map(|refusal| refusal.code)
}

pub(crate) fn may_pass(code: Option<i32>) -> bool {
    code.is_none_or(|code| waybill_client::is_passing(code) || code == Code::PermitRevoked.0)
}
