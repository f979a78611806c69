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
use waybill_protocol::Timestamp;
use waybill_scram::{Key, sign};

use super::Routing;
use crate::error::{Cause, Result};
use crate::stats::Counter;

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
    pub(crate) stems: Signer,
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
    pub(crate) fn derive(&self, purpose: &str, name: &str) -> Key {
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

impl Routing {
    /// Bytes that no client can predict.
    pub fn secret_bytes(&self) -> Key {
        let process = self.process();
        let draw = [self.router_id().0, process.secrets.draws.increment()].map(u64::to_le_bytes);
        sign(&self.config().access.entropy, draw.as_flattened())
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

    /// For a reply's `$clusterTime`. There is none until this router has reached the catalog.
    pub fn sign_time(&self, time: Timestamp) -> Option<Signature> {
        let mut signature = Signature::default();
        signature[..16].copy_from_slice(&self.key()?.times.sign(&time.0.to_le_bytes()));
        Some(signature)
    }

    /// Takes in a time that a client sent, if it is no news or is signed. Whatever begins afterwards sees all up to it.
    pub fn try_observe(&self, time: Timestamp, signature: Option<&[u8]>) -> bool {
        let is_signed =
            || signature.zip(self.sign_time(time)).is_some_and(|(it, ours)| waybill_scram::is_same(it, &ours));
        let is_genuine = time <= self.latest_time() || time <= self.floor() || is_signed();
        if is_genuine {
            self.observe_time(time);
        }
        is_genuine
    }
}

/// As long as MongoDB's, which some drivers insist on.
pub type Signature = [u8; 20];
