//! Checking the clock before a request is given a date that may be stored.
//!
//! This machine may have been frozen with both of its clocks, and nothing on it would show that. So the request waits,
//! before any of it runs, until a secondary has answered something that was sent after it arrived.

use std::time::Duration;

use waybill_protocol::{ClusterRequest, Instant, PeerClocks, Request};

use crate::base::wait::{Round, Wait};
use crate::log::Log;

/// By then a silent secondary has been forgotten. One that talks and yet does not answer may not hold writes up for ever.
const UNSETTLED_MAX: Duration = Duration::from_secs(2);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Default)]
pub(crate) enum DateCheck {
    #[default]
    NotBegun,
    Confirming {
        round: Round,
        question: u64,
    },
    /// If the secondary that answered has leapt ahead, either clock may be the wrong one, and the third must say which.
    Settling {
        question: u64,
        until: Instant,
    },
    Done,
}

impl DateCheck {
    /// Returns what the request must wait for, if anything.
    pub(crate) fn advance(
        &mut self,
        request: &Request,
        log: &mut Log,
        peer_clocks: PeerClocks,
        now: Instant,
    ) -> Option<Wait> {
        loop {
            *self = match *self {
                Self::NotBegun if needs_date(request) => {
                    Self::Confirming { round: log.request_round(), question: peer_clocks.latest_question() }
                }
                Self::Confirming { round, .. } if !log.is_confirmed(round) => return Some(Wait::Round(round)),
                Self::Confirming { question, .. } => Self::Settling { question, until: now + UNSETTLED_MAX },
                Self::Settling { question, until } if now < until && !peer_clocks.is_settled_since(question) => {
                    return Some(Wait::Until(now + LOOK_AGAIN_AFTER));
                }
                Self::NotBegun | Self::Settling { .. } => Self::Done,
                Self::Done => return None,
            }
        }
    }
}

pub(crate) fn needs_date(request: &Request) -> bool {
    match request {
        Request::Write(write) => write.statements.iter().any(|statement| statement.change.stores_current_date()),
        request => matches!(request, Request::Cluster(ClusterRequest::Date(_))),
    }
}
