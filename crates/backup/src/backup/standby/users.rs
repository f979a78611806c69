//! Giving the standby the source's users and roles. No event tells of them, so each round lists them all.
//!
//! Invariant: the record names every one that has come from the source, and has its digest only if the standby has it so.
//! The standby's own are never touched, since the follower and the operators log in as those.

use std::collections::BTreeMap;

use anyhow::Result;
use aws_lc_rs::digest::{SHA256, digest};
use bson::{RawDocument, RawDocumentBuf, rawdoc};
use serde::{Deserialize, Serialize};
use waybill_document::Code;

use super::records::{Source, USERS, record};
use super::target::{Standby, read_record};
use crate::backup::snapshot::{at, pick_time};
use crate::backup::users::{restore_roles, restore_users};
use crate::client::{ADMIN, Client, code_of, documents};
use crate::hex;

#[derive(Default, Serialize, Deserialize)]
struct Applied {
    /// Each key with its digest.
    principals: Vec<(String, String)>,
}

/// The keys of those that a new standby keeps as its own. In a cluster that `has_served` applications, that is only the follower's login and
/// its roles. The rest are out of date, so they are recorded as the source's, to be replaced or dropped.
pub(super) fn choose_own(standby: &mut Standby, has_served: bool) -> Result<Vec<String>> {
    let all = list_principals(&mut standby.client)?;
    if !has_served {
        return Ok(all);
    }
    let status = standby.client.run(ADMIN, &rawdoc! {"connectionStatus": 1})?;
    let login = status.get_document("authInfo")?;
    let own = [documents(login, "authenticatedUsers")?, documents(login, "authenticatedUserRoles")?].concat();
    let own = own.into_iter().map(key_of).collect::<Result<Vec<_>>>()?;
    let principals = all.into_iter().filter(|key| !own.contains(key)).map(|key| (key, String::new())).collect();
    standby.keep(&[record(USERS, &Applied { principals })?])?;
    Ok(own)
}

fn list_principals(client: &mut Client) -> Result<Vec<String>> {
    let time = pick_time(client)?.0;
    let command = rawdoc! {"listSnapshot": 1, "onlyUsers": true, "readConcern": at(time)};
    client.all(ADMIN, &command)?.iter().map(|listed| key_of(listed)).collect()
}

/// `listed` is as `listSnapshot` gives them.
pub(super) fn apply_users(standby: &mut Standby, source: &Source, listed: &[RawDocumentBuf]) -> Result<()> {
    let applied: Applied = read_record(&mut standby.client, USERS)?.unwrap_or_default();
    let (mut held, mut wanted, mut changed) = (BTreeMap::from_iter(applied.principals), BTreeMap::new(), Vec::new());
    for principal in listed {
        let (key, sum) = (key_of(principal)?, hex(&digest(&SHA256, principal.as_bytes()).as_ref()[..16]));
        if source.own_principals.contains(&key) {
            continue;
        } else if held.get(&key) != Some(&sum) {
            held.insert(key.clone(), String::new());
            changed.push(principal.clone());
        }
        wanted.insert(key, sum);
    }
    if held == wanted {
        return Ok(());
    }
    let dropped = Vec::from_iter(held.keys().filter(|key| !wanted.contains_key(*key)).cloned());
    held.extend(dropped.iter().map(|key| (key.clone(), String::new())));
    standby.keep(&[record(USERS, &Applied { principals: held.into_iter().collect() })?])?;

    // Rights are taken away before any are given.
    dropped.iter().try_for_each(|key| drop_principal(&mut standby.client, key))?;
    let (users, roles): (Vec<_>, Vec<_>) = changed.into_iter().partition(|it| it.get_str("user").is_ok());
    restore_roles(&mut standby.client, &roles, true)?;
    restore_users(&mut standby.client, users, true)?;
    standby.keep(&[record(USERS, &Applied { principals: wanted.into_iter().collect() })?])
}

/// `user DATABASE.NAME` or `role DATABASE.NAME`. No database's name has a dot or a space.
fn key_of(listed: &RawDocument) -> Result<String> {
    let kind = if listed.get_str("user").is_ok() { "user" } else { "role" };
    Ok(format!("{kind} {}.{}", listed.get_str("db")?, listed.get_str(kind)?))
}

fn drop_principal(client: &mut Client, key: &str) -> Result<()> {
    let (kind, name) = key.split_once(' ').unwrap_or_default();
    let (database, name) = name.split_once('.').unwrap_or_default();
    let command = if kind == "user" {
        rawdoc! {"dropUser": name}
    } else {
        rawdoc! {"dropRole": name}
    };
    match client.change(database, &command) {
        Err(error) if [Code::UserNotFound.0, Code::RoleNotFound.0].map(Some).contains(&code_of(&error)) => Ok(()),
        outcome => outcome,
    }
}
