//! What a server keeps in place of a password.

use std::num::NonZeroU32;

use aws_lc_rs::pbkdf2;

use crate::{Error, Key, hash, is_same, sign};

/// MongoDB's default.
const ITERATIONS: u32 = 15_000;
const PASSWORD_BYTES_MAX: usize = 1024;

#[derive(Clone, PartialEq, Eq)]
pub struct Verifier {
    pub iterations: u32,
    pub salt: Vec<u8>,
    pub stored_key: Key,
    pub server_key: Key,
}

pub(crate) struct Keys {
    pub(crate) client: Key,
    pub(crate) server: Key,
}

impl Verifier {
    /// The RFC's least, and a most that keeps a hostile peer from tying a processor up.
    pub const ITERATIONS_ALLOWED: std::ops::RangeInclusive<u32> = 4096..=1_000_000;
    /// Some drivers insist on this length.
    pub const SALT_BYTES: usize = 28;

    /// Takes a few milliseconds, on purpose.
    pub fn new(password: &str, salt: &[u8]) -> Result<Self, Error> {
        Self::with_iterations(password, salt, ITERATIONS)
    }

    /// One that no password matches, for a user who does not exist: a stranger must not learn which do.
    pub fn decoy(salt: &[u8]) -> Self {
        Self { iterations: ITERATIONS, salt: salt.to_vec(), stored_key: [0; 32], server_key: [0; 32] }
    }

    /// For a password that was sent whole, as a browser sends it. As slow as `new`.
    pub fn matches(&self, password: &str) -> bool {
        Self::with_iterations(password, &self.salt, self.iterations)
            .is_ok_and(|other| is_same(&other.stored_key, &self.stored_key))
    }

    pub(crate) fn with_iterations(password: &str, salt: &[u8], iterations: u32) -> Result<Self, Error> {
        let keys = Keys::derive(&prepare(password)?, salt, iterations)?;
        Ok(Self { iterations, salt: salt.to_vec(), stored_key: hash(&keys.client), server_key: keys.server })
    }
}

impl std::fmt::Debug for Verifier {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Verifier").finish_non_exhaustive()
    }
}

impl Keys {
    pub(crate) fn derive(prepared: &str, salt: &[u8], iterations: u32) -> Result<Self, Error> {
        let iterations = NonZeroU32::new(iterations).filter(|it| Verifier::ITERATIONS_ALLOWED.contains(&it.get()));
        let (iterations, mut salted) = (iterations.ok_or(Error::Malformed)?, Key::default());
        pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, iterations, salt, prepared.as_bytes(), &mut salted);
        Ok(Self { client: sign(&salted, b"Client Key"), server: sign(&salted, b"Server Key") })
    }
}

/// SASLprep: spellings that look alike become one.
pub(crate) fn prepare(password: &str) -> Result<String, Error> {
    let prepared = (password.len() <= PASSWORD_BYTES_MAX).then(|| stringprep::saslprep(password).ok()).flatten();
    prepared.filter(|prepared| !prepared.is_empty()).map(Into::into).ok_or(Error::UnusablePassword)
}
