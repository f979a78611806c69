//! MongoDB's commands about users.
//!
//! Invariant: nobody grants, revokes or takes over a role without the right to do so in that role's
//! database. Setting a password takes over all the user's roles.

use bson::{RawBsonRef, RawDocument, cstr};
use waybill_catalog::{Action, User, UserName};
use waybill_document::{Code, Error, Filter, trusted};
use waybill_protocol::Document;
use waybill_router::{Operation, Result, UserRoom};
use waybill_scram::{MECHANISM, Verifier};

use super::roles::{find_roles, granting_or_revoking, listed, needs_some, require_control, role_names};
use crate::arguments::LooseBool;
use crate::call::{Call, check_database};
use crate::long_reply::LongReply;

pub(super) async fn create_user(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let name = subject(call)?;
    name.check()?;
    let roles = role_names(call, Action::GrantRole)?.ok_or_else(|| call.arguments.missing("roles"))?;
    let custom_data = custom_data(call)?;
    let verifier = verifier(call)?.ok_or_else(|| bad_value("Must provide a 'pwd' field for all user documents"))?;
    call.finish_arguments()?;
    let (roles, _) = find_roles(operation, &roles).await?;
    let user = User { roles, custom_data, ..call.worker().new_user(name, verifier) };
    operation.access().create_user(user, room(call)).await
}

/// There is no limit for one who could become `root`, as a restore can.
pub(super) fn room(call: &Call) -> UserRoom {
    if call.user_may(|user| user.may_on_any_database(Action::GrantRole)) {
        UserRoom::Unlimited
    } else {
        UserRoom::Limited
    }
}

pub(super) async fn update_user(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let name = subject(call)?;
    let changes_own = |call: &Call, action| call.user_may(|user| user.name == name && user.may(action, call.database));
    for (field, anyones, own) in [
        ("pwd", Action::ChangePassword, Action::ChangeOwnPassword),
        ("credentials", Action::ChangePassword, Action::ChangeOwnPassword),
        ("customData", Action::ChangeCustomData, Action::ChangeOwnCustomData),
        ("unsetCustomData", Action::ChangeCustomData, Action::ChangeOwnCustomData),
        ("roles", Action::RevokeRole, Action::RevokeRole),
    ] {
        if call.arguments.peek(field).is_some() && !changes_own(call, own) {
            call.require(|user| user.may(anyones, call.database))?;
        }
    }
    let (roles, custom_data, verifier) = (role_names(call, Action::GrantRole)?, custom_data(call)?, verifier(call)?);
    // Our own, for a restore: MongoDB can only empty it.
    let sets_custom_data = call.arguments.flag("unsetCustomData")? || custom_data.is_some();
    call.finish_arguments()?;
    if roles.is_none() && !sets_custom_data && verifier.is_none() {
        return Err(bad_value("Must specify at least one field to update in updateUser").into());
    }
    let roles = match roles {
        Some(names) => Some(find_roles(operation, &names).await?.0),
        None => None,
    };
    let takes_over = verifier.is_some() && !changes_own(call, Action::ChangeOwnPassword);
    let change = |user: &mut User| {
        for (applies, action) in [(roles.is_some(), Action::RevokeRole), (takes_over, Action::GrantRole)] {
            let held = user.roles.iter().filter(|_| applies);
            require_control(call, action, held.map(|role| role.name.database.as_str()))?;
        }
        roles.iter().for_each(|roles| user.roles.clone_from(roles));
        verifier.iter().for_each(|verifier| user.verifier.clone_from(verifier));
        if sets_custom_data {
            user.custom_data.clone_from(&custom_data);
        }
        Ok(())
    };
    operation.access().change_user(&name, room(call), change).await
}

/// `grantRolesToUser` and `revokeRolesFromUser`, which need no right to the user's own database.
pub(super) async fn change_roles(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (name, action) = (UserName::new(call.subject()?, call.database), granting_or_revoking(call));
    let names = role_names(call, action)?.filter(|it| !it.is_empty()).ok_or_else(|| needs_some(call, "roles"))?;
    call.finish_arguments()?;
    let (roles, _) = find_roles(operation, &names).await?;
    let change = |user: &mut User| {
        user.roles.retain(|role| !names.contains(&role.name));
        if action == Action::GrantRole {
            user.roles.extend_from_slice(&roles);
        }
        check_count(user.roles.len())
    };
    operation.access().change_user(&name, room(call), change).await
}

pub(super) async fn drop_user(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let name = subject(call)?;
    call.finish_arguments()?;
    match operation.access().drop_users(std::slice::from_ref(&name)).await? {
        0 => Err(Error::new(Code::UserNotFound, format!("User '{name}' not found")).into()),
        _ => Ok(()),
    }
}

pub(super) async fn drop_all_users(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    call.finish_arguments()?;
    let names: Vec<_> =
        operation.access().list_users(Some(call.database)).await?.into_iter().map(|user| user.name).collect();
    call.reply.count("n", operation.access().drop_users(&names).await?);
    Ok(())
}

pub(super) async fn users_info(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let shows_credentials = call.arguments.loose_flag("showCredentials")?;
    let shows_custom_data = call.arguments.optional("showCustomData")?.unwrap_or(true);
    let filter = Filter::parse(trusted(&call.arguments.document_or_empty("filter")?))?;
    let shows_inherited = call.arguments.loose_flag("showPrivileges")?;
    call.arguments.ignore::<LooseBool>(&["showAuthenticationRestrictions"])?;
    let subject = call.subject.get();
    call.finish_arguments()?;

    let mut found = LongReply::new(call);
    let mut offer = async |mut user: User| {
        user.custom_data.take_if(|_| !shows_custom_data);
        let mut document = user.describe();
        if shows_credentials {
            document.append(cstr!("credentials"), user.credentials());
        }
        if shows_inherited {
            document.append(cstr!("inheritedRoles"), listed(&user.inherited.roles(&user.roles)));
            document.append(cstr!("inheritedPrivileges"), user.inherited.privileges(&user.roles).to_array());
        }
        found.push(filter.matches(&document)?.then_some(document)).await
    };
    let (mut users, mut names) = (Vec::new(), Vec::new());
    match subject {
        RawBsonRef::Document(all) if all.get_bool("forAllDBs").unwrap_or(false) => {
            call.require(|user| user.may_on_any_database(Action::ViewUser))?;
            users = operation.access().list_users(None).await?;
        }
        _ if call.subject::<i64>() == Ok(1) => {
            call.require(|user| user.may(Action::ViewUser, call.database))?;
            users = operation.access().list_users(Some(call.database)).await?;
        }
        _ => names = one_or_many(call, subject, "user")?,
    }
    for user in users {
        offer(user).await?;
    }
    // One at a time, since each comes with its own copy of its roles.
    for (user, database) in names {
        let name = UserName::new(user, database);
        call.require(|user| user.may(Action::ViewUser, database) || user.name == name && !shows_credentials)?;
        if let Some(user) = operation.access().find_user(&name).await? {
            offer(user).await?;
        }
    }
    found.write(call.reply, "users");
    Ok(())
}

/// A user or a role, given as a name in the command's database or as `{<field>: name, db}`; or an array of those.
pub(super) fn one_or_many<'a>(
    call: &Call<'a>,
    value: RawBsonRef<'a>,
    field: &str,
) -> Result<Vec<(&'a str, &'a str)>, Error> {
    let one = |value: RawBsonRef<'a>| {
        let both = |fields: &'a RawDocument| fields.get_str(field).ok().zip(fields.get_str("db").ok());
        let named = value.as_str().map(|name| (name, call.database)).or_else(|| both(value.as_document()?));
        let named = named.ok_or_else(|| bad_value(format!("give a {field} as a name, or as {{{field}, db}}")))?;
        check_database(named.1).map(|()| named)
    };
    let all: Vec<_> = match value.as_array() {
        Some(values) => values.into_iter().flatten().take(User::ROLES_MAX + 1).map(one).collect::<Result<_, _>>()?,
        None => vec![one(value)?],
    };
    check_count(all.len()).map(|()| all)
}

fn subject(call: &Call) -> Result<UserName, Error> {
    check_database(call.database)?;
    Ok(UserName::new(call.subject()?, call.database))
}

pub(super) fn refuse_restrictions(call: &mut Call) -> Result<(), Error> {
    match call.arguments.optional::<Vec<Document>>("authenticationRestrictions")? {
        Some(all) if !all.is_empty() => Err(Error::unsupported("authenticationRestrictions")),
        _ => Ok(()),
    }
}

/// From `pwd`, or from the `credentials` that `usersInfo` showed, as when a backup is restored.
fn verifier(call: &mut Call) -> Result<Option<Verifier>, Error> {
    if call.arguments.optional("digestPassword")? == Some(false) {
        return Err(bad_value(format!("Use of {MECHANISM} requires undigested passwords")));
    }
    if call.arguments.optional::<Vec<&str>>("mechanisms")?.is_some_and(|names| !names.contains(&MECHANISM)) {
        return Err(Error::unsupported(format_args!("any mechanism but {MECHANISM}")));
    }
    refuse_restrictions(call)?;
    match (call.arguments.optional("pwd")?, call.arguments.optional("credentials")?) {
        (Some(password), None) => call.worker().new_verifier(password).map(Some),
        (None, credentials) => credentials.map(User::read_credentials).transpose(),
        (Some(_), Some(_)) => Err(bad_value("give either 'pwd' or 'credentials'")),
    }
}

fn custom_data(call: &mut Call) -> Result<Option<Document>, Error> {
    match call.arguments.optional::<Document>("customData")? {
        Some(data) if data.len() > User::CUSTOM_DATA_BYTES_MAX => {
            Err(bad_value(format!("customData may have {} bytes", User::CUSTOM_DATA_BYTES_MAX)))
        }
        data => Ok(data),
    }
}

fn check_count(count: usize) -> Result<(), Error> {
    if count > User::ROLES_MAX {
        Err(bad_value(format!("at most {} users or roles may be listed", User::ROLES_MAX)))
    } else {
        Ok(())
    }
}

fn bad_value(message: impl Into<String>) -> Error {
    Error::new(Code::BadValue, message)
}
