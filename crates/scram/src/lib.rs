//! SCRAM-SHA-256 (RFC 5802 and RFC 7677), without channel binding, as MongoDB's drivers speak it.
//!
//! A password never crosses the network and is never stored: a server keeps a [`Verifier`], which cannot log in by
//! itself. Nonces and salts come from the caller, so nothing here draws randomness.

mod client;
mod server;
mod verifier;

use aws_lc_rs::{digest, hmac};
use base64::prelude::{BASE64_STANDARD, Engine};

pub use client::{Client, Proof};
pub use server::{Challenge, Opening};
pub use verifier::Verifier;

pub const MECHANISM: &str = "SCRAM-SHA-256";

/// No variant quotes its input, which may be a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("a SCRAM message is malformed")]
    Malformed,
    #[error("the other side does not know the password")]
    WrongProof,
    #[error("a password must have from 1 to 1024 bytes, and only characters that SASLprep allows")]
    UnusablePassword,
}

pub type Key = [u8; 32];

/// HMAC-SHA-256.
pub fn sign(key: &[u8], message: &[u8]) -> Key {
    let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), message);
    tag.as_ref().try_into().expect("SHA-256 has 32 bytes")
}

/// Compares secrets in a time that does not depend on where they differ.
pub fn is_same(one: &[u8], other: &[u8]) -> bool {
    subtle::ConstantTimeEq::ct_eq(one, other).into()
}

pub fn to_base64(bytes: &[u8]) -> String {
    BASE64_STANDARD.encode(bytes)
}

pub fn from_base64(text: &str) -> Result<Vec<u8>, Error> {
    BASE64_STANDARD.decode(text).map_err(|_| Error::Malformed)
}

fn hash(bytes: &[u8]) -> Key {
    digest::digest(&digest::SHA256, bytes).as_ref().try_into().expect("SHA-256 has 32 bytes")
}

fn xor(one: &Key, other: &Key) -> Key {
    std::array::from_fn(|place| one[place] ^ other[place])
}

/// The value of the next of a message's comma-separated attributes, which must begin with `prefix`.
fn attribute<'a>(attributes: &mut impl Iterator<Item = &'a str>, prefix: &str) -> Result<&'a str, Error> {
    attributes.next().and_then(|attribute| attribute.strip_prefix(prefix)).ok_or(Error::Malformed)
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST: &str = "n,,n=user,r=rOprNGfwEbeRWgbNEkqO";
    const SERVER_NONCE: &str = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";

    fn challenge(password: &str) -> Challenge {
        let verifier = Verifier::with_iterations(password, &from_base64("W22ZaJ0SNY7soEsUEjb6gQ==").unwrap(), 4096);
        Opening::parse(FIRST.as_bytes()).unwrap().challenge(verifier.unwrap(), SERVER_NONCE)
    }

    fn prove(password: &str, challenge: &Challenge) -> Proof {
        Client::new("user", password).unwrap().prove("rOprNGfwEbeRWgbNEkqO", challenge.message().as_bytes()).unwrap()
    }

    #[test]
    fn both_sides_match_the_example_in_rfc_7677() {
        assert_eq!(Client::new("user", "pencil").unwrap().open("rOprNGfwEbeRWgbNEkqO"), FIRST);
        let challenge = challenge("pencil");
        let proof = prove("pencil", &challenge);
        assert!(proof.message.ends_with(",p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ="));
        let last = challenge.verify(proof.message.as_bytes()).unwrap();
        assert_eq!(last, "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
        assert_eq!(proof.verify(last.as_bytes()), Ok(()));
        assert_eq!(proof.verify(b"v=AAAA"), Err(Error::WrongProof));
    }

    #[test]
    fn a_wrong_password_or_a_replayed_proof_fails() {
        let first = challenge("pencil");
        assert_eq!(first.verify(prove("pen", &first).message.as_bytes()), Err(Error::WrongProof));
        let later = Opening::parse(FIRST.as_bytes()).unwrap().challenge(first.verifier().clone(), "another");
        assert!(later.verify(prove("pencil", &first).message.as_bytes()).is_err());
    }

    #[test]
    fn passwords_are_prepared_and_names_are_escaped() {
        assert!(Verifier::new("I\u{AD}X", b"salt").unwrap().matches("\u{2168}"));
        assert_eq!(Verifier::new("bell\u{7}", b"salt").unwrap_err(), Error::UnusablePassword);
        let opening = Client::new("a=2C,b", "x").unwrap().open("nonce");
        assert_eq!(Opening::parse(opening.as_bytes()).unwrap().user, "a=2C,b");
        for malformed in ["", "n,,", "p=tls-unique,,n=a,r=b", "n,a=b,n=a,r=b", "n,,n=a=,r=b", "n,,m=x,n=a,r=b"] {
            assert!(Opening::parse(malformed.as_bytes()).is_err(), "{malformed}");
        }
    }
}
