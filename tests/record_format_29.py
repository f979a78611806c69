"""Records format_29/, the cluster that test_format_29.py opens, with the release that wrote that format (f7cc7526).

    WAYBILL=PATH_TO_THAT_RELEASE .venv/bin/python tests/record_format_29.py

Part of the data is in the stores and part only in the logs. Every process is killed with two commits and two moves under way.
"""

import datetime
import os
import random
import signal
import tarfile
import tempfile
import threading
from pathlib import Path

import bson
from bson import Decimal128, Int64, MaxKey
from harness import Cluster, eventually, shard, transaction_id

FIXTURE = Path(__file__).parent / "format_29"
# The catalog stores the nodes' addresses, and they follow from the port.
PORT = 19029
ADMIN = {"username": "admin", "password": "admin-of-29"}
CLERK = {"username": "clerk", "password": "clerk-of-29", "authSource": "freight"}
UPPER = {"min": {"site": 5}, "max": {"site": MaxKey()}}
RETRIED = {"update": "accounts", "updates": [{"q": {"_id": 100}, "u": {"$inc": {"cents": 1}}}], "txnNumber": Int64(1)}


def contents(db):
    """Each collection's options, indexes and documents."""
    return {
        listed["name"]: {
            "options": listed["options"],
            "indexes": [] if listed["type"] == "view" else sorted(db[listed["name"]].list_indexes(), key=lambda it: it["name"]),
            "documents": list(db[listed["name"]].find(sort=[("_id", 1)])),
        }
        for listed in db.list_collections()
    }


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


def leave_things_under_way(routers):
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
    expected = {"collections": contents(db), "outcomes": outcomes, "writer": writer.session_id, "moves": {}}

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
    os.environ["WAYBILL_ADMIN_PASSWORD"] = ADMIN["password"]
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(Path(directory), PORT)
        settings = ["--set=auth=true", "--set=test_commands=true", "--set=cache_mib=64", "--set=log_retention_mib=1"]
        try:
            cluster.run("up", "--detach", "--groups", 2, "--port", PORT, *settings)
            fill(cluster.router(0, **ADMIN))
            flush(cluster)
            routers = [cluster.router(number, **ADMIN) for number in (0, 1)]
            change(routers[0].freight)
            expected = leave_things_under_way(routers)
            processes = cluster.processes()
            assert sum(process.get("prepared") or 0 for process in processes if process["state"] == "primary") == 3
            for signal_ in (signal.SIGSTOP, signal.SIGKILL):
                for process in processes:
                    os.kill(process["pid"], signal_)
        finally:
            cluster.run("down")
        save(cluster, expected, FIXTURE)
    os._exit(0)


def save(cluster, expected, fixture):
    (fixture / "expected.bson").write_bytes(bson.encode(expected))
    with tarfile.open(fixture / "cluster.tar.xz", "w:xz") as archive:
        for path in [cluster.directory / "cluster.toml", *cluster.directory.glob("*-[abc]")]:
            archive.add(path, path.name, filter=without_diagnostics)


def without_diagnostics(member):
    return None if Path(member.name).name.startswith("LOG") else member


if __name__ == "__main__":
    main()
