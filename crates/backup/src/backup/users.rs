//! Restoring users.

use anyhow::{Context, Result, ensure};
use bson::raw::CStr;
use bson::{RawDocument, RawDocumentBuf, cstr, rawdoc};
use waybill_catalog::User;

use crate::client::{ADMIN, Client, code_of, documents};

const USER_EXISTS: i32 = 51003;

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
