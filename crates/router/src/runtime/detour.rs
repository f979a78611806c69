//! Reaching a primary through one of its secondaries, when the link to the primary itself is bad.
//!
//! While no primary answers, each secondary that says it has one is asked to pass a ping on. Whichever way an answer
//! comes first is taken. The direct link is still pinged, and is taken again once it has answered steadily.

use waybill_protocol::{Instant, MemberId, RELAY_NEWS_LIFETIME};

/// Two seconds, so that a link which loses some of its packets is not taken and left in turn.
const STEADY_PINGS: u32 = 8;

#[derive(Default)]
pub(super) struct Detour {
    via: Option<MemberId>,
    /// Secondaries that have named a primary since the last ping, each with that primary.
    relay_candidates: Vec<(MemberId, MemberId)>,
    /// Pings in a row that the primary has answered directly.
    direct_answers: u32,
    has_answered_directly: bool,
    /// The secondary that has said that large requests should wait, and until when.
    full: Option<(MemberId, Instant)>,
}

impl Detour {
    pub(super) fn via(&self) -> Option<MemberId> {
        self.via
    }

    pub(super) fn take(&mut self, via: Option<MemberId>) {
        self.relay_candidates.clear();
        (self.via, self.direct_answers) = (via, 0);
    }

    pub(super) fn note_fullness(&mut self, now: Instant, secondary: MemberId, is_full: bool) {
        if self.via == Some(secondary) {
            self.full = is_full.then_some((secondary, now + RELAY_NEWS_LIFETIME));
        }
    }

    pub(super) fn is_full(&self, now: Instant) -> bool {
        self.full.is_some_and(|(secondary, until)| self.via == Some(secondary) && now < until)
    }

    pub(super) fn note_relay_candidate(&mut self, secondary: MemberId, primary: MemberId) {
        self.relay_candidates.retain(|(earlier, _)| *earlier != secondary);
        self.relay_candidates.push((secondary, primary));
    }

    /// Returns whether that has ended the detour.
    pub(super) fn note_direct_answer(&mut self) -> bool {
        self.direct_answers += u32::from(!std::mem::replace(&mut self.has_answered_directly, true));
        self.via.take_if(|_| self.direct_answers >= STEADY_PINGS).is_some()
    }

    /// The secondaries to send a ping through, each with the member that it is for.
    pub(super) fn ping(&mut self, primary: Option<MemberId>) -> Vec<(MemberId, MemberId)> {
        if !std::mem::take(&mut self.has_answered_directly) {
            self.direct_answers = 0;
        }
        self.via.zip(primary).into_iter().for_each(|(via, primary)| self.note_relay_candidate(via, primary));
        std::mem::take(&mut self.relay_candidates)
    }
}
