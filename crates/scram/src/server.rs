//! The side that checks a password.

use crate::{Error, Key, Verifier, attribute, from_base64, hash, is_same, sign, to_base64, xor};

const MESSAGE_BYTES_MAX: usize = 2048;

/// A client's first message.
pub struct Opening {
    pub user: String,
    header: &'static str,
    bare: String,
    nonce: String,
}

/// An exchange that waits for the client's proof.
pub struct Challenge {
    opening: Opening,
    verifier: Verifier,
    message: String,
}

impl Opening {
    pub fn parse(message: &[u8]) -> Result<Self, Error> {
        let message = text(message)?;
        // With `y`, a client says that it could bind to the channel, and believes that we cannot.
        let header = ["n,,", "y,,"].into_iter().find(|header| message.starts_with(header)).ok_or(Error::Malformed)?;
        let bare = &message[header.len()..];
        let mut attributes = bare.split(',');
        let (user, nonce) = (attribute(&mut attributes, "n=")?, attribute(&mut attributes, "r=")?);
        if user.split('=').skip(1).any(|escaped| !escaped.starts_with("2C") && !escaped.starts_with("3D")) {
            return Err(Error::Malformed);
        }
        let user = user.replace("=2C", ",").replace("=3D", "=");
        Ok(Self { user, header, bare: bare.into(), nonce: nonce.into() })
    }

    /// `nonce` must be unpredictable, printable, and without commas.
    pub fn challenge(mut self, verifier: Verifier, nonce: &str) -> Challenge {
        self.nonce.push_str(nonce);
        let message = format!("r={},s={},i={}", self.nonce, to_base64(&verifier.salt), verifier.iterations);
        Challenge { opening: self, verifier, message }
    }
}

impl Challenge {
    pub fn message(&self) -> &str {
        &self.message
    }

    pub fn verifier(&self) -> &Verifier {
        &self.verifier
    }

    /// Checks the client's last message, and gives the server's, which proves the server in turn.
    pub fn verify(&self, message: &[u8]) -> Result<String, Error> {
        let (unproved, proof) = text(message)?.rsplit_once(",p=").ok_or(Error::Malformed)?;
        let proof: Key = from_base64(proof)?.try_into().map_err(|_| Error::Malformed)?;
        let mut attributes = unproved.split(',');
        if attribute(&mut attributes, "c=")? != to_base64(self.opening.header.as_bytes())
            || attribute(&mut attributes, "r=")? != self.opening.nonce
        {
            return Err(Error::Malformed);
        }
        let transcript = [&self.opening.bare, &self.message, unproved].join(",");
        let client_key = xor(&proof, &sign(&self.verifier.stored_key, transcript.as_bytes()));
        if !is_same(&hash(&client_key), &self.verifier.stored_key) {
            return Err(Error::WrongProof);
        }
        Ok(format!("v={}", to_base64(&sign(&self.verifier.server_key, transcript.as_bytes()))))
    }
}

fn text(message: &[u8]) -> Result<&str, Error> {
    str::from_utf8(message).ok().filter(|text| text.len() <= MESSAGE_BYTES_MAX).ok_or(Error::Malformed)
}
