//! Why a commit ended in an abort. The router chooses its next step by the variant; the words are only for people.

use std::fmt;

use waybill_catalog::GroupEntry;
use waybill_protocol::{AbortReason, GroupId};

use super::fences::FENCED;
use crate::error::{Cause, RECEIPT_MAY_BE_LOST};

pub(super) const SPLIT: &str = "some of its commands were sent to another router";

#[derive(Clone)]
pub(crate) enum Abort {
    Refused {
        by: GroupId,
        reason: AbortReason,
    },
    /// It was not prepared, since this group would have refused.
    PrimaryLost(GroupId),
    GroupLost,
    EpochEnded,
    Fenced,
    /// Its claim replicas have granted a later number.
    Superseded,
    /// They have granted this one to another attempt.
    Split,
    ReceiptMayBeLost,
    /// Only while `Rule::AbortOnlyOnRefusal` is switched off.
    VoteLate,
    /// A step before the prepares failed.
    Failed(Cause),
}

impl From<Cause> for Abort {
    fn from(cause: Cause) -> Self {
        Self::Failed(cause)
    }
}

impl fmt::Display for Abort {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Refused { by, reason } => {
                write!(formatter, "group {} refused it: {reason}", GroupEntry::name_of(*by))
            }
            Self::PrimaryLost(group) => {
                write!(formatter, "group {} lost the primary that held its writes", GroupEntry::name_of(*group))
            }
            Self::GroupLost => formatter.write_str("one of its groups has been lost"),
            Self::EpochEnded => formatter.write_str("the loss of a group was accepted while it was open"),
            Self::Fenced => formatter.write_str(FENCED),
            Self::ReceiptMayBeLost => formatter.write_str(RECEIPT_MAY_BE_LOST),
            Self::Superseded => formatter.write_str("its session started another"),
            Self::Split => formatter.write_str(SPLIT),
            Self::VoteLate => formatter.write_str("a vote was late"),
            Self::Failed(cause) => formatter.write_str(&cause.message),
        }
    }
}
