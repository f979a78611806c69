//! Requests that nobody waits for. Each leaves its router with other traffic, and so costs no packet of its own.

use serde::{Deserialize, Serialize};

use crate::{Claim, Request, TransactionId, request};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Rider {
    /// Its reply rides too. If that does not come, the request is sent again as an ordinary one.
    Decide(request::Decide),
    /// The claim of a retryable write that three other claim replicas have ruled on. It is sent once, and gets no reply.
    Claim(TransactionId),
}

/// How a request is answered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answering {
    AtOnce,
    Riding,
    Never,
}

impl Rider {
    pub fn answering(&self) -> Answering {
        match self {
            Self::Decide(_) => Answering::Riding,
            Self::Claim(_) => Answering::Never,
        }
    }

    pub fn to_request(&self) -> Request {
        match self {
            Self::Decide(decide) => decide.clone().into(),
            Self::Claim(id) => Claim::for_write(*id, crate::WriteDigest::UNKNOWN).into(),
        }
    }
}
