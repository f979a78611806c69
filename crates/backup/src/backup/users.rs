//! Restoring users and roles.

use anyhow::{Context, Result, ensure};
use bson::raw::CStr;
use bson::{RawArrayBuf, RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_catalog::{CustomRole, Role, User};

use crate::client::{ADMIN, Client, code_of, documents};

const ROLE_EXISTS: i32 = 51002;
const USER_EXISTS: i32 = 51003;

/// Makes those that the cluster lacks. Returns those that are still to be replaced, which may end our rights.
pub(super) fn restore_roles(client: &mut Client, roles: &[RawDocumentBuf], replaces: bool) -> Result<Vec<CustomRole>> {
    let roles = roles.iter().map(|role| CustomRole::from_document(role)).collect::<Result<Vec<_>, _>>()?;
    let (mut unfinished, mut own, held) = (Vec::new(), Vec::new(), own_roles(client)?);
    for (place, role) in roles.iter().enumerate() {
        // Only in a cycle does a role inherit from one that comes later.
        let mut first = role.clone();
        first.roles.retain(|inherited| roles[place..].iter().all(|later| later.name != inherited.name));
        match send_role(client, cstr!("createRole"), &first) {
            Err(error) if code_of(&error) != Some(ROLE_EXISTS) => return Err(error),
            Err(_) if !replaces => eprintln!("The cluster already has the role {}, which is kept.", role.name),
            Err(_) if held.contains(&role.as_role().to_document()) => own.push(role.clone()),
            Ok(()) if first == *role => {}
            _ => unfinished.push(role),
        }
    }
    unfinished.into_iter().try_for_each(|role| replace_role(client, role)).map(|()| own)
}

pub(super) fn replace_role(client: &mut Client, role: &CustomRole) -> Result<()> {
    send_role(client, cstr!("updateRole"), role)
}

fn own_roles(client: &mut Client) -> Result<Vec<RawDocumentBuf>> {
    let status = client.run(ADMIN, &rawdoc! {"connectionStatus": 1})?;
    Ok(documents(status.get_document("authInfo")?, "authenticatedUserRoles")?
        .into_iter()
        .map(ToOwned::to_owned)
        .collect())
}

fn send_role(client: &mut Client, verb: &CStr, role: &CustomRole) -> Result<()> {
    let mut command = RawDocumentBuf::new();
    command.append(verb, role.name.role.as_str());
    command.append(cstr!("privileges"), role.privileges.to_array());
    command.append(cstr!("roles"), RawArrayBuf::from_iter(role.roles.iter().map(Role::to_document)));
    if verb.as_str() == "updateRole" {
        command.append(cstr!("checkCycles"), false);
    }
    client.change(&role.name.database, &command).with_context(|| format!("cannot restore the role {}", role.name))
}

/// Returns our own user, if that is to be replaced. It must come last, since it may end our rights.
pub(super) fn restore_users(
    client: &mut Client,
    users: Vec<RawDocumentBuf>,
    replaces: bool,
) -> Result<Option<RawDocumentBuf>> {
    let status = client.run(ADMIN, &rawdoc! {"connectionStatus": 1})?;
    let own = documents(status.get_document("authInfo")?, "authenticatedUsers")?.pop();
    let mut own_account = None;
    for user in users {
        let (name, database) = (user.get_str("user")?, user.get_str("db")?);
        let is_own =
            own.is_some_and(|own| (own.get_str("user").ok(), own.get_str("db").ok()) == (Some(name), Some(database)));
        match send(client, cstr!("createUser"), &user) {
            Err(error) if code_of(&error) != Some(USER_EXISTS) => return Err(error),
            Err(_) if !replaces => {
                eprintln!("The cluster already has {name}@{database}, who is kept.");
                continue;
            }
            Err(_) if is_own => {
                own_account = Some(user);
                continue;
            }
            Err(_) => replace_user(client, &user)?,
            Ok(()) => {}
        }
        ensure!(is_held(client, &user)?, "the user {name}@{database} is not as in the backup");
    }
    Ok(own_account)
}

pub(super) fn replace_user(client: &mut Client, user: &RawDocument) -> Result<()> {
    send(client, cstr!("updateUser"), user)
}

fn send(client: &mut Client, verb: &CStr, user: &RawDocument) -> Result<()> {
    let (name, database) = (user.get_str("user")?, user.get_str("db")?);
    let mut command = RawDocumentBuf::new();
    command.append(verb, name);
    let kept =
        user.iter().flatten().filter(|(field, _)| matches!(field.as_str(), "credentials" | "roles" | "customData"));
    kept.for_each(|(field, value)| command.append(field, value));
    if verb.as_str() == "updateUser" && user.get("customData")?.is_none() {
        command.append(cstr!("unsetCustomData"), true);
    }
    client.change(database, &command).with_context(|| format!("cannot restore the user {name}@{database}"))
}

fn is_held(client: &mut Client, user: &RawDocument) -> Result<bool> {
    let wanted = User::from_description(user)?;
    let question = rawdoc! {"usersInfo": wanted.name.user.as_str(), "showCredentials": true};
    let reply = client.run(&wanted.name.database, &question)?;
    let found = documents(&reply, "users")?.pop().map(User::from_description).transpose()?;
    Ok(found.is_some_and(|found| User { id: wanted.id, revision: wanted.revision, ..found } == wanted))
}
