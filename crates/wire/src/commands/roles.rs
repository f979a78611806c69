//! MongoDB's commands about roles.
//!
//! Invariant: nobody puts a privilege or a role into a role without the right to grant it in its database, or in `admin`
//! if it lies in no one database.

use std::collections::BTreeSet;

use bson::{RawArray, RawArrayBuf, RawBsonRef, RawDocumentBuf, cstr};
use waybill_catalog::{ADMIN_DATABASE, Action, CustomRole, Principals, Privileges, Role, RoleName};
use waybill_document::{Code, Error};
use waybill_router::{Operation, Result};

use super::users::{one_or_many, room};
use crate::arguments::LooseBool;
use crate::call::{Call, check_database};
use crate::long_reply::LongReply;

pub(super) async fn create_role(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let name = subject(call)?;
    let privileges = privileges(call, Action::GrantRole)?.ok_or_else(|| call.arguments.missing("privileges"))?;
    let inherited = role_names(call, Action::GrantRole)?.ok_or_else(|| call.arguments.missing("roles"))?;
    super::users::refuse_restrictions(call)?;
    call.finish_arguments()?;
    let role = call.worker().new_role(name, privileges, find_roles(operation, &inherited).await?.0);
    role.check()?;
    operation.access().create_role(role, room(call)).await
}

pub(super) async fn update_role(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let name = subject(call)?;
    let (privileges, inherited) = (privileges(call, Action::GrantRole)?, role_names(call, Action::GrantRole)?);
    super::users::refuse_restrictions(call)?;
    // Our own, for a restore: two grants that raced may have left a cycle.
    let checks_cycles = call.arguments.optional("checkCycles")?.unwrap_or(true);
    call.finish_arguments()?;
    if privileges.is_none() && inherited.is_none() {
        return Err(Error::new(Code::BadValue, "Must specify at least one field to update in updateRole").into());
    }
    let inherited = match inherited {
        Some(names) if checks_cycles => Some(find_inherited(operation, &name, &names).await?),
        Some(names) => Some(find_roles(operation, &names).await?.0),
        None => None,
    };
    let change = |role: &mut CustomRole| {
        privileges.iter().for_each(|privileges| role.privileges.clone_from(privileges));
        inherited.iter().for_each(|roles| role.roles.clone_from(roles));
    };
    change_role(call, operation, &name, change).await
}

/// `grantPrivilegesToRole` and `revokePrivilegesFromRole`.
pub(super) async fn change_privileges(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (name, action) = (subject(call)?, granting_or_revoking(call));
    let given = privileges(call, action)?.filter(|it| it.resources().next().is_some());
    let given = given.ok_or_else(|| needs_some(call, "privileges"))?;
    call.finish_arguments()?;
    let change = if action == Action::GrantRole { Privileges::grant } else { Privileges::revoke };
    change_role(call, operation, &name, |role| change(&mut role.privileges, &given)).await
}

/// `grantRolesToRole` and `revokeRolesFromRole`.
pub(super) async fn change_inherited(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let (name, action) = (subject(call)?, granting_or_revoking(call));
    let names = role_names(call, action)?.filter(|it| !it.is_empty()).ok_or_else(|| needs_some(call, "roles"))?;
    call.finish_arguments()?;
    let added = match action {
        Action::GrantRole => find_inherited(operation, &name, &names).await?,
        _ => find_roles(operation, &names).await.map(|_| Vec::new())?,
    };
    let change = |role: &mut CustomRole| {
        role.roles.retain(|role| !names.contains(&role.name));
        role.roles.extend_from_slice(&added);
    };
    change_role(call, operation, &name, change).await
}

pub(super) async fn drop_role(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let name = subject(call)?;
    call.finish_arguments()?;
    match operation.access().drop_roles(std::slice::from_ref(&name)).await? {
        0 => Err(not_found(&name).into()),
        _ => Ok(()),
    }
}

pub(super) async fn drop_all_roles(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    call.finish_arguments()?;
    let names = custom_names(&operation.access().list_roles([call.database.to_owned()].into()).await?, call.database);
    call.reply.count("n", operation.access().drop_roles(&names).await?);
    Ok(())
}

pub(super) async fn roles_info(call: &mut Call<'_>, operation: &mut Operation) -> Result<()> {
    let shows_built_in = call.arguments.loose_flag("showBuiltinRoles")?;
    let shows_privileges = call.arguments.loose_flag("showPrivileges")?;
    call.arguments.ignore::<LooseBool>(&["showAuthenticationRestrictions"])?;
    let wants_all = call.subject::<i64>() == Ok(1);
    call.finish_arguments()?;
    let (names, known) = if wants_all {
        call.require(|user| user.may(Action::ViewRole, call.database))?;
        let known = operation.access().list_roles([call.database.to_owned()].into()).await?;
        let mut names = custom_names(&known, call.database);
        names.extend(Role::all_in(call.database).filter(|_| shows_built_in).map(|role| role.name));
        (names, known)
    } else {
        let names = read_names(call, call.subject.get())?;
        for name in &names {
            call.require(|user| user.may(Action::ViewRole, &name.database) || user.has_role(name))?;
        }
        let known = operation.access().list_roles(databases_of(&names)).await?;
        (names, known)
    };
    let mut found = LongReply::new(call);
    for role in names.iter().filter_map(|name| known.role(name).ok()) {
        found.push(Some(describe(&role, &known, shows_privileges))).await?;
    }
    found.write(call.reply, "roles");
    Ok(())
}

fn describe(role: &Role, known: &Principals, shows_privileges: bool) -> RawDocumentBuf {
    let custom = known.custom_role(&role.name);
    let direct = custom.map_or(&[][..], |custom| &custom.roles);
    let inherited = known.reached_from(direct);
    let mut document = role.to_document();
    document.append(cstr!("isBuiltin"), role.is_built_in());
    document.append(cstr!("roles"), listed(direct));
    document.append(cstr!("inheritedRoles"), listed(&inherited.roles(direct)));
    if custom.is_some() {
        document.append(cstr!("_id"), format!("{}.{}", role.name.database, role.name.role));
    }
    if shows_privileges {
        let own = custom.map_or_else(|| role.built_in_privileges(), |custom| custom.privileges.clone());
        let mut all_privileges = inherited.privileges(direct);
        all_privileges.grant(&own);
        document.append(cstr!("privileges"), own.to_array());
        document.append(cstr!("inheritedPrivileges"), all_privileges.to_array());
    }
    document
}

pub(super) fn listed(roles: &[Role]) -> RawArrayBuf {
    roles.iter().map(Role::to_document).collect()
}

/// `change` is called again if someone else changes the role meanwhile.
async fn change_role(
    call: &Call<'_>,
    operation: &mut Operation,
    name: &RoleName,
    change: impl Fn(&mut CustomRole),
) -> Result<()> {
    loop {
        let known = operation.access().list_roles([name.database.clone()].into()).await?;
        let before = known.custom_role(name).ok_or_else(|| not_found(name))?;
        let mut role = before.clone();
        change(&mut role);
        role.check()?;
        if operation.access().replace_role(before, role, room(call)).await? {
            return Ok(());
        }
    }
}

/// The roles, each once, and what they were found among.
pub(super) async fn find_roles(operation: &mut Operation, names: &[RoleName]) -> Result<(Vec<Role>, Principals)> {
    let (known, mut seen) = (operation.access().list_roles(databases_of(names)).await?, BTreeSet::new());
    let roles = names.iter().filter(|name| seen.insert(*name)).map(|name| known.role(name));
    Ok((roles.collect::<Result<_, _>>()?, known))
}

/// As `find_roles`, for the role `name` to inherit from.
async fn find_inherited(operation: &mut Operation, name: &RoleName, names: &[RoleName]) -> Result<Vec<Role>> {
    let (roles, known) = find_roles(operation, names).await?;
    if known.reached_from(&roles).custom.iter().any(|role| role.name == *name) {
        return Err(Error::new(Code::InvalidRoleModification, format!("{name} would inherit from itself")).into());
    }
    Ok(roles)
}

/// Takes `roles`, if the user may grant or revoke them, as `action` says.
pub(super) fn role_names(call: &mut Call, action: Action) -> Result<Option<Vec<RoleName>>, Error> {
    let Some(given) = call.arguments.optional("roles")? else { return Ok(None) };
    let names = read_names(call, RawBsonRef::Array(given))?;
    require_control(call, action, names.iter().map(|name| name.database.as_str()))?;
    Ok(Some(names))
}

fn privileges(call: &mut Call, action: Action) -> Result<Option<Privileges>, Error> {
    let Some(given) = call.arguments.optional::<&RawArray>("privileges")? else { return Ok(None) };
    let privileges = Privileges::parse(given)?;
    require_control(call, action, privileges.resources().map(|it| it.database().unwrap_or(ADMIN_DATABASE)))?;
    Ok(Some(privileges))
}

pub(super) fn require_control<'a>(
    call: &Call,
    action: Action,
    mut databases: impl Iterator<Item = &'a str>,
) -> Result<(), Error> {
    call.require(|user| user.may_on_any_database(action) || databases.all(|database| user.may(action, database)))
}

pub(super) fn granting_or_revoking(call: &Call) -> Action {
    if call.name.starts_with("grant") { Action::GrantRole } else { Action::RevokeRole }
}

pub(super) fn needs_some(call: &Call, field: &str) -> Error {
    Error::new(Code::BadValue, format!("{} requires a non-empty '{field}' array", call.name))
}

fn subject(call: &Call) -> Result<RoleName, Error> {
    check_database(call.database)?;
    let name = RoleName::new(call.subject()?, call.database);
    name.check().map(|()| name)
}

fn read_names<'a>(call: &Call<'a>, given: RawBsonRef<'a>) -> Result<Vec<RoleName>, Error> {
    Ok(one_or_many(call, given, "role")?.into_iter().map(|(role, database)| RoleName::new(role, database)).collect())
}

/// Those that must be read to find these.
fn databases_of(names: &[RoleName]) -> BTreeSet<String> {
    names.iter().filter(|name| Role::built_in(name).is_none()).map(|name| name.database.clone()).collect()
}

fn custom_names(known: &Principals, database: &str) -> Vec<RoleName> {
    known.custom_roles().into_iter().map(|role| role.name.clone()).filter(|name| name.database == database).collect()
}

fn not_found(name: &RoleName) -> Error {
    Error::new(Code::RoleNotFound, format!("Role {name} not found"))
}
