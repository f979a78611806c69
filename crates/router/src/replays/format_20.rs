//! The documents of `outcomes` for a cluster of format 20, whose routers could not list them.
//!
//! There, each user had a key of their own for stems, and a stem's first bytes were replaced by that key's last.
//! Nothing recorded the names of dropped users, so each naming has the secret from which any user's key is made.

use bson::{RawArrayBuf, rawdoc};
use waybill_catalog::{OPERATOR, UserName};
use waybill_protocol::{Document, GroupId, SessionId};

use super::outcomes::{binary, named, session_prefix};

const PREFIX_BYTES: usize = 5;

/// A user's key for stems, and the bytes with which their sessions begin.
pub(super) fn key_and_prefix(secret: &[u8], user: &UserName) -> ([u8; 32], Vec<u8>) {
    let key = waybill_scram::sign(secret, format!("sessions:{}", user.key()).as_bytes());
    (key, key[key.len() - PREFIX_BYTES..].to_vec())
}

/// `users` are the backup's, each as a database and a name. `sessions` are all that the ledgers hold.
pub fn format_20_namings(
    secret: &[u8],
    users: &[(&str, &str)],
    removed: &[GroupId],
    mut sessions: impl Iterator<Item = SessionId>,
) -> Vec<Document> {
    let names = users.iter().chain(&[("admin", OPERATOR)]).map(|&(db, user)| UserName::new(user, db));
    let keys = Vec::from_iter(names.map(|name| key_and_prefix(secret, &name)));
    let is_explained = |session: SessionId| {
        // Without logins, a session was stored as its driver's UUID, of version 4.
        let is_uuid = session.0[6] >> 4 == 4 && session.0[8] >> 6 == 2;
        users.is_empty() && is_uuid || keys.iter().any(|(_, prefix)| session.0.starts_with(prefix))
    };
    let lacks_users =
        !sessions.all(|it| is_explained(it) || removed.iter().any(|&group| is_explained(it.kept_for(group))));
    let removed: RawArrayBuf = removed.iter().map(|group| i64::from(group.0)).collect();
    let naming = |(key, prefix): &([u8; 32], Vec<u8>)| {
        let fields = rawdoc! {
            "stems": binary(key),
            "prefix": binary(prefix),
            "removed": removed.clone(),
            "secret": binary(secret),
            "lacksUsers": lacks_users,
        };
        named("o", &fields)
    };
    keys.iter().map(naming).collect()
}

/// That format did not record which numbers were those of retryable writes.
pub fn format_20_session(session: SessionId, first: u64, bits: &[u8], is_certain: bool) -> Document {
    let block = rawdoc! { "session": binary(&session.0), "first": first as i64, "bits": binary(bits) };
    named(&session_prefix(session), &rawdoc! { "certain": is_certain, "blocks": [block] })
}
