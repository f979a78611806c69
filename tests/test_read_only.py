"""Every command is sent to a standby and to a stopped source. None may change what a standby has from its source.

A new command fails this test until it has a place below.
"""

import contextlib
import datetime

from bson import Int64, Timestamp
from pymongo import MongoClient
from pymongo.errors import OperationFailure
from test_standby import PASSWORD, WRITES_BLOCKED, Pair, everything

THINGS, PLAIN = "shop.things", "shop.plain"
EU, ELSEWHERE = ({"min": {"site": low}, "max": {"site": low + 10}} for low in (0, 20))
FINDING, INSERTING = ([{"resource": {"db": "shop", "collection": ""}, "actions": [action]}] for action in ("find", "insert"))

# By database. Each would change a writable cluster.
REFUSED = {
    "shop": [
        {"insert": "plain", "documents": [{}]},
        {"insert": "new", "documents": [{}]},
        {"update": "things", "updates": [{"q": {}, "u": {"$set": {"seen": 1}}, "multi": True}]},
        {"delete": "things", "deletes": [{"q": {}, "limit": 0}]},
        {"findAndModify": "plain", "remove": True},
        {"aggregate": "things", "pipeline": [{"$out": "plain"}], "cursor": {}},
        {"aggregate": "things", "pipeline": [{"$merge": "plain"}], "cursor": {}},
        {"create": "new"},
        {"create": "view", "viewOn": "plain", "pipeline": []},
        {"drop": "plain"},
        {"collMod": "plain", "validator": {"site": 1}},
        {"createIndexes": "plain", "indexes": [{"key": {"size": 1}, "name": "size_1"}]},
        {"dropIndexes": "plain", "index": "site_1"},
        {"createUser": "new", "pwd": PASSWORD, "roles": []},
        {"updateUser": "clerk", "pwd": "another"},
        {"dropUser": "clerk"},
        {"dropAllUsersFromDatabase": 1},
        {"grantRolesToUser": "clerk", "roles": ["readWrite"]},
        {"revokeRolesFromUser": "clerk", "roles": ["read"]},
        {"createRole": "new", "privileges": [], "roles": []},
        {"updateRole": "audit", "roles": []},
        {"dropRole": "audit"},
        {"dropAllRolesFromDatabase": 1},
        {"grantPrivilegesToRole": "audit", "privileges": INSERTING},
        {"revokePrivilegesFromRole": "audit", "privileges": FINDING},
        {"grantRolesToRole": "audit", "roles": ["readWrite"]},
        {"revokeRolesFromRole": "audit", "roles": ["read"]},
    ],
    "admin": [
        {"bulkWrite": 1, "ops": [{"insert": 0, "document": {}}], "nsInfo": [{"ns": PLAIN}]},
        {"renameCollection": PLAIN, "to": "shop.new"},
        {"shardCollection": PLAIN, "key": {"site": 1}},
        {"refineCollectionShardKey": THINGS, "key": {"site": 1, "size": 1}},
        {"updateZoneKeyRange": THINGS, **ELSEWHERE, "zone": "eu"},
        {"updateZoneKeyRange": THINGS, **EU, "zone": None},
        {"restoreOutcomes": [], "unknown": True, "backupTime": Timestamp(1, 1)},
        {"markErasedOutcomes": "backup"},
        {"unmarkErasedOutcomes": "backup"},
        {"forgetUnknownOutcomes": 1},
    ],
}

# These succeed, and change only what is the cluster's own.
OWN = {
    "shop": [
        *({name: "things"} for name in ["find", "count", "collStats", "validate", "listIndexes"]),
        {"distinct": "things", "key": "site"},
        {"explain": {"delete": "things", "deletes": [{"q": {}, "limit": 0}]}, "verbosity": "executionStats"},
        {"locate": "things", "keys": [{"site": 1}]},
        {"getPermit": 1},
    ],
    "admin": [
        {"enableSharding": "other"},
        {"split": THINGS, "middle": {"site": 5}},
        {"moveChunk": THINGS, "find": {"site": 1}, "to": "g0"},
        {"moveRange": THINGS, "min": {"site": 5}, "max": {"site": 10}, "toShard": "g0"},
        {"movePrimary": "shop", "to": "g0"},
        {"moveCollection": PLAIN, "toShard": "g0"},
        {"abortMove": THINGS},
        {"configureBalancer": 1, "chunkSize": 32},
        {"configureCollectionBalancing": THINGS, "enableBalancing": False},
        {"balancerCollectionStatus": THINGS},
        {"addShardToZone": "g0", "zone": "us"},
        {"removeShardFromZone": "g0", "zone": "us"},
        {"preferZone": ""},
        {"noteBackup": datetime.datetime(2027, 1, 1)},
        {"releaseChanges": "nobody"},
    ],
}

# These name no collection, user or role to change. They are sent with no arguments, which some refuse.
BARE = """
    getMore killCursors abortTransaction transactionStatus startSession refreshSessions endSessions killSessions killAllSessions
    killAllSessionsByPattern listCollections listDatabases dbStats addShard listShards removeShard stopShardDraining balancerStart balancerStop
    balancerStatus configureChangeStreams changeStreamStatus holdChanges listChangeFeeds readChangeFeed changeSettings listSettings
    getClusterParameter setClusterParameter rotateCertificates shrinkGroup stepDownPrimary emptyMachine clusterVersion finalizeUpgrade
    holdSnapshot listSnapshot digestSnapshot readSnapshot listOutcomes outlineOutcomes followOutcomes lastSharedRestore restoreBalancer listLosses
    noteLossRestored listDeletions releaseDeletions standbyStatus changeClusterMode listStandbyRecords hello isMaster saslStart saslContinue
    logout usersInfo rolesInfo ping buildInfo clusterStatus connectionStatus getCmdLineOpts getLog getParameter hostInfo isdbgrid listCommands
    serverStatus getDefaultRWConcern fsync profile flushRouterConfig currentOp killOp configureFailPoint
""".split()  # noqa: SIM905

# A follower's, with a serial that is not the mode's.
FENCED = [{"mergeStandbyOutcomes": [], "follower": Int64(1)}, {"settleStandbyOutcomes": "copy", "follower": Int64(1)}]
SENT_BY_THE_TEST = {"commitTransaction", "applyStandbyChanges", "dropDatabase"}


def state(client: MongoClient) -> tuple:
    return everything(client), [(tag["ns"], tag["min"], tag["max"], tag["tag"]) for tag in client.config.tags.find()]


def code_of(client: MongoClient, database: str, command: dict, **options: object) -> int | None:
    try:
        reply = client[database].command(command, **options)
    except OperationFailure as error:
        return error.code
    failures = reply.get("writeErrors") or (reply["cursor"]["firstBatch"] if reply.get("nErrors") else [])
    return failures[0]["code"] if failures else None


def send_all(client: MongoClient) -> None:
    before = state(client)
    for table, expected in [(REFUSED, WRITES_BLOCKED), (OWN, None)]:
        answers = [(command, code_of(client, database, command)) for database, commands in table.items() for command in commands]
        assert [answer for answer in answers if answer[1] != expected] == []
    for command in [*FENCED, *({name: 1} for name in BARE)]:
        code_of(client, "admin", command)
    change = [{"ns": PLAIN, "op": "insert", "key": {}}, {"_id": "stray"}]
    for database, command in [("shop", REFUSED["shop"][0]), ("admin", {"applyStandbyChanges": 1, "follower": Int64(1), "documents": change})]:
        with contextlib.suppress(OperationFailure), client.start_session() as session, session.start_transaction():
            client[database].command(command, session=session)
    assert state(client) == before


def test_no_command_changes_what_a_standby_has_from_its_source():
    with Pair.running(1, 1) as pair:
        near, far, shop = pair.near, pair.far, pair.near.shop
        listed = {next(iter(command)) for commands in [*REFUSED.values(), *OWN.values(), FENCED] for command in commands}
        assert set(near.admin.command("listCommands")["commands"]) <= {*listed, *BARE, *SENT_BY_THE_TEST}

        for client in (near, far):
            client.admin.command("addShardToZone", "g0", zone="eu")
        near.admin.command("updateZoneKeyRange", THINGS, **EU, zone="eu")
        near.admin.command("shardCollection", THINGS, key={"site": 1})
        shop.things.create_index(["site", "size"])
        shop.plain.create_index("site")
        for collection in (shop.things, shop.plain):
            collection.insert_one({"site": 1, "size": 1})
        shop.command("createRole", "audit", privileges=FINDING, roles=["read"])
        shop.command("createUser", "clerk", pwd=PASSWORD, roles=["read"])
        # It is stopped again, so that it cannot mend what a command has changed.
        with pair.following():
            pass

        assert code_of(far, "shop", {"dropDatabase": 1}) == WRITES_BLOCKED
        assert code_of(far, "admin", {"updateZoneKeyRange": THINGS, **EU, "zone": "eu"}) is None, "it has that range already"
        send_all(far)
        assert pair.promote("--planned")["drained"]
        # Its `dropDatabase` is the operator's way to empty it; see test_promotion.py.
        send_all(near)
        assert state(far) == state(near)
