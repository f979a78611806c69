"""The main job and its promises on five groups, while real processes are killed."""

import contextlib
import itertools
import json
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import Int64
from harness import ROOT, TRANSIENT, Cluster, eventually, fails, ids, ids_by_group, shard, status, transaction_id
from pymongo import MongoClient
from raw import Connection, message, new_session

pytestmark = pytest.mark.waybill_only

PROMISED_SECONDS = 10


@pytest.fixture(scope="module")
def cluster():
    """These tests kill things, so they keep off the cluster that the others share."""
    with Cluster.running(groups=5) as running:
        yield running


@pytest.fixture(scope="module")
def client(cluster):
    with MongoClient(cluster.uri) as connected:
        yield connected


@pytest.fixture
def keys(sharded):
    """An account in each group."""
    keys = ids_by_group(sharded)
    sharded.insert_many({"_id": key, "n": 0} for key in keys.values())
    return keys


@contextlib.contextmanager
def peak_hour(cluster, db, seconds):
    """Enters once moves are flowing. On leaving, waits for the job to end, and gives its summary as `summary`."""
    command = [sys.executable, ROOT / "examples/peak_hour.py", "--uri", cluster.uri, "--database", db.name]
    with subprocess.Popen([*command, "--seconds", str(seconds)], stdout=subprocess.PIPE, text=True) as job:
        assert job.stdout.readline().startswith("running")
        eventually(lambda: moves(db) >= 20, "moves are flowing")
        yield job
        job.output = job.stdout.read()
    job.summary = json.loads(job.output.splitlines()[-1])


def moves(db):
    return sum(pallet["moves"] for pallet in db.pallets.find())


@pytest.mark.parametrize("victim", ["primary", "router"])
def test_the_peak_hour_survives_a_kill(cluster, db, victim):
    name = cluster.primary("g1") if victim == "primary" else "router-0"
    with peak_hour(cluster, db, seconds=PROMISED_SECONDS + 5) as job, cluster.killed(name):
        before = moves(db)
        assert job.poll() is None
        job.wait()
    assert job.returncode == 0, job.output
    assert job.summary["moves"] == moves(db) > before


def test_the_peak_hours_audit_can_fail(cluster, db):
    with peak_hour(cluster, db, seconds=5) as job:
        db.invoices.update_one({"_id": db.invoices.find_one()["_id"]}, {"$inc": {"charged": 125}})
    assert job.returncode == 1
    assert job.summary["wrong_answers"] > 0


def test_a_group_writes_again_in_time_and_remembers_its_retries(cluster, sharded, keys):
    change = {"findAndModify": sharded.name, "query": {"_id": keys["g2"]}, "update": {"$inc": {"n": 1}}, "new": True}
    write = {**change, "lsid": new_session(), "txnNumber": Int64(1)}
    with Connection(cluster.ports[0]) as first, Connection(cluster.ports[1]) as second:
        assert first.command(sharded.database.name, write)["value"]["n"] == 1
        with cluster.killed(cluster.primary("g2")):
            killed_at = time.monotonic()
            assert first.command(sharded.database.name, change)["value"]["n"] == 2
            assert time.monotonic() - killed_at < PROMISED_SECONDS
            assert second.command(sharded.database.name, write)["value"]["n"] == 1
    assert sharded.find_one(keys["g2"])["n"] == 2


def test_a_transaction_whose_statements_died_with_a_primary_cannot_commit(cluster, client, sharded, keys):
    with client.start_session() as session:
        session.start_transaction()
        sharded.update_many({}, {"$inc": {"n": 1}}, session=session)
        with cluster.killed(cluster.primary("g3")), fails(251, TRANSIENT):
            session.commit_transaction()
        assert status(client, transaction_id(session)) == "aborted"
    assert sharded.distinct("n") == [0]


@pytest.mark.parametrize(("point", "outcome"), [("holdAfterFirstPrepare", "aborted"), ("holdAfterVotes", "committed")])
def test_a_commit_settles_when_its_router_and_a_primary_both_die(cluster, sharded, keys, point, outcome):
    identity = {"sessionId": new_session(), "transactionNumber": Int64(1)}
    fields = {"lsid": identity["sessionId"], "txnNumber": Int64(1), "autocommit": False}
    updates = [{"q": {"_id": key}, "u": {"$inc": {"n": 1}}} for key in keys.values()]
    primary = cluster.primary("g0")
    with Connection(cluster.ports[0]) as owner, Connection(cluster.ports[0]) as control, cluster.router(1) as survivor:
        statement = {"update": sharded.name, "updates": updates, "startTransaction": True, **fields}
        assert owner.command(sharded.database.name, statement)["nModified"] == 5
        control.command("admin", {"configureFailPoint": point, "mode": "alwaysOn"})
        owner.send(message({"commitTransaction": 1, **fields, "$db": "admin"}))
        eventually(lambda: control.command("admin", {"serverStatus": 1})["parked"][point], "the commit is held")
        with cluster.killed("router-0"), cluster.killed(primary):
            # Nobody has asked for its status: the groups must have it settled by themselves, and free its locks.
            accounts = survivor[sharded.database.name][sharded.name]
            assert accounts.update_many({}, {"$inc": {"n": 10}}).modified_count == 5
            assert accounts.distinct("n") == [11 if outcome == "committed" else 10]
            assert status(survivor, identity) == outcome


def test_a_cursor_outlives_a_primary(cluster, db):
    things = shard(db.things)
    things.insert_many({"_id": key, "padding": bytes(2000)} for key in range(5000))
    cursor = things.find(sort=[("_id", 1)], batch_size=50)
    first = next(cursor)
    with cluster.killed(cluster.primary("g4")):
        assert ids([first, *cursor]) == list(range(5000))


def test_the_catalog_fails_over_too(cluster, db):
    with cluster.killed(cluster.primary("catalog")):
        shard(db.things).insert_many({"_id": key} for key in range(50))
    assert db.things.count_documents({}) == 50


def test_a_large_collections_figures_outlive_a_primary(cluster, db):
    """The last few writes change its size by very little."""
    db.things.insert_many({"_id": key} for key in range(100_100))
    for key in range(20):
        db.things.insert_one({"_id": -1 - key})
    db.things.delete_one({"_id": 0})
    db.things.update_one({"_id": 1}, {"$set": {"a": 1}})
    [group] = db.command("collStats", "things")["shards"]
    with cluster.killed(cluster.primary(group)):
        figures = db.command("collStats", "things")
    assert (figures["count"], figures["size"]) == (100_119, 100_119 * 14 + 7)


def test_a_crowd_of_reruns_drains_through_a_failover_and_holds_up_no_other_group(cluster, sharded, keys):
    """Far more transactions lose one conflict than a router lets run again at once, and then their primary dies."""
    crowd, busy, quiet = 120, keys["g1"], keys["g4"]
    have_read, may_write, may_commit = threading.Barrier(crowd + 1), threading.Event(), threading.Event()

    def add_one(router, key, on_first_read=lambda: None, on_later_read=lambda: None):
        attempts = itertools.count()

        def body(session):
            # Sorted, so that it takes no lock.
            [seen] = sharded_on(router).find({"_id": key}, session=session).sort("n")
            (on_later_read if next(attempts) else on_first_read)()
            sharded_on(router).update_one({"_id": key}, {"$set": {"n": seen["n"] + 1}}, session=session)

        with router.start_session() as session:
            session.with_transaction(body)

    def sharded_on(router):
        return router[sharded.database.name][sharded.name]

    def held():
        return router.admin.command("serverStatus")["transactions"]["rerunsHeld"]

    def lose():
        have_read.wait()
        may_write.wait()

    with cluster.router(0, maxPoolSize=None) as router, ThreadPoolExecutor(crowd) as pool:
        held_before = held()
        try:
            members = [pool.submit(add_one, router, busy, lose, may_commit.wait) for _ in range(crowd)]
            have_read.wait(60)
            sharded_on(router).update_one({"_id": busy}, {"$inc": {"n": 1}})
            may_write.set()
            eventually(lambda: held() > held_before, "reruns have waited for each other")
            with cluster.killed(cluster.primary("g1")):
                killed_at = time.monotonic()
                add_one(router, quiet, lambda: sharded_on(router).update_one({"_id": quiet}, {"$inc": {"n": 1}}))
                assert time.monotonic() - killed_at < PROMISED_SECONDS
                may_commit.set()
                for member in members:
                    member.result()
        finally:
            have_read.abort()
            may_write.set()
            may_commit.set()
    assert [sharded.find_one(key)["n"] for key in (busy, quiet)] == [crowd + 1, 2]
