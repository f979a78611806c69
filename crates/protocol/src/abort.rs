//! Why a group aborts a transaction. Code decides by the variant; the words are only for people.

use std::fmt;

use bson::{Binary, RawDocument, Uuid, rawdoc};
use serde::{Deserialize, Serialize};
use waybill_document::Error;

use crate::SessionId;

/// Why a group has ended an open transaction, or refuses to vote for it. It is sent, but never stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AbortReason {
    NumberUsed,
    /// A retryable write has committed under the number, as `Vote::Written` says.
    Written,
    Fenced,
    FencedBeforeJoining,
    AttemptOfAnother,
    Superseded,
    SessionBusy,
    RepeatedWrite,
    AbortedByClient,
    Released,
    RefusedElsewhere,
    RouterSilent,
    OpenTooLong,
    LostWithPrimary,
    LossAccepted,
    GroupClosed,
    StatementRunning,
    StatementOutOfTurn,
    StatementFailed,
    StatementConflicted,
    DeferredTooLate,
    /// A router acts on this: the transaction would be refused again, for as long as it shared.
    PinRefused,
    PinMoved,
    BehindOverdue,
    LockTimeout,
    WoundedByWrite,
    WoundedStranded,
    WoundedWaiting,
    Deadlock,
    /// A router acts on this, since trying again would not help.
    NoSpace,
    TooMuchPrepared,
    CrowdedOut,
    CollectionReplaced,
    CollectionAltered,
    CollectionChangedMidWrite,
    DependencyReplaced,
    ReceiptStale,
    RangePaused,
    RangeMoved,
    ModeChanged,
}

impl fmt::Display for AbortReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::NumberUsed => "its number had already been used",
            Self::Written => "a retryable write has used its number",
            Self::Fenced => "its status was asked for, it was settled without its router, or its session has moved on",
            Self::FencedBeforeJoining => "its status was asked for, or its session has moved on",
            Self::AttemptOfAnother => "its attempt belongs to another transaction",
            Self::Superseded => "its session started a later transaction",
            Self::SessionBusy => "its session has the same or a later transaction open elsewhere",
            Self::RepeatedWrite => "another copy of the same retryable write came first",
            Self::AbortedByClient => "its client aborted it",
            Self::Released => "its router ended it",
            Self::RefusedElsewhere => "another group refused it",
            Self::RouterSilent => "a group lost touch with its router",
            Self::OpenTooLong => "it stayed open longer than the limit",
            Self::LostWithPrimary => "a group that it wrote to has changed primary",
            Self::LossAccepted => "the loss of another group was accepted",
            Self::GroupClosed => "the group is being removed",
            Self::StatementRunning => "a statement was still running",
            Self::StatementOutOfTurn => "a statement arrived out of turn",
            Self::StatementFailed => "one of its statements failed",
            Self::StatementConflicted => "one of its statements met a conflict",
            Self::DeferredTooLate => {
                "a document that it had updated, or its collection, changed before the update arrived"
            }
            Self::PinRefused => {
                "it shared a counter with other transactions, and a document that it read has changed or is locked"
            }
            Self::PinMoved => "it shared a counter with other transactions, and a range that it read has moved",
            Self::BehindOverdue => "it incremented a document behind a transaction whose outcome is overdue",
            Self::LockTimeout => "it waited too long for a document that another transaction holds",
            Self::WoundedByWrite => "it held a document that an earlier write had long been trying to get",
            Self::WoundedStranded => "it held a lock while it waited for a group that was not answering",
            Self::WoundedWaiting => "it held a lock that was wanted while it waited a long time for another",
            Self::Deadlock => "it may have been in a deadlock with an older transaction",
            Self::NoSpace => {
                "its disks are nearly full, and what is left of `disk_reserve_mib` would not hold these writes"
            }
            Self::TooMuchPrepared => "it holds as many prepared writes as a new primary could take over in time",
            Self::CrowdedOut => {
                "the open transactions of one of its groups held more memory than a primary allows them"
            }
            Self::CollectionReplaced => "a collection that it wrote to was dropped, renamed or redefined",
            Self::CollectionAltered => "a collection that it wrote to was dropped, renamed, modified or indexed",
            Self::CollectionChangedMidWrite => "a collection changed part-way through one of its writes",
            Self::DependencyReplaced => "a collection that it relies on was dropped, renamed or sharded",
            Self::ReceiptStale => "its collection has changed",
            Self::RangePaused => "a range of its collection is being handed over",
            Self::RangeMoved => "a range that it wrote to was moved to another group",
            Self::ModeChanged => {
                "the cluster has become a standby, has been promoted, or has handed over to its standby"
            }
        })
    }
}

/// Adds to a write conflict the session whose transaction held the lock. It is for the router, and not for its client.
pub fn with_holder(conflict: Error, holder: SessionId) -> Error {
    conflict.with_details(rawdoc! { "holder": Binary::from_uuid(Uuid::from_bytes(holder.0)) })
}

/// Undoes `with_holder`.
pub fn take_holder(conflict: &mut Error) -> Option<SessionId> {
    let holder = RawDocument::from_bytes(conflict.details.as_deref()?).ok()?.get_binary("holder").ok()?;
    let holder = holder.bytes.try_into().ok().map(SessionId);
    conflict.details = None;
    holder
}
