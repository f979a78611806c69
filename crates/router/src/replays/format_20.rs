//! The documents of `outcomes` for a cluster of format 20, whose routers could not list them.
//!
//! There, each user had a key of their own for stems, and a stem's first bytes were replaced by that key's last.

use bson::{RawArrayBuf, rawdoc};
use waybill_catalog::UserName;
use waybill_protocol::{Document, GroupId, SessionId};

use super::outcomes::{binary, named, session_prefix, user_prefix};

const PREFIX_BYTES: usize = 5;

pub fn format_20_user(secret: &[u8], database: &str, user: &str, removed: &[GroupId]) -> [Document; 2] {
    let name = UserName::new(user, database);
    let key = waybill_scram::sign(secret, format!("sessions:{}", name.key()).as_bytes());
    let prefix = binary(&key[key.len() - PREFIX_BYTES..]);
    let removed: RawArrayBuf = removed.iter().map(|group| i64::from(group.0)).collect();
    [
        named("o", &rawdoc! { "stems": binary(&key), "prefix": prefix.clone(), "removed": removed }),
        named(&user_prefix(&name), &rawdoc! { "prefix": prefix }),
    ]
}

/// That format did not record which numbers were those of retryable writes.
pub fn format_20_session(session: SessionId, first: u64, bits: &[u8], is_certain: bool) -> Document {
    let block = rawdoc! { "session": binary(&session.0), "first": first as i64, "bits": binary(bits) };
    named(&session_prefix(session), &rawdoc! { "certain": is_certain, "blocks": [block] })
}
