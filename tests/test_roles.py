"""Roles that users define, with rights on single collections and views."""

import pytest
import test_authentication as authentication
from harness import fails, shard
from pymongo import DeleteOne, InsertOne
from test_authentication import ADMIN_PASSWORD, PASSWORD, UNAUTHORIZED
from tools import waybill

cluster, client, user = authentication.cluster, authentication.client, authentication.user
CLUSTER = {"cluster": True}


def on(db, collection, actions):
    return {"resource": {"db": getattr(db, "name", db), "collection": collection}, "actions": actions.split()}


@pytest.fixture
def holder(db, user):
    """Defines the role `own` by the actions on each collection, and gives the database as a user of that role sees it."""

    def make(*roles, whole=None, **actions):
        actions |= {"": whole} if whole else {}
        db.command("createRole", "own", privileges=[on(db, *it) for it in actions.items()], roles=list(roles))
        return user("own")[db.name]

    return make


def refuses(database, *commands):
    for command in commands:
        assert database.command(command, check=False).get("code") == UNAUTHORIZED, command


def aggregate(collection, *stages):
    return {"aggregate": collection, "pipeline": list(stages), "cursor": {}}


def test_an_audit_log_can_only_grow(db, holder):
    shard(db.audit)
    own = holder(audit="find insert", notes="find insert update remove dropCollection createIndex")
    with own.client.start_session() as session:
        session.with_transaction(lambda _: own.audit.insert_many([{"_id": n} for n in range(9)], session=session))
    assert len(list(own.audit.find(batch_size=2))) == 9
    own.notes.insert_one({})
    refuses(
        own,
        {"update": "audit", "updates": [{"q": {}, "u": {"$set": {"a": 1}}}]},
        {"delete": "audit", "deletes": [{"q": {}, "limit": 0}]},
        {"findAndModify": "audit", "remove": True},
        {"drop": "audit"},
        {"dropDatabase": 1},
        {"createIndexes": "audit", "indexes": [{"key": {"at": 1}, "name": "at", "expireAfterSeconds": 0}]},
        {"insert": "audit", "documents": [{}], "bypassDocumentValidation": True},
        {"find": "other"},
        aggregate("notes", {"$out": "audit"}),
        aggregate("notes", {"$merge": "audit"}),
        aggregate("notes", {"$unionWith": "other"}),
    )
    refuses(own.client.admin, {"renameCollection": own.notes.full_name, "to": own.audit.full_name, "dropTarget": True})
    with pytest.raises(Exception) as caught:
        own.client.bulk_write([InsertOne({}, namespace=own.audit.full_name), DeleteOne({}, namespace=own.audit.full_name)])
    assert getattr(caught.value, "error", caught.value).code == UNAUTHORIZED
    assert list(db.audit.find(sort={"_id": 1})) == [{"_id": n} for n in range(9)]


def test_an_upsert_takes_the_right_to_insert(db, holder):
    db.things.insert_one({"_id": 1})
    own = holder(things="find update")
    assert own.things.find_one_and_update({}, {"$set": {"a": 1}}) == {"_id": 1}
    refuses(
        own,
        {"update": "things", "updates": [{"q": {}, "u": {"a": 2}}, {"q": {"_id": 2}, "u": {}, "upsert": True}]},
        {"findAndModify": "things", "query": {"_id": 2}, "update": {}, "upsert": True},
        {"findAndModify": "things", "remove": True},
    )
    assert list(db.things.find()) == [{"_id": 1, "a": 1}]


def test_a_right_on_a_collection_is_none_on_its_database(db, holder):
    own = holder(things="dropDatabase dbStats listCollections createUser createCollection")
    refuses(own, *({name: "things"} for name in ("dropDatabase", "dbStats", "listCollections", "createUser", "getPermit")))


def test_a_view_shows_only_what_it_was_made_to(db, holder):
    db.staff.insert_many([{"_id": n, "pay": 100 + n} for n in range(4)])
    db.create_collection("inner", viewOn="staff", pipeline=[{"$project": {"pay": 0}}])
    db.create_collection("names", viewOn="inner", pipeline=[])
    own = holder(names="find", mine="find", spare="find insert", whole="createCollection collMod renameCollectionSameDB")
    assert list(own.names.find(sort={"_id": 1}, batch_size=2)) == [{"_id": n} for n in range(4)]
    refuses(
        own,
        {"find": "staff"},
        {"find": "inner"},
        {"create": "mine", "viewOn": "staff", "pipeline": []},
        {"create": "mine", "viewOn": "spare", "pipeline": [{"$unionWith": "staff"}]},
        {"collMod": "inner", "viewOn": "staff", "pipeline": []},
        {"listCollections": 1},
    )
    refuses(own.client.admin, {"renameCollection": own.staff.full_name, "to": own.mine.full_name})
    own.command("create", "mine", viewOn="names", pipeline=[])
    assert own.mine.count_documents({}) == 4


@pytest.mark.waybill_only
def test_an_earlier_time_shows_nothing_that_a_view_has_since_hidden(db, holder):
    db.staff.insert_one({"_id": 1, "pay": 100})
    db.create_collection("inner", viewOn="staff", pipeline=[])
    db.create_collection("names", viewOn="inner", pipeline=[])
    before = db.command("insert", "spare", documents=[{}])["operationTime"]
    db.command("collMod", "inner", viewOn="staff", pipeline=[{"$unset": "pay"}])
    after = db.command("insert", "spare", documents=[{}])["operationTime"]
    own = holder(inner="find", names="find", spare="find")
    for command in {"find": "inner"}, {"distinct": "names", "key": "pay"}, aggregate("spare", {"$unionWith": "names"}):
        with fails(246):
            own.command(command, readConcern={"level": "snapshot", "atClusterTime": before})
        assert "'pay'" not in str(own.command(command, readConcern={"level": "snapshot", "atClusterTime": after}))


def test_a_user_lists_only_what_they_have_a_right_on(db, holder):
    for name in ("shown", "hidden"):
        db.create_collection(name)
    own = holder(shown="insert")
    assert own.list_collection_names(authorizedCollections=True) == ["shown"]
    assert own.client.list_database_names() == [db.name]


def test_a_change_to_an_inherited_role_ends_only_what_used_it(db, holder):
    for name in ("kept", "lost"):
        db[name].insert_many({} for _ in range(6))
    db.command("createRole", "base", privileges=[on(db, "lost", "find insert")], roles=[])
    own = holder("base", kept="find")
    kept, lost = own.kept.find(batch_size=2), own.lost.find(batch_size=2)
    next(kept), next(lost)
    with own.client.start_session() as session:
        session.start_transaction()
        own.lost.insert_one({}, session=session)
        db.command("revokePrivilegesFromRole", "base", privileges=[on(db, "lost", "find insert")])
        authentication.eventually(lambda: not own.command("find", "lost", check=False)["ok"], "the right is gone")
        with fails(251, authentication.TRANSIENT):
            session.commit_transaction()
    with fails(UNAUTHORIZED):
        list(lost)
    assert len(list(kept)) == 5 and db.lost.count_documents({}) == 6


def test_a_dropped_role_is_not_a_later_one_of_its_name(db, holder):
    own = holder(things="find")
    db.command("createRole", "heir", privileges=[], roles=["own"])
    db.command("dropRole", "own")
    db.command("createRole", "own", privileges=[], roles=["read"])
    authentication.eventually(lambda: not own.command("find", "things", check=False)["ok"], "the role is gone")
    assert db.command("usersInfo", own.client.user_name)["users"][0]["roles"] == []
    assert db.command("rolesInfo", "heir")["roles"][0]["roles"] == []
    assert db.command("dropAllRolesFromDatabase")["n"] == 2
    assert db.command("rolesInfo", 1)["roles"] == [] and len(db.command("usersInfo", 1)["users"]) == 1


def test_nobody_defines_more_than_they_control(client, db, user):
    own = user("userAdmin")[db.name]
    client.admin.command("createRole", db.name, privileges=[], roles=["root"])
    own.command("createRole", "local", privileges=[], roles=[])
    for privilege in (on("elsewhere", "", "find"), on("", "things", "find"), {"resource": CLUSTER, "actions": ["killop"]}):
        refuses(own, {"createRole": "wide", "privileges": [privilege], "roles": []})
        refuses(own, *({verb: "local", "privileges": [privilege]} for verb in ("updateRole", "grantPrivilegesToRole")))
        with fails(49):
            db.command("grantPrivilegesToRole", "local", privileges=[privilege])
    powerful = [{"role": db.name, "db": "admin"}]
    refuses(own, {"grantRolesToRole": "local", "roles": powerful}, {"grantRolesToUser": own.client.user_name, "roles": powerful})
    with fails(49):
        db.command("grantRolesToRole", "local", roles=powerful)


def test_an_action_on_the_cluster_allows_only_its_command(client, db, user):
    privileges = [{"resource": CLUSTER, "actions": ["serverStatus", "inprog"]}, on("", "", "find changeOwnPassword hostInfo")]
    client.admin.command("createRole", db.name, privileges=privileges, roles=[])
    own, other = user(f"{db.name}@admin"), user()
    assert own.admin.command("serverStatus")["ok"] and own.admin.command("currentOp")["ok"]
    refuses(own.admin, {"hostInfo": 1}, {"getLog": "global"}, {"killAllSessions": []})
    refuses(own.config, {"find": "shards"})
    refuses(own[db.name], {"updateUser": other.user_name, "pwd": "mine"}, {"updateUser": own.user_name, "roles": []})
    assert own[db.name].command("updateUser", own.user_name, pwd=PASSWORD)["ok"]


def test_refining_a_shard_key_takes_the_action_of_that_name(client, db, holder):
    own = holder(refined="refineCollectionShardKey", sharded="enableSharding")
    for name in "refined", "sharded":
        client.admin.command("shardCollection", db[name].full_name, key={"a": 1})
        db[name].create_index([("a", 1), ("b", 1)])
    own.client.admin.command("refineCollectionShardKey", db.refined.full_name, key={"a": 1, "b": 1})
    refuses(own.client.admin, {"refineCollectionShardKey": db.sharded.full_name, "key": {"a": 1, "b": 1}})


@pytest.mark.waybill_only
def test_only_the_role_restore_can_leave_what_passes_for_an_unfinished_restore(db, user):
    anyone = user("readWriteAnyDatabase@admin", "dbAdminAnyDatabase@admin", "clusterManager@admin")
    anyone[db.name].open.insert_one({})
    permit = anyone[db.name].command("getPermit")["permit"]
    closings = [{"create": "closed", "restoring": "adding"}, *({"collMod": "open", "restoring": it} for it in ("replacing", "off"))]
    refuses(anyone[db.name], *closings, *(it | {"permit": permit} for it in closings), {"drop": "open", "permit": permit | {"follower": 1}})
    staging = anyone.waybill_unfinished_restore
    staged = [{"create": "a"}, {"insert": "a", "documents": [{}]}, {"createIndexes": "a", "indexes": [{"key": {"a": 1}, "name": "a"}]}]
    refuses(staging, {"getPermit": 1, "revoke": True}, *(it | {"permit": permit} for it in staged))
    moves = [{"renameCollection": db.open.full_name, "to": staging.a.full_name}, {"shardCollection": staging.a.full_name, "key": {"a": 1}}]
    refuses(anyone.admin, {"updateZoneKeyRange": staging.a.full_name, "min": {"a": 1}, "max": {"a": 2}, "zone": "north"})
    refuses(anyone.admin, *(it | {"permit": permit} for it in moves))
    restorer = user("restore@admin")[db.name]
    restorer.command("create", "closed", restoring="adding")
    restorer.command("drop", "closed")
    lookalike, staging = anyone.WAYBILL_UNFINISHED_RESTORE, restorer.client[staging.name]
    lookalike.a.insert_one({})
    staging.command("create", "a", permit=staging.command("getPermit")["permit"])
    for database in staging, lookalike:
        database.command("dropDatabase")


def test_roles_are_described_and_bad_ones_refused(db, holder):
    db.command("createRole", "base", privileges=[on(db, "a", "find"), on(db, "a", "compact")], roles=["enableSharding"])
    own = holder("base", a="insert")
    inherited = [on(db, "", "enableSharding refineCollectionShardKey"), on(db, "a", "compact find insert")]
    [role] = own.command("rolesInfo", "own", showPrivileges=True)["roles"]
    assert role["privileges"] == [on(db, "a", "insert")] and role["inheritedPrivileges"] == inherited
    assert [it["role"] for it in role["inheritedRoles"]] == ["base", "enableSharding"] and not role["isBuiltin"]
    assert own.command("connectionStatus", showPrivileges=True)["authInfo"]["authenticatedUserPrivileges"] == inherited
    for code, command in [
        (51002, {"createRole": "own", "privileges": [], "roles": []}),
        (2, {"createRole": "read", "privileges": [], "roles": []}),
        (2, {"createRole": "new", "privileges": [on(db, "a", "fnid")], "roles": []}),
        (2, {"createRole": "new", "privileges": [{"resource": {"db": db.name}, "actions": ["find"]}], "roles": []}),
        (31, {"createRole": "new", "privileges": [], "roles": ["missing"]}),
        (49, {"grantRolesToRole": "base", "roles": ["own"]}),
        (49, {"updateRole": "base", "roles": ["base"]}),
        (31, {"dropRole": "missing"}),
        (2, {"dropRole": "read"}),
        (11, {"dropUser": "\0base"}),
    ]:
        assert db.command(command, check=False).get("code") == code, command
    assert [it["role"] for it in db.command("rolesInfo", 1)["roles"]] == ["base", "own"]


def test_a_backup_holds_roles(cluster, client, db, holder, tmp_path):
    db.command("createRole", "z", privileges=[on(db, "things", "find")], roles=[])
    name = holder("z", things="insert").client.user_name
    uri = cluster.uri.replace("//", "//admin@")
    before = db.command("rolesInfo", 1, showPrivileges=True)["roles"]
    waybill("backup", "--uri", uri, "--out", tmp_path, password=ADMIN_PASSWORD)
    db.command("dropRole", "z")
    db.command("dropUser", name)
    waybill("restore", "--uri", uri, "--from", tmp_path, "--drop", "--replace-users", password=ADMIN_PASSWORD)
    assert db.command("rolesInfo", 1, showPrivileges=True)["roles"] == before
    with cluster.router(0, username=name, password=PASSWORD, authSource=db.name) as restored:
        assert restored[db.name].things.find_one() is None
        refuses(restored[db.name], {"find": "other"})


@pytest.mark.parametrize("wider", ["read", {"role": "readAnyDatabase", "db": "admin"}])
def test_work_outlasts_a_wider_role_that_it_does_not_need(db, holder, wider):
    db.things.insert_many({} for _ in range(9))
    own = holder(things="find")
    db.command("grantRolesToUser", own.client.user_name, roles=[wider])
    cursor = own.things.find(batch_size=2)
    cursor.next()
    with own.client.start_session() as session, session.start_transaction():
        own.things.find_one(session=session)
        db.command("revokeRolesFromUser", own.client.user_name, roles=[wider])
        assert len(list(cursor)) + 1 == own.things.count_documents({}, session=session) == 9
