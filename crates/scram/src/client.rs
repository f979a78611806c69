//! The side that knows a password.

use std::sync::{Mutex, PoisonError};

use crate::verifier::{Keys, prepare};
use crate::{Error, Key, attribute, from_base64, hash, is_same, sign, to_base64, xor};

/// One user's logins, on any number of connections.
pub struct Client {
    escaped_user: String,
    password: String,
    /// With the salt and the count that they came from. Deriving them is the slow part of a login.
    keys: Mutex<Option<(Vec<u8>, u32, Keys)>>,
}

/// The client's last message, and what a server that knows the user must answer.
pub struct Proof {
    pub message: String,
    server_signature: Key,
}

impl Client {
    pub fn new(user: &str, password: &str) -> Result<Self, Error> {
        let escaped_user = user.replace('=', "=3D").replace(',', "=2C");
        Ok(Self { escaped_user, password: prepare(password)?, keys: Mutex::default() })
    }

    /// The first message. `nonce` must be unpredictable, printable, and without commas.
    pub fn open(&self, nonce: &str) -> String {
        format!("n,,{}", self.bare(nonce))
    }

    /// Answers the server's first message.
    pub fn prove(&self, nonce: &str, challenge: &[u8]) -> Result<Proof, Error> {
        let challenge = str::from_utf8(challenge).map_err(|_| Error::Malformed)?;
        let mut attributes = challenge.split(',');
        let nonces = Some(attribute(&mut attributes, "r=")?).filter(|both| both.starts_with(nonce));
        let salt = from_base64(attribute(&mut attributes, "s=")?)?;
        let iterations = attribute(&mut attributes, "i=")?.parse().map_err(|_| Error::Malformed)?;
        let unproved = format!("c=biws,r={}", nonces.ok_or(Error::Malformed)?);
        let transcript = [&self.bare(nonce), challenge, &unproved].join(",");

        let mut cached = self.keys.lock().unwrap_or_else(PoisonError::into_inner);
        let keys = match cached.take() {
            Some((old_salt, old_iterations, keys)) if old_salt == salt && old_iterations == iterations => keys,
            _ => Keys::derive(&self.password, &salt, iterations)?,
        };
        let (.., keys) = cached.insert((salt, iterations, keys));
        let proof = xor(&keys.client, &sign(&hash(&keys.client), transcript.as_bytes()));
        let message = format!("{unproved},p={}", to_base64(&proof));
        Ok(Proof { message, server_signature: sign(&keys.server, transcript.as_bytes()) })
    }

    fn bare(&self, nonce: &str) -> String {
        format!("n={},r={nonce}", self.escaped_user)
    }
}

impl Proof {
    /// Checks the server's last message.
    pub fn verify(&self, message: &[u8]) -> Result<(), Error> {
        let message = str::from_utf8(message).map_err(|_| Error::Malformed)?;
        let signature = from_base64(attribute(&mut message.split(','), "v=")?)?;
        is_same(&signature, &self.server_signature).then_some(()).ok_or(Error::WrongProof)
    }
}
