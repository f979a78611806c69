//! Whose a session is.
//!
//! A client chooses its sessions' IDs, so the cluster never uses one as it came: it uses a keyed hash of the ID and the
//! user's name. Two users who send one ID get two unrelated sessions, and so everything that is found by session
//! (transactions, receipts, status, cursors) is private with no check on the way, and with nothing more in the log.

use waybill_catalog::UserName;
use waybill_protocol::SessionId;

use super::key::{ClusterKey, Signer};
use crate::{Result, Worker};

/// Each of a user's sessions begins with the same few bytes, so that all can be found. The rest keep them apart.
const TAG_BYTES: usize = 5;

#[derive(Clone, Copy)]
pub struct Owner {
    tag: [u8; TAG_BYTES],
    signer: Signer,
}

impl Owner {
    pub(super) fn new(key: &ClusterKey, name: &UserName) -> Self {
        let secret = key.derive("sessions", &name.key());
        Self { tag: *secret.last_chunk().expect("a key is longer than a tag"), signer: Signer::new(&secret) }
    }

    /// The session that this user means by `given`.
    pub fn session(&self, given: SessionId) -> SessionId {
        let mut id = self.signer.sign(&given.0);
        id[..TAG_BYTES].copy_from_slice(&self.tag);
        SessionId(id)
    }

    pub fn owns(&self, session: SessionId) -> bool {
        session.0.starts_with(&self.tag)
    }

    /// Tells users apart.
    pub(crate) fn number(&self) -> u64 {
        self.tag.iter().fold(0, |number, &byte| number << 8 | u64::from(byte))
    }
}

impl Worker {
    /// The user need not exist any more: a transaction's status outlives its user.
    pub async fn owner(&self, name: &UserName) -> Result<Owner> {
        Ok(Owner::new(self.load_key().await?, name))
    }
}
