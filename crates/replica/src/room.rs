//! Making room for a resync, by discarding the store that the copy is to replace.
//!
//! Invariant: a store is discarded only while every other member has a sound one that holds all that it did.
//!
//! Each must say so in answer to a question that was asked after this member came to need a resync, and a member that
//! needs one gives no answer. So two members cannot each rely on the other, however late a message is. Writes that an
//! operator gave up are in no other store, so a member that may hold any keeps its own.
//!
//! The log stays, with the member's term and vote. It keeps every promise, like one whose store is damaged.

use rand::Rng;
use waybill_protocol::{Instant, LogIndex, MemberId, Term};
use waybill_storage::{LogFiles, LogPosition, MarkFile, ReplicaStore};

use crate::Replica;
use crate::given_up::Parting;
use crate::message::Body;

/// Forgotten whenever the member ceases to need a resync.
#[derive(Default)]
pub(crate) struct Room {
    /// The last chunk that it tried to stage did not fit.
    pub(crate) is_lacking: bool,
    pub(crate) has_discarded: bool,
    inquiry: Option<Inquiry>,
}

struct Inquiry {
    nonce: u64,
    term: Term,
    at_least: LogIndex,
    expires: Instant,
    assured_by: Vec<MemberId>,
}

/// In election timeouts. Older answers are not relied on.
const INQUIRY_LIFE: f64 = 2.0;

impl<S: ReplicaStore, F: LogFiles, M: MarkFile> Replica<S, F, M> {
    /// Called at each tick of a resync.
    pub(crate) fn make_room(&mut self) {
        let (now, term) = (self.now, self.term());
        let heartbeat = self.following.heartbeat.filter(|heartbeat| heartbeat.term == term);
        let is_wanted = self.room.is_lacking && !self.room.has_discarded;
        let Some(heartbeat) = heartbeat.filter(|_| is_wanted && self.is_history_replaceable()) else {
            self.room.inquiry = None;
            return;
        };
        // A store that is too damaged to open may hold more than this member knows to be committed.
        let at_least = heartbeat.target.max(self.majority_committed());
        let needed = self.voting_peers().count();
        let expires = now + self.election_timeouts(INQUIRY_LIFE);
        self.room.inquiry.take_if(|inquiry| inquiry.expires <= now || inquiry.term != term);
        let inquiry = self.room.inquiry.get_or_insert_with(|| Inquiry {
            nonce: self.random.random(),
            term,
            at_least,
            expires,
            assured_by: Vec::new(),
        });
        if inquiry.assured_by.len() < needed {
            let question = Body::RequestAssurance { nonce: inquiry.nonce, term, at_least: inquiry.at_least };
            self.send_to_all(&question);
        } else if !self.applier.is_busy() {
            self.discard_store();
        }
    }

    /// Whether the copy under way would be installed with nothing set aside.
    fn is_history_replaceable(&self) -> bool {
        let Some(offer) = self.resync.offer() else { return false };
        let is_given_up = |parting| self.is_given_up(parting, self.term_of_copy(offer));
        self.following.contradicted_in.is_none()
            && !Parting::from_terms(self.log(), &offer.terms).is_some_and(is_given_up)
    }

    pub(crate) fn handle_assurance_request(&mut self, from: MemberId, nonce: u64, term: Term, at_least: LogIndex) {
        let is_sound = self.is_electable() && term == self.term() && self.following.contradicted_in != Some(term);
        if is_sound && at_least <= self.applied().min(self.log().durable_end().index) {
            self.send(from, Body::Assurance { nonce });
        }
    }

    pub(crate) fn handle_assurance(&mut self, from: MemberId, nonce: u64) {
        if let Some(inquiry) = self.room.inquiry.as_mut().filter(|inquiry| inquiry.nonce == nonce)
            && self.size.votes(from)
            && !inquiry.assured_by.contains(&from)
        {
            inquiry.assured_by.push(from);
        }
    }

    fn discard_store(&mut self) {
        tracing::warn!("there is no room for a copy beside this store, and the others have sound ones: discarding it");
        self.room.inquiry = None;
        self.room.has_discarded = self.wipe_store();
    }

    /// Says whether it has.
    pub(crate) fn wipe_store(&mut self) -> bool {
        self.drop_donation();
        // Whatever comes of it, nothing is read or applied until a copy is installed.
        self.applier.damage.get_or_insert_with(|| "it was being discarded for a copy".to_owned());
        self.applier.applied = LogPosition::default();
        self.applier.replacements += 1;
        let wiped = self.store.wipe();
        self.check(wiped).is_some()
    }
}
