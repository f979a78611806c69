//! How much the receipts of one write may hold.
//!
//! Invariant: beyond a few bytes for each statement, one write leaves a group with at most about 2 MiB of errors and
//! 32 MiB of documents. A result is cut down before it is stored *or* sent, so a retry is told what the first copy was.

use waybill_document::{Code, DOCUMENT_BYTES_MAX, Error};
use waybill_protocol::StatementResult;

use crate::env::budget::{KEYS_PER_ROW, rows_in};

/// A router's reply has room for no more than this either. Later errors keep only their codes.
const ERROR_BYTES_MAX: usize = 1 << 20;
/// What is kept of the message of an error that is too large by itself.
const MESSAGE_BYTES_KEPT: usize = 4 << 10;

/// Each with its statement's number.
pub(crate) type Receipts = Vec<(u32, StatementResult)>;

/// The bytes of a write's receipts.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReceiptBytes {
    fixed: usize,
    errors: usize,
    /// Upserted `_id`s, and the document that `findAndModify` returns.
    documents: usize,
}

impl ReceiptBytes {
    pub(crate) fn of(result: &StatementResult) -> Self {
        Self::default().and([result])
    }

    /// In rows.
    pub(super) fn cost_of_reading(receipts: &Receipts) -> usize {
        receipts.len() / KEYS_PER_ROW + rows_in(Self::default().and(results(receipts)).total())
    }

    pub(crate) fn and<'a>(mut self, results: impl IntoIterator<Item = &'a StatementResult>) -> Self {
        for result in results {
            self.fixed += size_of::<(u32, StatementResult)>();
            match result {
                StatementResult::Bound(_, result) => self = self.and([&**result]),
                StatementResult::Done { upserted_id, image, .. } => {
                    self.documents += upserted_id.iter().chain(image).map(|document| document.len()).sum::<usize>();
                }
                StatementResult::Failed(error) | StatementResult::Refused(error) => self.errors += error_bytes(error),
                StatementResult::Missed | StatementResult::TentativeMiss => {}
                // These leave no receipt.
                StatementResult::SearchTooLong
                | StatementResult::Departed { .. }
                | StatementResult::Locked(_)
                | StatementResult::Next => {}
            }
        }
        self
    }

    pub(crate) fn total(self) -> usize {
        self.fixed + self.errors + self.documents
    }

    pub(crate) fn has_room_for_errors(self) -> bool {
        self.errors < ERROR_BYTES_MAX
    }

    /// Counts the write's next result, and returns as much of it as there is room for. If that is a failure, the
    /// statement must not take effect.
    pub(crate) fn admit(&mut self, result: StatementResult) -> StatementResult {
        let result = match result {
            StatementResult::Failed(error) => StatementResult::Failed(self.abridge(error)),
            _ if self.documents >= DOCUMENT_BYTES_MAX && Self::of(&result).documents > 0 => {
                let message = "the _ids that this batch has upserted already fill a reply; send fewer at once";
                StatementResult::Failed(self.abridge(Error::new(Code::BSONObjectTooLarge, message)))
            }
            result => result,
        };
        *self = self.and([&result]);
        result
    }

    fn abridge(self, error: Error) -> Error {
        if !self.has_room_for_errors() {
            Error::new(error.code, "")
        } else if error_bytes(&error) > ERROR_BYTES_MAX {
            Error::new(error.code, &error.message[..error.message.floor_char_boundary(MESSAGE_BYTES_KEPT)])
        } else {
            error
        }
    }
}

/// They must be in order.
pub(super) fn first_from(receipts: &Receipts, statement: u32) -> Option<&(u32, StatementResult)> {
    receipts.get(receipts.partition_point(|(numbered, _)| *numbered < statement))
}

pub(super) fn any_applied(receipts: &Receipts) -> bool {
    results(receipts).any(|result| !result.is_error() && *result.unbound() != StatementResult::TentativeMiss)
}

pub(super) fn results(receipts: &Receipts) -> impl Iterator<Item = &StatementResult> {
    receipts.iter().map(|(_, result)| result)
}

fn error_bytes(error: &Error) -> usize {
    error.message.len() + error.details.as_ref().map_or(0, |details| details.len())
}
