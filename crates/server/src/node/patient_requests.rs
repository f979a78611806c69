//! Which replies may wait for company on their link. A reply does not say what kind of request it answers.
//!
//! Many requests are never answered, so they are kept in a table of fixed size, where a later one may take an earlier one's
//! place. The earlier one's reply then leaves at once.

use waybill_protocol::{NodeMessage, RequestId, RouterMessage};

/// Several times what a full primary has in hand.
const PLACES: usize = 4096;

pub(super) struct PatientRequests(Vec<Option<RequestId>>);

impl Default for PatientRequests {
    fn default() -> Self {
        Self(vec![None; PLACES])
    }
}

impl PatientRequests {
    pub(super) fn note(&mut self, message: &RouterMessage) {
        let id = match message {
            RouterMessage::Request { id, .. } if message.is_patient() => *id,
            RouterMessage::Rider { id, .. } => *id,
            _ => return,
        };
        self.0[place_of(id)] = Some(id);
    }

    pub(super) fn is_answered_by(&self, message: &NodeMessage) -> bool {
        matches!(message, NodeMessage::Reply { id, .. } if self.0[place_of(*id)] == Some(*id))
    }
}

/// Each thread of each router counts its requests from a random number.
fn place_of(id: RequestId) -> usize {
    id.0 as usize % PLACES
}
