//! Bringing the standby's users and roles to the source's, by comparing a listing of each. No event tells of them.
//!
//! Invariant: a user who is not the one that the source has under that name is dropped, so that its connections lose their rights. The standby
//! gives its users ids of its own, so the record has the source's, from before each is created.
//!
//! Those that the standby had at first are its *own*. It keeps `admin`, and the others unless the source has had the same name and has dropped
//! it. If the source has one too, only its password is the standby's. The login of whoever applies this, and its roles, stay as they are if they
//! are own.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use aws_lc_rs::digest::{SHA256, digest};
use bson::{RawDocument, RawDocumentBuf, cstr, rawdoc};
use serde::{Deserialize, Serialize};
use waybill_document::Code;

use super::records::{Source, USERS, record};
use super::target::{Standby, read_record};
use crate::backup::snapshot::{at, pick_time};
use crate::backup::users::{replace_role, replace_user, restore_roles, restore_users};
use crate::client::{ADMIN, Client, code_of, documents};
use crate::definition::without;
use crate::hex;

/// Every cluster is formed with one. The source's is not the same person, so dropping that must not lock the standby's operator out.
const FIRST_USER: &str = "user admin.admin";

/// By their keys.
type Principals = BTreeMap<String, RawDocumentBuf>;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Applied {
    /// Each of the source's keys with its identity. Release 0.5.0 stored a digest instead.
    principals: Vec<(String, String)>,
    /// These are no longer the standby's own.
    #[serde(default)]
    disowned: BTreeSet<String>,
    /// The standby's own id for each of its users, for the day that the source follows it in turn.
    #[serde(default)]
    counterparts: Vec<(String, String)>,
}

/// The keys of those that a new standby keeps as its own. In a cluster that `has_served` applications, that is only the follower's login and
/// its roles, since the rest are out of date.
pub(super) fn choose_own(standby: &mut Standby, has_served: bool) -> Result<Vec<String>> {
    let client = &mut standby.client;
    if has_served { list_login(client) } else { Ok(list_principals(client)?.into_keys().collect()) }
}

/// For a standby whose source once followed it. The users that went there from here are the same ones, unless they have been made again.
pub(super) fn recognise_users(standby: &mut Standby, source: &Source, from: &mut Client) -> Result<()> {
    let mut held = list_principals(&mut standby.client)?;
    held.retain(|key, _| !source.own_principals.contains(key));
    if held.is_empty() || read_record::<Applied>(&mut standby.client, USERS)?.is_some() {
        return Ok(());
    }
    let Applied { principals, mut counterparts, .. } = read_record(from, USERS)?.unwrap_or_default();
    let given = BTreeMap::from_iter(principals);
    counterparts.retain(|(key, _)| held.get(key).is_some_and(|held| given.get(key) == Some(&identity_of(held))));
    standby.keep(&[record(USERS, &Applied { principals: counterparts, ..Applied::default() })?])
}

/// `listed` is as `listSnapshot` gives them.
pub(super) fn apply_users(standby: &mut Standby, source: &Source, listed: &[RawDocumentBuf]) -> Result<()> {
    let client = &mut standby.client;
    let applied: Applied = read_record(client, USERS)?.unwrap_or_default();
    let (mut held, mut wanted, login) = (list_principals(client)?, by_key(listed)?, list_login(client)?);
    let (earlier, mut disowned) = (BTreeMap::from_iter(applied.principals.clone()), applied.disowned.clone());
    let mut own = BTreeSet::from_iter(source.own_principals.iter().filter(|key| !disowned.contains(*key)));
    let principals = wanted.iter().map(|(key, it)| (key.clone(), identity_of(it))).collect();
    for key in login.iter().filter(|key| own.contains(key)) {
        held.remove(key);
        wanted.remove(key);
    }

    let is_obsolete = |key: &String| match (wanted.get(key), earlier.get(key)) {
        _ if key == FIRST_USER && own.contains(key) => false,
        (Some(wanted), _) if !is_user(wanted) => false,
        (Some(wanted), Some(identity)) => *identity != identity_of(wanted) && *identity != digest_of(wanted),
        (None, Some(_)) => true,
        (_, None) => !own.contains(key),
    };
    // Rights are taken away before any are given.
    let obsolete = BTreeSet::from_iter(held.keys().filter(|key| is_obsolete(key)).cloned());
    obsolete.iter().try_for_each(|key| drop_principal(client, key))?;
    held.retain(|key, _| !obsolete.contains(key));
    disowned.extend(own.extract_if(.., |key| !held.contains_key(*key) && !login.contains(key)).cloned());

    let next = Applied { principals, disowned, counterparts: applied.counterparts.clone() };
    if next != applied {
        standby.keep(&[record(USERS, &next)?])?;
    }

    // In the listing's order, in which a role follows those that it inherits from.
    let mut changed = Vec::new();
    for key in listed.iter().map(|it| key_of(it)) {
        let key = key?;
        let Some(mut principal) = wanted.remove(&key) else { continue };
        let held = held.get(&key);
        if let Some(held) = held.filter(|it| is_user(it) && own.contains(&key)) {
            principal = without(&principal, "credentials");
            principal.append(cstr!("credentials"), held.get_document("credentials")?);
        }
        if held.is_none_or(|held| without(held, "userId") != without(&principal, "userId")) {
            changed.push(principal);
        }
    }
    let (client, (users, roles)) = (&mut standby.client, changed.into_iter().partition::<Vec<_>, _>(|it| is_user(it)));
    let (login_roles, login_user) = (restore_roles(client, &roles, true)?, restore_users(client, users, true)?);
    let users = list_principals(client)?.into_iter().filter(|(_, it)| is_user(it));
    let last = Applied { counterparts: users.map(|(key, it)| (key, identity_of(&it))).collect(), ..next.clone() };
    if last != next {
        standby.keep(&[record(USERS, &last)?])?;
    }
    let client = &mut standby.client;
    login_roles.iter().try_for_each(|role| replace_role(client, role))?;
    login_user.map_or(Ok(()), |user| replace_user(client, &user))
}

fn list_principals(client: &mut Client) -> Result<Principals> {
    let time = pick_time(client)?.0;
    by_key(&client.all(ADMIN, &rawdoc! {"listSnapshot": 1, "onlyUsers": true, "readConcern": at(time)})?)
}

/// The keys of this client's user, and of its roles.
fn list_login(client: &mut Client) -> Result<Vec<String>> {
    let status = client.run(ADMIN, &rawdoc! {"connectionStatus": 1})?;
    let login = status.get_document("authInfo")?;
    let held = [documents(login, "authenticatedUsers")?, documents(login, "authenticatedUserRoles")?].concat();
    held.into_iter().map(key_of).collect()
}

fn by_key(listed: &[RawDocumentBuf]) -> Result<Principals> {
    listed.iter().map(|principal| Ok((key_of(principal)?, principal.clone()))).collect()
}

fn is_user(listed: &RawDocument) -> bool {
    listed.get_str("user").is_ok()
}

/// Empty for a role, which nothing outlasts.
fn identity_of(listed: &RawDocument) -> String {
    listed.get_binary("userId").map(|id| hex(id.bytes)).unwrap_or_default()
}

/// It covers the identity.
fn digest_of(listed: &RawDocument) -> String {
    hex(&digest(&SHA256, listed.as_bytes()).as_ref()[..16])
}

/// `user DATABASE.NAME` or `role DATABASE.NAME`. No database's name has a dot or a space.
fn key_of(listed: &RawDocument) -> Result<String> {
    let kind = if is_user(listed) { "user" } else { "role" };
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
