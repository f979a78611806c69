"""Records format_N/, a cluster that test_stored_formats.py opens, with the release that wrote that format.

    WAYBILL=PATH_TO_THAT_RELEASE .venv/bin/python tests/record_format.py N

Format 29 is of f7cc7526, 30 of e52a04ea, 31 of 6f5f76c9, and 32 of 5bed3c7c. Part of the data is in the stores and part only in the logs. Every process
is killed with two commits and two moves under way. From 30 on there are more kinds of collection and index, a backup and an archive.
From 32 on that backup is the end of a chain, and there are a refined key and a unique index that spans groups.
"""

import copy
import datetime
import os
import random
import re
import signal
import subprocess
import sys
import tarfile
import tempfile
import threading
from pathlib import Path

import bson
from bson import Decimal128, Int64, MaxKey
from harness import WAYBILL, Cluster, eventually, shard, transaction_id

# Each format's. The catalog stores the nodes' addresses, and they follow from the port.
PORTS = {29: 19029, 30: 19040, 31: 19050, 32: 19060}
ADMIN = {"username": "admin", "password": "admin-of-29"}
CLERK = {"username": "clerk", "password": "clerk-of-29", "authSource": "freight"}
PORTER = {"username": "porter", "password": "porter-of-30", "authSource": "freight"}
UPPER = {"min": {"site": 5}, "max": {"site": MaxKey()}}
RETRIED = {"update": "accounts", "updates": [{"q": {"_id": 100}, "u": {"$inc": {"cents": 1}}}], "txnNumber": Int64(1)}
OSLO = {"type": "Point", "coordinates": [10.75, 59.91]}
# Each needs an index, or the order of a capped collection.
SEARCHES = {
    "words": ("notes", {"filter": {"$text": {"$search": "orange"}}, "sort": [("_id", 1)]}),
    "nearest": ("depots", {"filter": {"place": {"$near": {"$geometry": OSLO, "$maxDistance": 200_000}}}}),
    "on the map": ("depots", {"filter": {"grid": {"$near": [3.2, 3.1]}}, "limit": 5}),
    "any field": ("depots", {"filter": {"traits.cranes": 2}, "hint": "traits.$**_1", "sort": [("_id", 1)]}),
    "hashed": ("depots", {"filter": {"code": "D-7"}, "hint": "code_hashed"}),
    "collated": ("crews", {"filter": {"name": {"$gte": "ÅSA"}}, "hint": "name_1", "sort": [("name", 1)]}),
    "as inserted": ("scans", {"filter": {}}),
    "one sensor": ("readings", {"filter": {"sensor": {"site": "oslo", "bay": 1}}, "sort": [("at", 1)]}),
}


def fixture_of(format_):
    return Path(__file__).parent / f"format_{format_}"


def contents(db):
    """Each collection's options, indexes and documents."""

    def indexes(listed):
        found = [] if listed["type"] == "view" else db[listed["name"]].list_indexes()
        # Only format 30 lists that of a time series.
        return sorted((it for it in found if it["name"] != "_id_" or "timeseries" not in listed["options"]), key=lambda it: it["name"])

    return {
        it["name"]: {"options": it["options"], "indexes": indexes(it), "documents": list(db[it["name"]].find(sort=[("_id", 1)]))}
        for it in db.list_collections()
        if not it["name"].startswith("system.")
    }


def search(db):
    return {name: [it["_id"] for it in db[collection].find(**options)] for name, (collection, options) in SEARCHES.items()}


def fill(client):
    db, dice = client.freight, random.Random(29)
    client.admin.command("balancerStop")
    db.command("createUser", CLERK["username"], pwd=CLERK["password"], roles=["read"])
    shipments = shard(db.shipments)
    shipments.create_index("tracking", **{"global": True})
    shipments.create_index([("tags", 1), ("weight", -1)])
    shipments.create_index("owner", sparse=True)
    shipments.create_index("due", expireAfterSeconds=60, partialFilterExpression={"weight": {"$gt": 50}})
    shipments.insert_many(
        {
            "_id": number,
            "tracking": f"T-{number}",
            "tags": dice.sample(["cold", "fragile", "bonded", "late"], 2),
            "weight": dice.choice([dice.randrange(100), dice.random() * 100, Decimal128("12.50")]),
            "due": datetime.datetime(2200, 1, 1, tzinfo=datetime.UTC),
            "papers": bytes(8000 if number % 50 == 0 else 10),
        }
        | ({"owner": None if number % 2 else "oslo"} if number % 3 == 0 else {})
        for number in range(300)
    )
    db.create_collection("invoices", validator={"cents": {"$gte": 0}})
    db.invoices.create_index("number", unique=True)
    db.invoices.insert_many({"_id": key, "number": f"I-{key}", "cents": key} for key in range(20))
    db.create_collection("cold", viewOn="shipments", pipeline=[{"$match": {"tags": "cold"}}, {"$project": {"tracking": 1}}])
    shard(db.accounts).insert_many({"_id": key, "cents": 0} for key in range(101))
    for name in ("copying", "handed_over"):
        shard(db[name], {"site": 1}).insert_many({"_id": key, "site": key % 10} for key in range(200))
        client.admin.command("split", db[name].full_name, middle=UPPER["min"])
    db.draft.insert_one({"_id": 1})
    db.draft.rename("renamed")
    shard(db.dropped).insert_one({"_id": 1})
    db.dropped.drop()


def fill_with_later_kinds(db):
    db.command("createRole", "scanner", privileges=[{"resource": {"db": "freight", "collection": "scans"}, "actions": ["find"]}], roles=[])
    db.command("createUser", PORTER["username"], pwd=PORTER["password"], roles=["scanner"])
    shard(db.notes).create_index([("text", "text")])
    db.notes.insert_many({"_id": key, "text": ["crates of oranges", "chests of tea", "orange paint"][key % 3]} for key in range(30))
    for key in ("place", "2dsphere"), ("grid", "2d"), ("traits.$**", 1), ("code", "hashed"):
        db.depots.create_index([key])
    for key in range(30):
        place = {"type": "Point", "coordinates": [10 + key / 5, 59 + key / 9]}
        db.depots.insert_one({"_id": key, "place": place, "grid": [key % 6, key // 6], "traits": {"cranes": key % 4}, "code": f"D-{key}"})
    db.create_collection("crews", collation={"locale": "sv", "strength": 2}).create_index("name", unique=True)
    db.crews.insert_many({"_id": key, "name": name} for key, name in enumerate(["Örjan", "Zelda", "åsa", "Anna", "Ärla"]))
    db.create_collection("scans", capped=True, size=1 << 20, max=20).insert_many({"_id": key * 7 % 31} for key in range(31))
    db.create_collection("readings", timeseries={"timeField": "at", "metaField": "sensor"})
    noon = datetime.datetime(2027, 1, 1, 12, tzinfo=datetime.UTC)
    db.readings.insert_many({"_id": key, "at": noon.replace(minute=key), "sensor": {"site": "oslo", "bay": key % 2}} for key in range(20))


def fill_with_kinds_of_32(db):
    shard(db.parcels).create_index("label", unique=True)
    db.parcels.insert_many({"_id": key, "label": f"L-{key}"} for key in range(30))
    db.client.admin.command("shardCollection", db.bills.full_name, key={"customer": 1})
    db.bills.insert_many({"_id": key, "customer": key % 2, "day": key} for key in range(30))
    db.bills.create_index([("customer", 1), ("day", 1)])
    db.client.admin.command("refineCollectionShardKey", db.bills.full_name, key={"customer": 1, "day": 1})
    db.client.admin.command("split", db.bills.full_name, middle={"customer": 1, "day": 15})


def tool(cluster, command, *arguments):
    """The command line of one that is run as the administrator, whose password is in WAYBILL_PASSWORD."""
    return [WAYBILL, command, "--uri", cluster.uri.replace("//", f"//{ADMIN['username']}@"), *map(str, arguments)]


def await_archived(client, archive):
    def latest():
        listed = subprocess.run([WAYBILL, "restore", "--from", archive, "--list-times"], capture_output=True, text=True, check=False)
        return max((int(seconds) for seconds in re.findall(r" to (\d+),\d+", listed.stdout)), default=0)

    now = client.admin.command("ping")["operationTime"].time
    eventually(lambda: latest() > now, "the archive has the present")


def flush(cluster):
    """Makes each log outgrow its retention, which has the store flushed."""
    db = cluster.router(0, **ADMIN).ballast
    for number in range(100):
        if all(any(member.glob("store/live/*.sst")) for member in cluster.directory.glob("*-[abc]")):
            return
        db.create_collection(f"c{number}", validator={"x": {"$ne": "0" * 50_000}})
        shard(db[f"c{number}"]).insert_many({"_id": key, "x": bytes(20_000)} for key in range(10))
        db[f"c{number}"].drop()
    raise AssertionError("some store was never flushed")


def change(db):
    db.shipments.update_many({"_id": {"$mod": [5, 0]}}, {"$push": {"tags": "seen"}})
    db.shipments.delete_many({"_id": {"$mod": [7, 0]}})


def in_background(call, *arguments, **options):
    def run():
        try:
            call(*arguments, **options)
        except Exception as error:
            print(f"cut short, as intended: {type(error).__name__}")

    threading.Thread(target=run, daemon=True).start()


def park(router, point, call, *arguments, **options):
    router.admin.command("configureFailPoint", point, mode="alwaysOn")
    in_background(call, *arguments, **options)
    eventually(lambda: router.admin.command("serverStatus")["parked"][point], f"something reaches {point}")


def leave_things_under_way(routers, back_up):
    """`back_up` is called first, while nothing is, and gives more that is to be expected."""
    db, outcomes = routers[0].freight, []
    pairs = iter(zip(*(keys_in(db.accounts, group) for group in ("g0", "g1")), strict=False))

    def transfer(router, outcome):
        session, keys = router.start_session(), next(pairs)
        session.start_transaction()
        for key, cents in zip(keys, (-5, 5), strict=True):
            router.freight.accounts.update_one({"_id": key}, {"$inc": {"cents": cents}}, session=session)
        outcomes.append({"id": transaction_id(session), "status": outcome, "keys": keys})
        held.append(session)
        return session

    held = []
    transfer(routers[0], "committed").commit_transaction()
    transfer(routers[0], "aborted").abort_transaction()
    writer = routers[0].start_session()
    db.command(RETRIED, session=writer)
    expected = {"collections": contents(db), "outcomes": outcomes, "writer": writer.session_id, "moves": {}} | back_up()
    expected["backed_up"] = {"accounts": copy.deepcopy(expected["collections"]["accounts"])}

    for router, name, point in zip(routers, ("copying", "handed_over"), ("holdMoveCopying", "holdMoveHandedOver"), strict=True):
        (donor,) = db.command("locate", name, keys=[UPPER["min"]])["groups"]
        expected["moves"][name] = {"g0": "g1", "g1": "g0"}[donor]
        park(router, point, router.admin.command, "moveRange", f"freight.{name}", toShard=expected["moves"][name], **UPPER)
    for router in routers:
        router.admin.command("configureFailPoint", "holdBeforeSettle", mode="alwaysOn")
    park(routers[0], "holdAfterVotes", transfer(routers[0], "committed").commit_transaction)
    park(routers[1], "holdAfterFirstPrepare", transfer(routers[1], "aborted").commit_transaction)
    for key, cents in zip(outcomes[2]["keys"], (-5, 5), strict=True):
        expected["collections"]["accounts"]["documents"][key]["cents"] += cents
    return expected


def keys_in(collection, group):
    groups = collection.database.command("locate", collection.name, keys=[{"_id": key} for key in range(100)])["groups"]
    return [key for key in range(100) if groups[key] == group]


def main():
    format_ = int(sys.argv[1])
    os.environ["WAYBILL_ADMIN_PASSWORD"] = os.environ["WAYBILL_PASSWORD"] = ADMIN["password"]
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryDirectory() as copies:
        cluster, backup, archive, archiver = Cluster(Path(directory), PORTS[format_]), Path(copies, "backup"), Path(copies, "archive"), None
        earlier = Path(copies, "earlier")
        settings = ["--set=auth=true", "--set=test_commands=true", "--set=cache_mib=64", "--set=log_retention_mib=1"]

        def back_up():
            subprocess.run(tool(cluster, "backup", "--out", backup, *(["--since", earlier] if format_ >= 32 else [])), check=True)
            await_archived(routers[0], archive)
            archiver.terminate()
            archiver.wait()
            return {"searches": search(routers[0].freight)}

        try:
            cluster.run("up", "--detach", "--groups", 2, "--port", PORTS[format_], *settings)
            routers = [cluster.router(number, **ADMIN) for number in (0, 1)]
            fill(routers[0])
            if format_ >= 30:
                fill_with_later_kinds(routers[0].freight)
            if format_ >= 32:
                fill_with_kinds_of_32(routers[0].freight)
            flush(cluster)
            if format_ >= 30:
                archiver = subprocess.Popen(tool(cluster, "backup", "--follow", "--out", archive, "--every-s", 1))
                await_archived(routers[0], archive)
            if format_ >= 32:
                subprocess.run(tool(cluster, "backup", "--out", earlier), check=True)
            change(routers[0].freight)
            expected = leave_things_under_way(routers, back_up if archiver else dict)
            processes = cluster.processes()
            assert sum(process.get("prepared") or 0 for process in processes if process["state"] == "primary") == 3
            for signal_ in (signal.SIGSTOP, signal.SIGKILL):
                for process in processes:
                    os.kill(process["pid"], signal_)
        finally:
            if archiver:
                archiver.kill()
            cluster.run("down")
        save(cluster, expected, fixture_of(format_))
        if archiver:
            pack([backup, archive], fixture_of(format_) / "copies.tar.xz")
    os._exit(0)


def save(cluster, expected, fixture):
    fixture.mkdir(exist_ok=True)
    (fixture / "expected.bson").write_bytes(bson.encode(expected))
    pack([cluster.directory / "cluster.toml", *cluster.directory.glob("*-[abc]")], fixture / "cluster.tar.xz")


def pack(paths, target):
    with tarfile.open(target, "w:xz") as archive:
        for path in paths:
            archive.add(path, path.name, filter=without_diagnostics)


def without_diagnostics(member):
    return None if Path(member.name).name.startswith("LOG") else member


if __name__ == "__main__":
    main()
