//! How much one command's outcomes hold until its reply is made.
//!
//! A group bounds the results of each request, but a command may send every one of its statements by itself.

use waybill_document::Code;

use super::op::Applied;
use crate::error::Cause;
use crate::operation::Operation;

/// Later errors keep only their codes. A full batch of ordinary ones is about this large.
const ERROR_BYTES_MAX: usize = 16 << 20;
/// More than a message can carry, so only `_id`s that a command computes can come to this.
const UPSERTED_BYTES_MAX: usize = 64 << 20;
/// What is set aside for each upsert's `_id` before it is sent. It is the limit on an `_id`'s key.
const ID_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Default)]
pub(crate) struct ResultBudget {
    error_bytes: usize,
    upserted_bytes: usize,
    room_in_reply: Option<usize>,
}

impl Operation {
    /// For a command whose one reply lists every upserted `_id`. An upsert that might not fit fails, and does not run.
    pub fn limit_upserted_ids(&mut self, bytes: usize) {
        self.result_budget.room_in_reply = Some(bytes);
    }
}

impl ResultBudget {
    /// Whether this many more upserts may be sent.
    pub(super) fn check_room(&self, upserts: usize) -> Result<(), Cause> {
        if self.room_in_reply.is_some_and(|room| self.upserted_bytes + upserts * ID_BYTES > room) {
            let message = "the _ids that this batch has upserted already fill a reply; send fewer at once";
            return Err(Cause::new(Code::BSONObjectTooLarge, message));
        }
        Ok(())
    }

    /// Counts a write's result, and gives as much of it as may be kept. An outer error is the whole command's.
    pub(super) fn admit(&mut self, result: Result<Applied, Cause>) -> Result<Result<Applied, Cause>, Cause> {
        match &result {
            Err(cause) if self.error_bytes >= ERROR_BYTES_MAX => return Ok(Err(Cause::new(cause.code, ""))),
            Err(cause) => self.error_bytes += cause.message.len() + cause.details.as_ref().map_or(0, |it| it.len()),
            Ok(applied) => self.upserted_bytes += applied.upserted_id.as_ref().map_or(0, |id| id.len()),
        }
        if self.upserted_bytes > UPSERTED_BYTES_MAX {
            let message = format!(
                "this batch was stopped part of the way, because the _ids that it has upserted take over {} MiB",
                UPSERTED_BYTES_MAX >> 20
            );
            return Err(Cause::new(Code::BSONObjectTooLarge, message));
        }
        Ok(result)
    }
}
