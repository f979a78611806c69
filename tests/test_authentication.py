"""Users, roles, and what belongs to a user, on a cluster with auth=true."""

import contextlib
import datetime
import json
import os
import stat
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest
import raw
from bson import Binary, Int64, Timestamp
from harness import TRANSIENT, WAYBILL, Cluster, as_a_tool, eventually, fails, shard, status, transaction_id
from pymongo import InsertOne

ADMIN_PASSWORD, PASSWORD = "admin-s3cret", "user-s3cret"
UNAUTHORIZED, LOGIN_FAILED = 13, 18


@pytest.fixture(scope="module")
def cluster():
    with contextlib.ExitStack() as stack:
        with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=ADMIN_PASSWORD):
            running = stack.enter_context(Cluster.running(groups=2, settings={"auth": "true"}))
        yield running


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.router(0, username="admin", password=ADMIN_PASSWORD) as admin:
        yield admin


@pytest.fixture
def user(cluster, client, db):
    """Makes a user through one router, and logs it in to the other. A role is of the test's database, or `role@db`."""
    with contextlib.ExitStack() as stack:

        def make(*roles, password=PASSWORD, name=None):
            name = name or uuid.uuid4().hex
            roles = [dict(zip(("role", "db"), role.split("@"))) if "@" in role else role for role in roles]
            db.command("createUser", name, pwd=password, roles=roles)
            connected = stack.enter_context(cluster.router(1, username=name, password=password, authSource=db.name))
            connected.user_name = name
            return connected

        yield make


def test_a_stranger_may_only_say_hello(cluster, client):
    allowed = {"hello", "isMaster", "ping", "buildInfo", "connectionStatus", "saslStart", "saslContinue", "logout"}
    with raw.Connection(cluster.ports[0]) as connection:
        for name in client.admin.command("listCommands")["commands"]:
            reply = connection.command("admin", {name: 1})
            assert (reply.get("code") == UNAUTHORIZED) == (name not in allowed), (name, reply)


def test_a_duplicate_key_is_shown_only_to_a_user_who_may_read_it(db, user):
    db.things.insert_many({"card": "4111-secret"} for _ in range(2))
    build = {"createIndexes": "things", "indexes": [{"key": {"card": 1}, "name": "card_1", "unique": True}]}
    shard_it = {"shardCollection": db.things.full_name, "key": {"card": 1}, "unique": True}
    blind = user("dbAdmin", "enableSharding")
    refusal = blind[db.name].command(build, check=False)
    assert refusal["code"] == 11000 and "card_1" in refusal["errmsg"] and "secret" not in str(refusal)
    refusal = blind.admin.command(shard_it, check=False)
    assert not refusal["ok"] and "secret" not in str(refusal)
    assert user("dbOwner")[db.name].command(build, check=False)["keyValue"] == {"card": "4111-secret"}


def test_a_change_stream_needs_the_right_to_read_all_that_it_watches(db, user):
    reader, monitor = user("read"), user("clusterMonitor@admin")
    for target in (reader, reader.elsewhere, reader.elsewhere.things, monitor, monitor[db.name]):
        with fails(UNAUTHORIZED):
            target.watch()
    with user("readAnyDatabase@admin").watch() as wide, reader[db.name].watch() as stream:
        user("read")
        db.things.insert_one({"_id": 1})
        assert next(wide)["fullDocument"] == next(stream)["fullDocument"] == {"_id": 1}
        db.command("revokeRolesFromUser", reader.user_name, roles=["read"])
        eventually(lambda: not reader[db.name].command("find", "things", check=False)["ok"], "the role is gone")
        db.things.insert_one({"_id": 2})
        with fails(UNAUTHORIZED):
            next(stream)


def test_a_failed_index_does_not_quote_an_array(db, user):
    db.things.insert_one({"lines": [{"0": "first", "payee": "secret"}]})
    build = {"createIndexes": "things", "indexes": [{"key": {"lines.0": 1}, "name": "first"}]}
    refusal = user("dbAdmin")[db.name].command(build, check=False)
    assert refusal["code"] == 16746 and "secret" not in str(refusal)


def test_only_a_reader_may_try_a_filter_on_documents(db, user):
    db.things.insert_one({"card": "4111"})
    blind, owner = user("dbAdmin")[db.name], user("dbOwner")[db.name]
    answers = []
    for guess in ("4", "5"):
        blind.command("collMod", "things", validator={"card": {"$gte": guess}}, validationAction="warn")
        answers.append({name: value for name, value in blind.command("validate", "things").items() if "Time" not in name})
    assert answers[0] == answers[1] and answers[0]["valid"]
    with fails(13):
        blind.command("validate", "things", digest=True)
    assert owner.command("validate", "things")["nNonCompliantDocuments"] == 1
    with fails(UNAUTHORIZED, mentioning="partialFilterExpression"):
        blind.things.create_index("other", partialFilterExpression={"card": {"$gte": "5"}})
    owner.things.create_index("other", partialFilterExpression={"card": {"$gte": "5"}})


def test_a_user_without_roles_reaches_nothing(client, db, user):
    nobody = user()
    harmless = {"hello", "isMaster", "ping", "buildInfo", "connectionStatus", "isdbgrid", "listCommands"}
    for name in set(client.admin.command("listCommands")["commands"]) - harmless - {"logout", "listDatabases"}:
        for database, subject in ((db, "things"), (client.admin, f"{db.name}.things"), (client.admin, 1)):
            reply = nobody[database.name].command({name: subject}, check=False)
            assert not reply["ok"] or name == "startSession" or reply.get("users") == [], (name, reply)
    db.things.insert_one({})
    assert nobody.list_database_names() == []


def test_a_wrong_password_and_an_unknown_user_fail_alike(cluster):
    for name in ("admin", "nobody", "__operator"):
        with cluster.router(1, username=name, password="wrong") as stranger:
            with fails(LOGIN_FAILED, mentioning="Authentication failed."):
                stranger.admin.command("ping")


def test_a_login_starts_inside_the_handshake(cluster):
    start = {"saslStart": 1, "mechanism": "SCRAM-SHA-256", "payload": b"n,,n=admin,r=abc", "db": "admin"}
    with raw.Connection(cluster.ports[0]) as connection:
        reply = connection.command("admin", {"hello": 1, "saslSupportedMechs": "admin.admin", "speculativeAuthenticate": start})
        assert reply["saslSupportedMechs"] == ["SCRAM-SHA-256"]
        assert reply["speculativeAuthenticate"]["payload"].startswith(b"r=abc")
        assert connection.command("admin", {"listDatabases": 1})["code"] == UNAUTHORIZED
        assert connection.command("admin", {"saslContinue": 1, "payload": b""})["code"] == LOGIN_FAILED
        assert connection.command("admin", {"listDatabases": 1})["code"] == UNAUTHORIZED


def test_passwords_are_prepared_and_names_are_not(cluster, db, user):
    user("read", name="a,b=\u2168", password="I\u00adX")
    with cluster.router(0, username="a,b=\u2168", password="\u2168", authSource=db.name) as same:
        assert same[db.name].things.find_one() is None
    with fails(2):
        db.command("createUser", "bell", pwd="\u0007", roles=[])


ACTIONS = {
    "read": lambda db: db.things.find_one(),
    "write": lambda db: db.things.insert_one({}),
    "index": lambda db: db.things.create_index("a"),
    "users": lambda db: db.command("usersInfo", 1),
    "other": lambda db: db.client.elsewhere.things.find_one(),
    "monitor": lambda db: db.client.admin.command("serverStatus"),
    "config": lambda db: db.client.config.shards.find_one(),
    "shard": lambda db: db.client.admin.command("enableSharding", db.name),
    "drop": lambda db: db.command("dropDatabase"),
}
ROLES = {
    "read": "read",
    "readWrite": "read write index",
    "dbAdmin": "index drop",
    "userAdmin": "users",
    "dbOwner": "read write index users drop",
    "readAnyDatabase@admin": "read other",
    "readWriteAnyDatabase@admin": "read write index other",
    "userAdminAnyDatabase@admin": "users",
    "clusterMonitor@admin": "monitor config",
    "clusterAdmin@admin": "monitor config shard drop",
    "root@admin": " ".join(ACTIONS),
}


@pytest.mark.parametrize("role", ROLES)
def test_a_role_allows_just_what_it_should(db, user, role):
    own = user(role)[db.name]
    for name, action in ACTIONS.items():
        with contextlib.nullcontext() if name in ROLES[role].split() else fails(UNAUTHORIZED):
            action(own)


def test_every_namespace_that_a_command_reaches_is_checked(db, user):
    reader, writer = user("read")[db.name], user("readWrite")
    foreign = {"db": "elsewhere", "coll": "things"}
    join = {"$lookup": {"from": "system.users", "pipeline": [], "as": "x"}}
    nested = {"$facet": {"a": [{"$unionWith": {"coll": "things", "pipeline": [join]}}]}}
    for stage in ({"$out": "copy"}, {"$merge": "copy"}, {"$unionWith": "system.users"}):
        with fails(UNAUTHORIZED):
            reader.things.aggregate([stage])
    for stage in ({"$out": foreign}, {"$merge": {"into": foreign}}, join, nested):
        with fails(UNAUTHORIZED):
            writer[db.name].things.aggregate([stage])
        with fails(UNAUTHORIZED):
            writer[db.name].command("explain", {"aggregate": "things", "pipeline": [stage], "cursor": {}})
    with fails(UNAUTHORIZED):
        reader.command("explain", {"delete": "things", "deletes": [{"q": {}, "limit": 1}]})
    assert reader.command("explain", {"find": "things"})["ok"]
    # A user who may not read cannot get at documents by starting from somewhere else.
    blind = user("dbAdmin")[db.name]
    with fails(UNAUTHORIZED):
        blind.aggregate([{"$documents": [{}]}, {"$lookup": {"from": "things", "pipeline": [], "as": "x"}}])
    with fails(UNAUTHORIZED):
        writer.admin.command("renameCollection", "elsewhere.things", to=f"{db.name}.stolen")

    own, other = (InsertOne({}, namespace=f"{name}.things") for name in (db.name, "elsewhere"))
    with pytest.raises(Exception) as caught:
        writer.bulk_write([own, other])
    assert getattr(caught.value, "error", caught.value).code == UNAUTHORIZED
    writes = {"ops": [{"insert": 0, "document": {}}], "nsInfo": [{"ns": "elsewhere.things"}]}
    assert writer.admin.command({"bulkWrite": 1, **writes}, check=False)["code"] == UNAUTHORIZED
    assert db.things.count_documents({}) == 0
    assert writer.bulk_write([own]).inserted_count == 1


def test_the_catalog_is_out_of_even_roots_reach(client):
    for name in ("users", "keys", "groups", "collections"):
        assert client.catalog[name].find_one() is None and client.config[f"system.{name}"].find_one() is None
    client.catalog.users.insert_one({"_id": "admin.admin"})
    client.drop_database("catalog")
    assert [found["user"] for found in client.admin.command("usersInfo", "admin")["users"]] == ["admin"]


def test_nobody_gains_a_role_that_they_do_not_control(db, user):
    manager, powerful = user("userAdmin"), user("root@admin")
    own, root = manager[db.name], [{"role": "root", "db": "admin"}]
    own.command("createUser", "clerk", pwd=PASSWORD, roles=["readWrite"])
    for command in (
        {"createUser": "evil", "pwd": PASSWORD, "roles": root},
        {"grantRolesToUser": manager.user_name, "roles": root},
        {"updateUser": "clerk", "roles": root},
        {"updateUser": powerful.user_name, "pwd": "mine now"},
        {"usersInfo": {"forAllDBs": True}},
    ):
        with fails(UNAUTHORIZED):
            own.command(command)
    with fails(51003):
        own.command("createUser", "clerk", pwd=PASSWORD, roles=[])
    with fails(31):
        own.command("grantRolesToUser", "clerk", roles=["root"])
    assert "credentials" not in own.command("usersInfo", "clerk")["users"][0]


def test_changes_to_a_user_reach_connections_on_another_router(cluster, db, user):
    clerk = user("readWrite")
    name, things = clerk.user_name, clerk[db.name].things
    things.insert_many({} for _ in range(5))
    cursor = things.find(batch_size=1)
    next(cursor)

    def is_denied():
        return clerk[db.name].command("find", "things", check=False).get("code") == UNAUTHORIZED

    db.command("revokeRolesFromUser", name, roles=["readWrite"])
    eventually(is_denied, "the role is gone")
    with fails(UNAUTHORIZED):
        next(cursor)
    db.command("updateUser", name, pwd="another", roles=["read"])
    eventually(lambda: not is_denied(), "the role is there")
    with cluster.router(1, username=name, password=PASSWORD, authSource=db.name) as old, fails(LOGIN_FAILED):
        old.admin.command("ping")

    db.command("dropUser", name)
    db.command("createUser", name, pwd="a third", roles=["read"])
    eventually(is_denied, "the user is gone")


@pytest.mark.parametrize("in_transaction", [False, True])
def test_a_command_that_outlasts_its_role_leaves_nothing_open(cluster, db, user, in_transaction):
    db.things.insert_many({} for _ in range(5))
    leaver = user("read")
    hold = {"failCommands": ["aggregate"], "blockConnection": True, "blockTimeMS": 2500}
    read = {"aggregate": 1, "pipeline": [{"$documents": []}, {"$unionWith": "things"}], "cursor": {"batchSize": 1}}
    with (
        cluster.router(1, username="admin", password=ADMIN_PASSWORD) as admin,
        ThreadPoolExecutor() as pool,
        leaver.start_session() as session,
    ):
        admin.admin.command("configureFailPoint", "failCommand", mode={"times": 1}, data=hold)
        if in_transaction:
            session.start_transaction()
        first = pool.submit(leaver[db.name].command, read, session=session)
        question = {"currentOp": 1, "command.aggregate": 1}
        eventually(lambda: first.done() or admin.admin.command(question)["inprog"], "it has been let in")
        admin[db.name].command("revokeRolesFromUser", leaver.user_name, roles=["read"])
        with fails(251, TRANSIENT) if in_transaction else fails(43):
            leaver[db.name].command("getMore", first.result()["cursor"]["id"], collection="$cmd.aggregate", session=session)


@pytest.mark.parametrize("role", ["readWrite", "root@admin"])
def test_losing_a_role_ends_only_what_needed_it(cluster, client, db, user, role):
    shop = client[f"{db.name}-shop"]
    for database in (db, shop):
        database.things.insert_many({} for _ in range(5))
    victim, lent = user(role), [{"role": "read", "db": shop.name}]
    db.command("grantRolesToUser", victim.user_name, roles=lent)
    cursors, sessions = [], [victim.start_session() for _ in range(2)]
    for name, session in zip((db.name, shop.name), sessions):
        cursors.append(victim[name].aggregate([{"$documents": []}, {"$unionWith": "things"}], batchSize=1))
        session.start_transaction()
        victim[name].things.find_one(session=session)
        victim[db.name].things.insert_one({}, session=session)

    with cluster.router(1, username="admin", password=ADMIN_PASSWORD) as admin:
        admin[db.name].command("revokeRolesFromUser", victim.user_name, roles=lent)
    assert len(list(cursors[0])) == 5
    sessions[0].commit_transaction()
    with fails(43) if role == "readWrite" else contextlib.nullcontext():
        list(cursors[1])
    with fails(251, TRANSIENT, mentioning="lost a role") if role == "readWrite" else contextlib.nullcontext():
        sessions[1].commit_transaction()
    client.drop_database(shop)


def test_credentials_can_be_copied_without_the_password(cluster, db, user):
    (shown,) = db.command("usersInfo", user("read").user_name, showCredentials=True)["users"]
    db.command("createUser", "copy", credentials=shown["credentials"], roles=shown["roles"])
    with cluster.router(0, username="copy", password=PASSWORD, authSource=db.name) as copy:
        assert copy.admin.command("connectionStatus")["authInfo"]["authenticatedUserRoles"] == shown["roles"]


def test_a_transaction_belongs_to_its_user(client, db, user):
    alice, bob = user("readWrite"), user("readWrite")
    shard(db.things)
    with alice.start_session() as session, bob.start_session() as forged:
        assert forged.session_id != session.session_id
        forged._server_session.session_id = session.session_id
        with session.start_transaction():
            alice[db.name].things.insert_many(({"_id": key} for key in range(10)), session=session)
            identity = transaction_id(session)
            inside = {"txnNumber": identity["transactionNumber"], "autocommit": False}
            for database, command in ((db.name, {"find": "things"}), ("admin", {"commitTransaction": 1})):
                assert bob[database].command({**command, **inside}, session=forged, check=False)["code"] == 251
            bob.admin.command({"abortTransaction": 1, **inside}, session=forged, check=False)
            bob.admin.command("killSessions", [session.session_id])
            bob.admin.command("killSessions", [])
            with fails(UNAUTHORIZED):
                status(bob, identity)
            bobs_own = {**identity, "user": {"user": bob.user_name, "db": db.name}}
            assert status(bob, bobs_own) == "aborted"
    assert db.things.count_documents({}) == 10
    assert (status(alice, identity), status(bob, bobs_own)) == ("committed", "aborted")
    named = {**identity, "user": {"user": alice.user_name, "db": db.name}}
    assert status(client, named) == "committed"
    with fails(UNAUTHORIZED):
        status(bob, named)


@pytest.mark.parametrize("names", ["user", "asStored", "nobody"])
def test_the_id_that_current_op_shows_settles_its_transaction(client, db, user, names):
    alice = user("readWrite")
    with alice.start_session() as session:
        session.start_transaction()
        alice[db.name].things.insert_one({}, session=session)
        idle = [{"$currentOp": {"idleSessions": True}}, {"$match": {"type": "idleSession"}}]
        [listed] = alice.admin.aggregate(idle)
        whose = {"user": {"user": {"user": alice.user_name, "db": db.name}}, "asStored": {"asStored": True}, "nobody": {}}[names]
        shown = {"sessionId": listed["lsid"], "transactionNumber": Int64(listed["transaction"]["parameters"]["txnNumber"])}
        assert status(client, shown | whose) == "aborted"
        with fails(251, TRANSIENT):
            session.commit_transaction()


def test_a_user_who_never_existed_has_no_status_and_a_dropped_one_keeps_it(client, db, user):
    alice = user("readWrite")
    committed, aborted = (bill(alice, db, commits) for commits in (True, False))
    with fails(11):
        status(client, committed | {"user": {"user": alice.user_name, "db": "admin"}})
    db.command("dropUser", alice.user_name)
    named = {"user": {"user": alice.user_name, "db": db.name}}
    assert [status(client, it | named) for it in (committed, aborted)] == ["committed", "aborted"]


def bill(client, db, commits=True, session=None):
    """The ID of one transaction, on a new session unless one is given."""
    session = session or client.start_session()
    session.start_transaction()
    client[db.name].invoices.insert_one({}, session=session)
    (session.commit_transaction if commits else session.abort_transaction)()
    return transaction_id(session)


def test_another_users_commit_is_never_called_aborted(client, db, user):
    alice, bob = user("readWrite"), user("readWrite")
    session = alice.start_session()
    committed, aborted = bill(alice, db, session=session), bill(alice, db, commits=False, session=session)
    for identity in (committed, aborted):
        with fails(UNAUTHORIZED, mentioning="another user's"):
            status(bob, identity)
    for asker in (alice, client):
        assert (status(asker, committed), status(asker, aborted)) == ("committed", "aborted")

    # A session's first transaction is known to no group until it writes.
    with alice.start_session() as session, session.start_transaction():
        with fails(UNAUTHORIZED, mentioning="another user's"):
            status(client, transaction_id(session))
        alice[db.name].invoices.insert_one({}, session=session)

    db.command("dropUser", alice.user_name)
    assert status(client, committed) == "committed"


def test_another_users_first_transaction_is_not_called_aborted_before_it_writes(db, user):
    alice, bob = user("readWrite"), user("readWrite")
    with alice.start_session() as session, session.start_transaction():
        alice[db.name].invoices.find_one(session=session)
        identity = transaction_id(session)
        with fails(UNAUTHORIZED, mentioning="another user's"):
            status(bob, identity)
        alice[db.name].invoices.insert_one({}, session=session)
    assert status(alice, identity) == "committed"


@pytest.mark.parametrize("in_transaction", [True, False])
def test_only_its_own_user_can_spend_a_number_of_a_session_that_nobody_has_heard_of(db, user, in_transaction):
    alice, bob = user("readWrite"), user("readWrite")
    invoices = alice[db.name].create_collection("invoices")
    # A session from the pool may have been heard of.
    with alice.start_session() as session:
        session._materialize()
        session._server_session.session_id = {"id": Binary.from_uuid(uuid.uuid4())}
        session._server_session._transaction_id = 0

        def bill(number):
            with session.start_transaction() if in_transaction else contextlib.nullcontext():
                invoices.insert_one({"_id": number}, session=session)

        def numbered(number):
            return {"sessionId": session.session_id, "transactionNumber": Int64(number)}

        with fails(UNAUTHORIZED, mentioning="another user's"):
            status(bob, numbered(1))
        assert status(bob, {**numbered(1), "settle": False}) == "unsettled"
        assert status(bob, {**numbered(1), "user": {"user": bob.user_name, "db": db.name}}) == "aborted"
        assert alice.admin.command({"transactionStatus": 1, **numbered(2)}, session=session)["status"] == "aborted"
        assert status(alice, {**numbered(3), "user": {"user": alice.user_name, "db": db.name}}) == "aborted"
        bill(1)
        for number in 2, 3:
            with fails(251, TRANSIENT) if in_transaction else fails(225):
                bill(number)
        bill(4)
    assert [invoice["_id"] for invoice in invoices.find(sort=[("_id", 1)])] == [1, 4]


def test_a_commit_keeps_its_status_when_logins_are_turned_on_and_off(db):
    def restart(auth):
        cluster.run("down")
        with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=ADMIN_PASSWORD):
            cluster.run("up", "--detach", f"--set=auth={auth}")

    with Cluster.running(groups=2) as cluster:
        with cluster.router(0) as anyone:
            without = bill(anyone, db)
        restart("true")
        with cluster.router(0, username="admin", password=ADMIN_PASSWORD) as admin:
            assert status(admin, without) == "committed"
            logged_in = bill(admin, db)
        restart("false")
        with cluster.router(1) as anyone:
            assert (status(anyone, without), status(anyone, logged_in)) == ("committed", "committed")


def test_a_reader_begins_new_sessions_slowly_since_each_leaves_a_record(db, user):
    reader = user("read")
    sessions, began = [reader.start_session() for _ in range(101)], time.monotonic()
    for session in sessions:
        session.with_transaction(lambda it: reader[db.name].invoices.find_one(session=it))
    assert time.monotonic() - began >= 0.99


def test_a_cursor_belongs_to_its_user(db, user):
    alice, bob = user("read"), user("read")
    db.things.insert_many({} for _ in range(5))
    cursor = alice[db.name].things.find(batch_size=1)
    next(cursor)
    number = Int64(cursor.cursor_id)
    for command in ({"getMore": number, "collection": "things"}, {"killCursors": "things", "cursors": [number]}):
        with fails(UNAUTHORIZED):
            bob[db.name].command(command)
    assert len(list(cursor)) == 4


def test_the_load_generator_logs_in(cluster):
    command = [WAYBILL, "bench", "--uri", cluster.uri.replace("//", "//admin@"), "--json"]
    command += ["--seconds", "1", "--docs", "1000", "--rate", "200"]
    environment = {**os.environ, "WAYBILL_PASSWORD": ADMIN_PASSWORD}
    done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120, check=False)
    assert done.returncode == 0, done.stderr
    assert json.loads(done.stdout)["wrong_answers"] == 0


def test_no_password_reaches_a_log_a_command_line_or_a_disk(cluster, db, user):
    user("read").admin.command("ping")
    db.command("createUser", "typo", pwd=PASSWORD, roles=[], unknown=1, check=False)
    with cluster.router(0, username=PASSWORD, password="swapped") as swapped, fails(LOGIN_FAILED):
        swapped.admin.command("ping")
    command_lines = [Path(f"/proc/{process['pid']}/cmdline") for process in cluster.processes()]
    for path in [*command_lines, *filter(Path.is_file, cluster.directory.rglob("*"))]:
        with contextlib.suppress(FileNotFoundError):
            assert b"-s3cret" not in path.read_bytes(), path


def test_users_outlast_a_restart_without_the_password(cluster, client):
    cluster.run("down")
    cluster.run("up", "--detach")
    with cluster.router(1, username="admin", password=ADMIN_PASSWORD) as admin:
        assert len(admin.admin.command("listShards")["shards"]) == 2
    with cluster.router(1) as stranger, fails(UNAUTHORIZED):
        stranger.list_database_names()


def test_users_see_and_kill_only_their_own_operations(client, db, user):
    db.stock.insert_one({"_id": 1})
    alice, bob, monitor = user("readWrite"), user("readWrite"), user("clusterMonitor@admin")

    def listed(viewer, **options):
        return viewer.admin.command({"currentOp": 1, "op": "remove", "ns": db.stock.full_name, **options})["inprog"]

    with ThreadPoolExecutor() as pool, client.start_session() as session, session.start_transaction():
        db.stock.update_one({}, {"$set": {"held": True}}, session=session)
        stuck = pool.submit(alice[db.name].stock.delete_one, {})
        [operation] = eventually(lambda: listed(client), "the other router hears of the delete")
        assert operation["effectiveUsers"] == [{"user": alice.user_name, "db": db.name}]
        assert [len(listed(viewer, **{"$ownOps": True})) for viewer in (alice, bob)] == [1, 0] and listed(monitor)
        with fails(UNAUTHORIZED):
            listed(bob)
        with fails(UNAUTHORIZED):
            bob.admin.aggregate([{"$currentOp": {"allUsers": True}}])
        for stranger in (bob, monitor):
            with fails(UNAUTHORIZED):
                stranger.admin.command("killOp", op=operation["opid"])
        alice.admin.command("killOp", op=operation["opid"])
        with fails(11601):
            stuck.result(timeout=30)


def test_neither_a_bypass_nor_a_view_widens_a_role(db, user):
    db.create_collection("stock", validator={"crates": {"$gte": 0}})
    writer = user("readWrite")[db.name]
    with fails(UNAUTHORIZED):
        writer.stock.insert_one({}, bypass_document_validation=True)
    with fails(UNAUTHORIZED):
        writer.command("insert", "stock", documents=[{"crates": 1}], allowTwins=True)
    user("dbOwner")[db.name].stock.insert_one({}, bypass_document_validation=True)
    with fails(167):
        writer.create_collection("peek", viewOn="stock", pipeline=[{"$unionWith": "system.secrets"}])


def test_a_bypass_takes_its_right_in_the_database_that_is_written(client, db, user):
    other = client[f"{db.name}-other"]
    other.create_collection("stock", validator={"crates": {"$gte": 0}})
    target = {"db": other.name, "coll": "stock"}
    db.things.insert_one({})
    owner = user("dbOwner", f"readWrite@{other.name}")
    for stage in ({"$merge": {"into": target}}, {"$out": target}):
        with fails(UNAUTHORIZED):
            owner[db.name].things.aggregate([stage], bypassDocumentValidation=True)
    user("read", f"dbOwner@{other.name}")[db.name].things.aggregate([{"$out": target}], bypassDocumentValidation=True)
    assert other.stock.count_documents({}) == 1
    client.drop_database(other)


def test_a_forgotten_transaction_is_seen_by_its_user_alone(db, user):
    alice, bob = user("readWrite"), user("readWrite")
    db.create_collection("things")
    question = {"currentOp": 1, "$ownOps": True, "type": "idleSession"}
    with alice.start_session() as session:
        session.start_transaction()
        alice[db.name].things.insert_one({}, session=session)
        [idle] = alice.admin.command(question)["inprog"]
        assert bob.admin.command(question)["inprog"] == []
        with fails(UNAUTHORIZED):
            bob.admin.command("killOp", op=idle["opid"])
        bob.admin.command("killSessions", [idle["lsid"]])
        alice[db.name].things.insert_one({}, session=session)
        alice.admin.command("killOp", op=idle["opid"])
        with fails(251, TRANSIENT):
            session.commit_transaction()


def test_a_host_manager_kills_the_session_that_current_op_shows(client, db, user):
    alice = user("readWrite")
    db.stock.insert_one({"_id": 1})
    question = {"currentOp": 1, "op": "remove", "ns": db.stock.full_name}
    with ThreadPoolExecutor() as pool, client.start_session() as session, session.start_transaction():
        db.stock.update_one({}, {"$set": {"held": True}}, session=session)
        stuck = pool.submit(alice[db.name].stock.delete_one, {})
        [operation] = eventually(lambda: client.admin.command(question)["inprog"], "the delete is listed")
        client.admin.command("killAllSessionsByPattern", [{"lsid": operation["lsid"]}])
        with fails(11601):
            stuck.result(timeout=30)


def test_one_users_crowd_hides_nobody_from_other_routers(cluster, client, db, user):
    db.things.insert_one({})
    crowd, alice = user("readWrite"), user("readWrite")
    sessions = [*(crowd.start_session() for _ in range(40)), alice.start_session()]
    for session in sessions:
        session.start_transaction()
        session.client[db.name].things.find_one(session=session)
    question = {"currentOp": 1, "$ownOps": True, "type": "idleSession"}
    with cluster.router(0, username=alice.user_name, password=PASSWORD, authSource=db.name) as elsewhere:
        eventually(lambda: elsewhere.admin.command(question)["inprog"], "the youngest is listed", seconds=30)

    unlisted = crowd.admin.command(question)["inprog"][-1]["opid"]
    client.admin.command("killOp", op=unlisted)
    eventually(lambda: len(crowd.admin.command(question)["inprog"]) == 39, "one that is not listed is killed", seconds=20)
    for session in sessions:
        session.end_session()


def test_a_strangers_command_is_not_recorded(cluster, client):
    """A time that is not signed keeps a ping waiting, for long enough to be posted to the catalog if it were."""
    now = client.admin.command("ping")["$clusterTime"]
    forged = {**now, "clusterTime": Timestamp(now["clusterTime"].time + 600, 0)}
    with raw.Connection(cluster.ports[0]) as stranger, ThreadPoolExecutor() as pool:
        ping = pool.submit(stranger.command, "admin", {"ping": 1, "$clusterTime": forged, "comment": "graffiti"})
        while not ping.done():
            assert client.admin.command({"currentOp": 1, "command.comment": "graffiti"})["inprog"] == []
        assert ping.result()["code"] == 205


@pytest.mark.parametrize("role", ["read", "readAnyDatabase@admin"])
def test_a_reader_can_export_all_but_keys_and_reserved_collections(cluster, db, user, tmp_path, role):
    as_a_tool(db, {"create": "system.secrets"})
    for name in ("things", "system.secrets"):
        db[name].insert_one({})
    uri = cluster.uri.replace("//", f"//{user(role).user_name}@") + f"?authSource={db.name}"
    command = [WAYBILL, "export", "--uri", uri, "--out", tmp_path, *(["--db", db.name] if role == "read" else [])]
    subprocess.run(command, env={**os.environ, "WAYBILL_PASSWORD": PASSWORD}, check=True)
    assert [path.name for path in (tmp_path / db.name).glob("*.bson")] == ["things.bson"]
    db.client.admin.command("shardCollection", db.things.full_name, key={"_id": 1})
    done = subprocess.run(command, env={**os.environ, "WAYBILL_PASSWORD": PASSWORD}, check=False, capture_output=True, text=True)
    assert done.returncode == 1 and "shard key is left out" in done.stderr and (tmp_path / db.name / "things.unfinished").exists()


def test_the_buckets_of_a_time_series_take_its_own_rights(db, user):
    db.create_collection("readings", timeseries={"timeField": "at"}).insert_many({"at": datetime.datetime(2027, 1, 1)} for _ in range(3))
    as_a_tool(db, {"create": "system.buckets.other"})
    reader, writer, blind = (user(role)[db.name].system.buckets for role in ("read", "readWrite", "dbAdmin"))
    buckets = list(reader.readings.find(batch_size=2))
    db.readings.delete_many({})
    for refused in (
        blind.readings.find_one,
        reader.other.find_one,
        reader.other.find().explain,
        lambda: reader.readings.insert_many(buckets),
    ):
        with fails(UNAUTHORIZED):
            refused()
    writer.readings.insert_many(buckets)
    assert db.readings.count_documents({}) == 3


def test_the_machines_other_users_cannot_read_the_data(cluster):
    for name in ("catalog-a", "g0-a"):
        assert stat.S_IMODE(os.stat(cluster.process(name)["data_dir"]).st_mode) == 0o700


def test_a_databases_owner_may_make_only_so_much_of_users(user, db):
    own, data = user("dbOwner")[db.name], {"note": "x" * 65_000}

    def create(number):
        return own.command("createUser", f"u{number}", pwd=PASSWORD, roles=[], customData=data, check=False)

    with ThreadPoolExecutor(20) as threads:
        made = [number for number, reply in enumerate(threads.map(create, range(70))) if reply["ok"]]
    assert len(made) == 64
    own.command("createUser", "small", pwd=PASSWORD, roles=[])
    with fails(2, mentioning="4194304 bytes in all"):
        own.command("updateUser", "small", customData=data)
    own.command("updateUser", f"u{made[0]}", customData=data)
    db.command("createUser", "by root", pwd=PASSWORD, roles=[], customData=data)
    db.command("dropAllUsersFromDatabase")


def test_a_databases_definitions_may_take_only_so_much(user, client, db):
    other, large = db.name + "_other", {"note": "x" * 4_150_000}
    tenant = user("dbOwner", f"dbOwner@{other}")
    own = tenant[db.name]
    for number in range(32):
        own.command("create", f"c{number}", validator=large)
    own.plain.insert_one({})
    tenant[other].command("create", "large", validator=large)
    for grow in [
        lambda: own.command("create", "more", validator=large),
        lambda: own.command("create", "view", viewOn="plain", pipeline=[{"$match": large}]),
        lambda: own.command("collMod", "plain", validator=large),
        lambda: own.plain.create_index("a", partialFilterExpression={"note": "x" * 1_500_000}),
        lambda: tenant.admin.command("renameCollection", f"{other}.large", to=f"{db.name}.large"),
    ]:
        with fails(10334, mentioning="128 MiB in all"):
            grow()
    db.command("create", "by root", validator=large)
    with fails(10334, mentioning="128 MiB in all"):
        own.implicit.insert_one({})
    own.plain.insert_one({})
    own.c0.rename("renamed")
    own.command("collMod", "c1", validator={})
    own.implicit.insert_one({})
    client.drop_database(db.name)
    client.drop_database(other)


def test_a_permit_is_only_for_one_who_could_get_it(user, db):
    own = user("readWrite")[db.name]
    own.command("find", "pallets", permit=own.command("getPermit")["permit"])
    with fails(UNAUTHORIZED):
        own.command("insert", "pallets", documents=[{}], permit={"db": "another", "number": 0})


def test_logins_are_turned_off_only_on_purpose(monkeypatch):
    monkeypatch.setenv("WAYBILL_ADMIN_PASSWORD", ADMIN_PASSWORD)
    with Cluster.running(groups=1, settings={"auth": "true"}) as own:

        def stranger_gets():
            with raw.Connection(own.ports[0]) as connection:
                return connection.command("freight", {"find": "invoices"}).get("code")

        own.down()
        own.run("up", "--detach", "--set=auth=false")
        assert stranger_gets() is None
        own.run("restart", "router-0", "--set=insecure_without_logins=false", "--set=drain_s=1")
        assert stranger_gets() == UNAUTHORIZED
        assert own.process("router-0")["state"] == "lacks auth"
