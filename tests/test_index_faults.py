"""Index builds, expiry and renames beside live writes, while primaries and routers are killed."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone

import pytest
from harness import Cluster, eventually, ids, locate, shard
from pymongo import MongoClient
from pymongo.errors import AutoReconnect, DuplicateKeyError

# Enough that one pass over them outlasts the three kills.
DOCUMENTS = 240_000
SITES = 40


@pytest.fixture(scope="module")
def cluster():
    with Cluster.running(groups=2) as running:
        yield running


@pytest.fixture
def db(cluster):
    """Through the second router, which is never killed."""
    with cluster.router(1) as client:
        yield client.faults
        client.drop_database("faults")


class Writers:
    """Threads that each call `write` over and over. Any error fails the test."""

    def __init__(self, write, count=3):
        self.done, self.stopping, self.pool = 0, threading.Event(), ThreadPoolExecutor(count)
        self.threads = [self.pool.submit(self.run, write, seed) for seed in range(count)]

    def run(self, write, seed):
        dice = random.Random(seed)
        while not self.stopping.is_set():
            write(dice)
            self.done += 1

    def await_progress(self):
        goal = self.done + 20
        eventually(lambda: self.done >= goal or any(thread.done() for thread in self.threads), "writes go on")

    def __enter__(self):
        self.await_progress()
        return self

    def __exit__(self, *_):
        self.stopping.set()
        for thread in self.threads:
            thread.result()


def parcel(key):
    return {"_id": key, "site": key % SITES, "code": key, "tags": [key % 7, key % 11], **({"late": key} if key % 3 else {})}


INDEXES = [
    {"name": "code", "key": {"site": 1, "code": 1}, "unique": True},
    {"name": "late", "key": {"late": 1}, "sparse": True},
    {"name": "tags", "key": {"tags": 1}, "partialFilterExpression": {"site": {"$lt": 10}}},
]


def test_indexes_are_built_under_writes_through_the_loss_of_primaries_and_of_their_router(cluster, db):
    parcels = shard(db.parcels, {"site": "hashed"})
    parcels.insert_many(map(parcel, range(DOCUMENTS)), ordered=False)

    def write(dice):
        key, other = dice.randrange(DOCUMENTS), dice.randrange(DOCUMENTS)
        one, two = ({"_id": it, "site": it % SITES} for it in (key, other))

        def replace(session):
            parcels.delete_one(one, session=session)
            parcels.insert_one({**parcel(key), "code": -key - 1}, session=session)
            parcels.update_one(two, {"$unset": {"late": 1}}, session=session)

        parcels.update_one(one, {"$set": {"late": dice.random()}, "$push": {"tags": dice.randrange(99)}})
        with db.client.start_session() as session:
            session.with_transaction(replace)

    def is_built():
        return {"code", "late", "tags"} <= parcels.index_information().keys()

    with Writers(write) as writers, cluster.router(0) as doomed, ThreadPoolExecutor() as pool:
        build = pool.submit(doomed[db.name].command, "createIndexes", "parcels", indexes=INDEXES)
        eventually(lambda: doomed.admin.command({"currentOp": 1, "ns": parcels.full_name})["inprog"], "the build starts")
        writers.await_progress()
        assert not is_built(), "writes must go on during the build, and the faults must fall within it"
        with cluster.killed(cluster.primary("g0")), cluster.killed(cluster.primary("g1")), cluster.killed("router-0"):
            with pytest.raises(AutoReconnect):
                build.result()
            eventually(is_built, "the other router finishes the build", seconds=180)
            writers.await_progress()

    documents = list(parcels.find())
    assert len(documents) == DOCUMENTS and db.validate_collection(parcels)["valid"]
    late = sorted((it["late"], it["_id"]) for it in documents if "late" in it)
    assert [(it["late"], it["_id"]) for it in parcels.find(hint="late", sort=[("late", 1), ("_id", 1)])] == late
    for tag in (0, 10, 50):
        tagged = [it["_id"] for it in documents if it["site"] < 10 and tag in it["tags"]]
        assert sorted(ids(parcels.find({"tags": tag}, hint="tags"))) == sorted(tagged)
    for document in documents[:: DOCUMENTS // 50]:
        with pytest.raises(DuplicateKeyError):
            parcels.insert_one({"site": document["site"], "code": document["code"]})


@pytest.mark.parametrize("delay", [0, 0.05, 0.3])
def test_a_unique_build_and_a_duplicate_that_races_it_cannot_both_succeed(db, delay):
    db.parcels.insert_many(map(parcel, range(20_000)), ordered=False)

    def succeeds(attempt):
        try:
            attempt()
        except DuplicateKeyError:
            return False
        return True

    with ThreadPoolExecutor() as pool:
        built = pool.submit(succeeds, lambda: db.parcels.create_index("code", unique=True))
        time.sleep(delay)
        inserted = succeeds(lambda: db.parcels.insert_one({"_id": -1, "code": 19_999}))
    assert built.result() != inserted
    assert ("code_1" in db.parcels.index_information()) == built.result()


def test_expiry_goes_on_through_failovers_and_spares_what_is_renewed(cluster, db):
    leases, now = shard(db.leases), datetime.now(timezone.utc)
    leases.insert_many(({"_id": key, "until": now - timedelta(days=1)} for key in range(10_000)), ordered=False)
    renewed = set()

    def renew(dice):
        key = dice.randrange(0, 10_000, 20)

        def body(session):
            return leases.update_one({"_id": key}, {"$set": {"until": now + timedelta(days=1)}}, session=session)

        with db.client.start_session() as session:
            if session.with_transaction(body).matched_count:
                renewed.add(key)

    with Writers(renew):
        leases.create_index("until", expireAfterSeconds=0)
        eventually(lambda: leases.count_documents({}) < 10_000, "expiry starts")
        with cluster.killed(cluster.primary("g0")), cluster.killed(cluster.primary("catalog")):
            eventually(lambda: leases.count_documents({"until": {"$lt": now}}) == 0, "expiry ends", seconds=120)
    with cluster.killed(cluster.primary("g1")):
        assert renewed and set(ids(leases.find())) == renewed


def test_renames_under_writes_and_failovers_lose_and_repeat_nothing(cluster, db):
    with MongoClient(cluster.uri) as client:
        inbox, acknowledged = shard(client[db.name].inbox), []
        group = locate(inbox, [{"_id": 0}])[0]

        def rotate():
            for _ in range(5):
                writers.await_progress()
                db.inbox.rename(f"batch{len(db.list_collection_names())}")

        with Writers(lambda dice: acknowledged.append(inbox.insert_one({"_id": dice.random()}).inserted_id)) as writers:
            for victim in (group, "catalog"):
                with ThreadPoolExecutor() as pool:
                    rotation = pool.submit(rotate)
                    writers.await_progress()
                    with cluster.killed(cluster.primary(victim)):
                        rotation.result()
    stored = [key for name in db.list_collection_names() for key in ids(db[name].find())]
    assert sorted(stored) == sorted(acknowledged)
