"""Roles of many resources, and users of many roles."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
import test_authentication as authentication
from harness import fails
from test_roles import on

cluster, client, user = authentication.cluster, authentication.client, authentication.user


def side_by_side(action, items):
    """Each change waits for every router to hear of it."""
    with ThreadPoolExecutor(40) as pool:
        return list(pool.map(action, items))


@pytest.fixture
def large(db):
    """A role that may read and insert into `part0_0` and so on to `part39_999`."""
    parts = [f"part{number}" for number in range(40)]
    for part in parts:
        db.command("createRole", part, roles=[], privileges=[on(db, f"{part}_{number}", "find insert") for number in range(1000)])
    db.command("createRole", "large", roles=parts, privileges=[])
    yield "large"
    db.command("dropAllRolesFromDatabase")


def test_descriptions_stop_once_no_reply_could_hold_them(db, user, large):
    name = user(large).user_name
    for command, subject, field in [("rolesInfo", large, "roles"), ("usersInfo", name, "users")]:
        [described] = db.command(command, subject, showPrivileges=True)[field]
        assert (len(described["inheritedPrivileges"]), len(described["inheritedRoles"])) == (40_000, 40 + (field == "users"))
        refusal = db.command(command, [subject] * 30, showPrivileges=True, check=False)
        assert (refusal["code"], "ask about fewer" in refusal["errmsg"]) == (10334, True)


def test_checking_a_commands_rights_has_a_budget(db, user, large):
    def write(holder, names):
        listed = [{"ns": f"{db.name}.part{number % 40}_{number % 997}"} for number in range(names)]
        return holder.admin.command("bulkWrite", ops=[{"insert": 0, "document": {}}], nsInfo=listed)["nInserted"]

    narrow = user(large)
    assert write(narrow, 500) == write(user("readWrite", large), 20_000) == 1
    with fails(146):
        write(narrow, 20_000)
    assert db.part0_0.count_documents({}) == 2


@pytest.mark.parametrize("command", ["grantRolesToUser", "updateUser"])
def test_granted_roles_count_towards_a_databases_room(db, user, command):
    owned, roles = user("dbOwner")[db.name], [os.urandom(250).hex() for _ in range(240)]
    side_by_side(lambda role: db.command("createRole", role, roles=[], privileges=[]), roles)
    for name in "abcd":
        owned.command("createUser", name, pwd="secret", roles=[])
    replies = side_by_side(lambda name: owned.command(command, name, roles=roles, check=False), "abcd")
    assert sorted(reply.get("code", 0) for reply in replies) == [0, 2, 2, 2]
    side_by_side(lambda name: db.command(command, name, roles=roles), "abcd")
    owned.command("revokeRolesFromUser", "a", roles=roles[1:])
    assert [len(it["roles"]) for it in owned.command("usersInfo", ["a", "b"])["users"]] == [1, 240]
    side_by_side(db.command, ["dropAllRolesFromDatabase", "dropAllUsersFromDatabase"])
