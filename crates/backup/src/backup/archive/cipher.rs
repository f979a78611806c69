//! AES-256-GCM, with a random nonce after each object. Its name is authenticated too, so that none can stand in for another.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use data_encoding::HEXLOWER_PERMISSIVE;
use rustix::process::{Resource, Rlimit, setrlimit};

pub(super) struct Cipher(RandomizedNonceKey);

impl Cipher {
    pub(super) fn read(key_file: &Path) -> Result<Self> {
        // A core dump would put the key, and whatever has been decrypted, on a disk.
        setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
        let text = fs::read(key_file).with_context(|| format!("cannot read {}", key_file.display()))?;
        let bytes = HEXLOWER_PERMISSIVE.decode(text.trim_ascii()).ok();
        let key = bytes.and_then(|bytes| RandomizedNonceKey::new(&AES_256_GCM, &bytes).ok());
        key.map(Self).context("a key file must hold 64 hexadecimal digits, as `openssl rand -hex 32` prints")
    }

    pub(super) fn encrypt(&self, name: &str, mut bytes: Vec<u8>) -> Result<Vec<u8>> {
        let nonce = self.0.seal_in_place_append_tag(Aad::from(name), &mut bytes).ok().context("cannot encrypt")?;
        bytes.extend(nonce.as_ref());
        Ok(bytes)
    }

    /// Nothing if the key is wrong, or the bytes have been changed.
    pub(super) fn decrypt(&self, name: &str, mut bytes: Vec<u8>) -> Option<Vec<u8>> {
        let (sealed, nonce) = bytes.split_last_chunk_mut::<NONCE_LEN>()?;
        let length = self.0.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(name), sealed).ok()?.len();
        bytes.truncate(length);
        Some(bytes)
    }
}
