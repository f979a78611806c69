//! The secret tag by which a user's sessions are kept apart from all others'; see `access::owner`.

use waybill_catalog::UserName;
use waybill_protocol::SessionId;

use super::Routing;
use super::key::{ClusterKey, Signer};
use crate::error::Result;
use crate::runtime::Tenant;

#[derive(Clone, Copy)]
pub struct Owner {
    tag: u64,
    stems: Signer,
}

impl Owner {
    pub(crate) fn new(key: &ClusterKey, name: &UserName) -> Self {
        let secret = key.derive("sessions", &name.key());
        let tag = u64::from_be_bytes(*secret.last_chunk().expect("a key is longer than a tag")) & SessionId::TAG_MAX;
        Self { tag, stems: key.stems }
    }

    /// The session that this user means by `given`.
    pub fn session(&self, given: SessionId) -> SessionId {
        SessionId(self.stems.sign(&given.0)).with_tag(self.tag)
    }

    pub fn owns(&self, session: SessionId) -> bool {
        session.tag() == self.tag
    }

    /// Tells users apart.
    pub fn number(&self) -> u64 {
        self.tag
    }
}

impl From<Owner> for Tenant {
    fn from(owner: Owner) -> Self {
        Self::user(owner.number())
    }
}

impl Routing {
    pub async fn owner(&self, name: &UserName) -> Result<Owner> {
        Ok(Owner::new(self.load_key().await?, name))
    }
}
