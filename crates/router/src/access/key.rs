//! The cluster's key: a secret in the catalog that every router shares and no client sees.
//!
//! Invariant: a router has the key before it knows of any group but the catalog, so whatever it says about documents
//! or transactions can be signed.

use std::hash::Hasher;
use std::sync::OnceLock;

use bson::spec::BinarySubtype;
use bson::{Binary, rawdoc};
use siphasher::sip128::{Hasher128, SipHasher24};
use waybill_catalog::SystemCollection;
use waybill_document::trusted;
use waybill_scram::{Key, sign};

use crate::Worker;
use crate::error::Cause;
use crate::router::Counter;

const STEMS: &[u8] = b"stems";

#[derive(Default)]
pub(crate) struct Secrets {
    key: OnceLock<ClusterKey>,
    draws: Counter,
}

pub(crate) struct ClusterKey {
    secret: Vec<u8>,
    pub(crate) times: Signer,
    pub(crate) tokens: Signer,
    pub(super) stems: Signer,
}

/// SipHash: a keyed function made for short messages, at a tenth of HMAC's cost. Every reply uses it.
#[derive(Clone, Copy)]
pub(crate) struct Signer(SipHasher24);

impl ClusterKey {
    fn new(secret: &[u8]) -> Self {
        let signer = |purpose: &[u8]| Signer::new(&sign(secret, purpose));
        Self { secret: secret.to_vec(), times: signer(b"times"), tokens: signer(b"tokens"), stems: signer(STEMS) }
    }

    /// It tells which session a client's ID stands for, and lets nobody use that session.
    pub(crate) fn stems_key(&self) -> Key {
        sign(&self.secret, STEMS)
    }

    /// A secret of its own for each purpose and name.
    pub(super) fn derive(&self, purpose: &str, name: &str) -> Key {
        sign(&self.secret, format!("{purpose}:{name}").as_bytes())
    }
}

impl Signer {
    pub(crate) fn new(key: &Key) -> Self {
        Self(SipHasher24::new_with_key(key.first_chunk().expect("a key has 32 bytes")))
    }

    pub(crate) fn sign(mut self, message: &[u8]) -> [u8; 16] {
        self.0.write(message);
        self.0.finish128().as_bytes()
    }
}

impl Worker {
    /// Bytes that no client can predict.
    pub fn secret_bytes(&self) -> Key {
        let process = self.process();
        let draw = [process.id.0, process.secrets.draws.increment()].map(u64::to_le_bytes);
        sign(&process.config.access.entropy, draw.as_flattened())
    }

    pub(crate) fn key(&self) -> Option<&ClusterKey> {
        self.process().secrets.key.get()
    }

    /// The first router to ask makes it.
    pub(crate) async fn load_key(&self) -> Result<&ClusterKey, Cause> {
        loop {
            if let Some(key) = self.key() {
                return Ok(key);
            }
            if let Some(stored) = self.read_catalog(SystemCollection::Keys, rawdoc! { "_id": 1 }).await?.first() {
                let secret = trusted(stored).get_binary("secret")?.bytes;
                self.process().secrets.key.get_or_init(|| ClusterKey::new(secret));
            } else {
                let secret = Binary { subtype: BinarySubtype::Generic, bytes: self.secret_bytes().into() };
                self.insert_in_catalog(SystemCollection::Keys, rawdoc! { "_id": 1, "secret": secret }).await?;
            }
        }
    }
}
