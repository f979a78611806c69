"""One request, however large or faulty, costs its own client an error and nobody else anything."""

import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from itertools import product

import pytest
from bson import Code, Decimal128, Int64, MinKey
from harness import Cluster, eventually, fails, locate, shard
from pymongo import MongoClient, ReadPreference, UpdateOne
from pymongo.errors import BulkWriteError, WriteError
from raw import Connection, new_session

from drills import launcher

pytestmark = pytest.mark.waybill_only


@pytest.fixture(scope="module")
def cluster():
    with Cluster.running(groups=2) as running:
        yield running


@pytest.fixture(scope="module")
def client(cluster):
    with MongoClient(cluster.uri, socketTimeoutMS=60_000) as connected:
        yield connected


def move_everything(collection):
    (owner,) = locate(collection, [{"_id": 0}])
    other = "g1" if owner == "g0" else "g0"
    collection.database.client.admin.command("moveRange", collection.full_name, min={"_id": MinKey()}, toShard=other)
    assert locate(collection, [{"_id": 0}]) == [other]


def test_a_batch_of_refusals_is_passed_on_in_pages_and_its_retry_gets_the_same_answer(cluster, db):
    db.create_collection("strict", validator={"kind": {"$in": [f"kind number {n}" for n in range(400)]}})
    strict = shard(db.strict, {"_id": 1})
    documents = [{"_id": n, "kind": "kind number 1" if n % 1000 == 999 else "none"} for n in range(100_000)]
    insert = {"insert": "strict", "documents": documents, "ordered": False, "lsid": new_session()}
    insert["txnNumber"] = Int64(1)
    with Connection(cluster.ports[0]) as router:
        first = router.command(db.name, insert)
        assert (first["n"], len(first["writeErrors"])) == (100, 99_900)
        assert first["writeErrors"][0]["errInfo"]["failingDocumentId"] == 0

        shard(db.other).insert_many({"_id": n} for n in range(10))
        db.command("collMod", "strict", validator={})
        move_everything(strict)
        again = router.command(db.name, insert)
    assert (again["n"], again["writeErrors"]) == (first["n"], first["writeErrors"])
    assert strict.count_documents({}) == 100


def test_deep_javascript_fails_only_its_own_request(db):
    def nested(levels, innermost):
        return {"a": nested(levels - 1, innermost)} if levels else innermost

    code, path = Code("x", nested(150, {})), ".".join("a" * 100)
    db.things.insert_one({"_id": 1, "code": code})
    with fails(15):
        db.command("find", "things", filter={"$expr": nested(100, "$$code")}, let={"code": code}, maxTimeMS=20_000)
    with fails(15):
        db.command("find", "things", projection={path: "$code"}, maxTimeMS=20_000)
    with fails(15):
        db.things.update_one({"_id": 1}, {"$set": {path: code}})
    with fails(15):
        db.create_collection("strict", validator={"x": Code("x", nested(185, {}))})
    assert list(db.things.find()) == [{"_id": 1, "code": code}]


def test_upserted_ids_beyond_a_reply_are_refused_and_not_written(db):
    long_id = {"$concat": [{"$toString": "$n"}, "$$padding"]}
    updates = [{"q": {"n": n}, "u": [{"$set": {"_id": long_id}}], "upsert": True} for n in range(400)]
    operations = [{"update": 0, "filter": it["q"], "updateMods": it["u"], "upsert": True} for it in updates]
    db.long.create_index("n")
    reply = db.client.admin.command(
        "bulkWrite",
        ops=operations,
        nsInfo=[{"ns": db.long.full_name}],
        let={"padding": "x" * 60_000},
        errorsOnly=True,
    )
    assert reply["cursor"]["firstBatch"][0]["code"] == 10334
    assert reply["nUpserted"] == db.long.count_documents({}) == 280


def test_no_command_makes_keys_without_a_budget(db):
    tiny, things = [Decimal128("1.1E-300")] * 60_000, shard(db.things, {"key": 1})
    things.insert_one({"_id": 1, "key": 1, "list": tiny})
    for request in [
        lambda: things.distinct("list"),
        lambda: db.plain.insert_one({"_id": {"a": tiny}}),
        lambda: things.insert_one({"key": {"a": tiny}}),
        lambda: locate(things, [{"key": {"a": tiny}}]),
        lambda: db.command("find", "things", hint={"_id": 1}, min={"_id": {"a": tiny}}),
    ]:
        with fails(146):
            request()


def test_a_long_array_is_sorted_by_its_fields_within_the_budget(db):
    items = [{"x": n * 7919 % 1000, "y": n * 104_729 % 300_000} for n in range(300_000)]
    db.lists.insert_one({"items": items})
    db.lists.update_one({}, {"$push": {"items": {"$each": [], "$sort": {"x": 1, "y": -1}}}})
    assert db.lists.find_one()["items"] == sorted(items, key=lambda item: (item["x"], -item["y"]))


FAULT = {"$_testFault": "$fault"}
STOPPED_PRIMARY = 900_001


@pytest.fixture
def lone(request):
    """A cluster of one group, which a test may leave in any state. A parameter gives its settings."""
    with (
        Cluster.running(groups=1, settings=getattr(request, "param", None)) as running,
        MongoClient(running.uri, socketTimeoutMS=60_000) as client,
    ):
        running.expects_dead = {process["name"] for process in members(running)}
        running.db = client.shop
        yield running


def members(cluster):
    return cluster.processes(group="g0")


def dead(cluster):
    return [process["name"] for process in members(cluster) if process["pid"] is None]


def logged(cluster, text):
    def lines():
        logs = [*cluster.directory.glob("*.log"), *cluster.directory.glob("logs/*.log")]
        return [line for log in logs for line in log.read_text(errors="replace").splitlines() if text in line]

    return eventually(lines, f"a log says {text!r}")


@pytest.mark.alone
@pytest.mark.parametrize(
    ("command", "fault"),
    [*product(["find", "update"], ["abort", "spin"]), ("update", "segfault"), ("find", "overflow"), ("find", "swell")],
)
def test_a_request_that_stops_a_primary_is_not_given_to_the_next_and_others_are(lone, fault, command):
    things, counters = lone.db.things, lone.db.counters
    things.insert_one({"_id": 1, "owner": "secret", "fault": fault})
    counters.insert_many({"_id": n, "n": 0} for n in range(8))
    over = threading.Event()

    def count(key):
        done = 0
        while not over.is_set():
            done += counters.update_one({"_id": key}, {"$inc": {"n": 1}}).modified_count
        return done

    query = {"owner": "secret", "$expr": FAULT}
    with ThreadPoolExecutor(8) as pool:
        bystanders = pool.map(count, range(8))
        try:
            with fails(STOPPED_PRIMARY, mentioning="may or may not") as caught:
                things.find_one(query) if command == "find" else things.update_one(query, {"$set": {"a": 1}})
        finally:
            over.set()
        assert list(bystanders) == [counter["n"] for counter in counters.find().sort("_id")]
    assert not isinstance(caught.value, WriteError), "an error in writeErrors would claim to be final"

    assert len([line for line in logged(lone, "this work") if "shop.things" in line]) == 1, "only one primary met it"
    if fault == "swell":
        eventually(lambda: dead(lone), "the primary has been killed")
    assert len(dead(lone)) == (fault != "spin")
    (line,) = logged(lone, "seems to have stopped a primary")
    assert "shop.things" in line and "{owner: ?, $expr: ?}" in line and "secret" not in line


@pytest.mark.alone
@pytest.mark.parametrize("lone", [{"workers_from_percent": 0, "worker_threads": 2}], indirect=True)
@pytest.mark.parametrize("fault", ["abort", "spin"])
def test_a_request_is_named_also_when_another_thread_has_the_links(lone, fault):
    test_a_request_that_stops_a_primary_is_not_given_to_the_next_and_others_are(lone, fault, "update")


@pytest.mark.alone
@pytest.mark.parametrize(
    "lone", [{"workers_from_percent": 0, "worker_threads": 4, "election_timeout_ms": 3000}], indirect=True
)
def test_copies_of_a_request_that_never_ends_take_no_more_threads(lone):
    """The election is late, so the router sends the request again first."""
    test_a_request_that_stops_a_primary_is_not_given_to_the_next_and_others_are(lone, "spin", "update")


@pytest.mark.parametrize("fault", ["abort", "spin", "overflow"])
def test_a_later_page_that_stops_a_worker_is_not_given_to_the_next_primary(lone, fault):
    things = lone.db.things
    things.insert_many({"_id": n, **({"fault": fault} if n == 2999 else {})} for n in range(3000))
    with fails(STOPPED_PRIMARY):
        things.count_documents({"$expr": FAULT})
    assert len([line for line in logged(lone, "this work") if "shop.things" in line]) == 1, "only one primary met it"
    assert len(dead(lone)) == (fault != "spin")
    assert things.count_documents({}) == 3000


@pytest.mark.parametrize("lone", [{"worker_threads": 2}], indirect=True)
@pytest.mark.parametrize("preference", ["PRIMARY", "SECONDARY"])
@pytest.mark.parametrize("fault", ["abort", "spin"])
def test_a_scan_whose_every_part_is_fatal_stops_only_one_member(lone, preference, fault):
    things = lone.db.get_collection("things", read_preference=getattr(ReadPreference, preference))
    things.insert_many({"_id": n, **({"fault": fault} if n >= 1200 else {})} for n in range(16_000))
    with fails(STOPPED_PRIMARY):
        things.count_documents({"$expr": FAULT})
    things.insert_one({})
    logs = [*lone.directory.glob("*.log"), *lone.directory.glob("logs/*.log")]
    assert sum("this work" in log.read_text(errors="replace") for log in logs) == 1
    assert len(dead(lone)) == (fault != "spin")


def test_a_primary_that_is_getting_on_with_long_work_keeps_the_lead_and_its_transactions(lone):
    things = lone.db.things
    things.insert_one({"_id": 1, "fault": "toil"})
    with lone.db.client.start_session() as session, session.start_transaction():
        things.insert_one({"_id": 2}, session=session)
        things.update_one({"_id": 1, "$expr": FAULT}, {"$set": {"a": 1}})
    assert list(things.find().sort("_id")) == [{"_id": 1, "fault": "toil", "a": 1}, {"_id": 2}]


@pytest.mark.parametrize("lone", [{"election_timeout_ms": 3000, "worker_threads": 0}], indirect=True)
def test_a_request_that_its_primary_got_over_is_carried_through_a_later_election(lone):
    things, primary = lone.db.things, lone.primary("g0")
    things.insert_one({"_id": 1, "fault": "toil", "n": 0})
    backups = [member["pid"] for member in members(lone) if member["name"] != primary]
    primary_pid = lone.process(primary)["pid"]
    with ThreadPoolExecutor(1) as pool, launcher.paused(backups):
        update = pool.submit(things.update_one, {"_id": 1, "$expr": FAULT}, {"$inc": {"n": 1}})
        try:
            logged(lone, "has done no harm")
        finally:
            launcher.send([primary_pid], signal.SIGKILL)
    assert update.result().modified_count == things.find_one()["n"] == 1


@pytest.mark.parametrize("lone", [{"election_timeout_ms": 2500, "worker_threads": 0}], indirect=True)
def test_so_is_one_that_its_primary_was_getting_on_with_when_it_was_killed(lone):
    things, primary_pid = lone.db.things, lone.process(lone.primary("g0"))["pid"]
    things.insert_one({"_id": 1, "fault": "toil", "n": 0})
    with ThreadPoolExecutor(1) as pool:
        update = pool.submit(things.update_one, {"_id": 1, "$expr": FAULT}, {"$inc": {"n": 1}})
        logged(lone, "this work")
        launcher.send([primary_pid], signal.SIGKILL)
    assert update.result().modified_count == things.find_one()["n"] == 1


def test_requests_that_were_only_running_when_primaries_were_paused_are_carried_through(lone):
    things = lone.db.things
    things.insert_many({"_id": n, "tags": list(range(200))} for n in range(2000))
    over = threading.Event()

    def scan(_):
        while not over.is_set():
            assert things.count_documents({"tags": 199}) == 2000

    with ThreadPoolExecutor(4) as pool:
        scans = pool.map(scan, range(4))
        try:
            for _ in range(2):
                primary = lone.process(lone.primary("g0"))
                with launcher.paused([primary["pid"]]):
                    things.update_one({"_id": 0}, {"$inc": {"elections": 1}})
        finally:
            over.set()
        list(scans)


def test_an_index_build_that_crashes_each_primary_is_given_up(lone):
    things = lone.db.things
    things.insert_many({"_id": n, "n": n, **({"_testFault": "abort"} if n == 1500 else {})} for n in range(2000))
    with ThreadPoolExecutor(1) as pool:
        build = pool.submit(things.create_index, "n", partialFilterExpression={"n": {"$gt": 0}})

        def has_ended():
            for name in dead(lone):
                lone.run("start", name)
            return build.done()

        eventually(has_ended, "the build has ended")
        with fails(276, mentioning="shop.things"):
            build.result()
    assert all("shop.things" in line for line in logged(lone, "crashing") + logged(lone, "could not be built"))
    things.insert_one({"_id": "later"})
    assert list(things.index_information()) == ["_id_"]


def test_a_new_primary_serves_once_it_has_read_every_definition(lone):
    rule = {"kind": {"$in": ["a", "x" * 300_000]}}
    for number in range(20):
        lone.db.create_collection(f"c{number}", validator=rule).insert_one({"kind": "a"})
    with lone.killed(lone.primary("g0")):
        for number in range(20):
            assert lone.db[f"c{number}"].count_documents({}) == 1
            with fails(121):
                lone.db[f"c{number}"].insert_one({"kind": "b"})


def test_large_definitions_are_listed_whole_and_expire_documents(db):
    rule = {"a": {"$ne": "x" * 3_000_000}}
    for number in range(4):
        db.create_collection(f"c{number}", validator=rule)
        db.create_collection(f"v{number}", viewOn=f"c{number}", pipeline=[{"$match": rule}])
    listed = [(it["name"], it["options"].get("validator") or it["options"]["pipeline"][0]["$match"]) for it in db.list_collections()]
    assert listed == [(f"{kind}{number}", rule) for kind in "cv" for number in range(4)]
    assert len(db.list_collection_names()) == 8
    db.create_collection("above", viewOn="v0", pipeline=[])
    with fails(5):
        db.command("collMod", "v0", viewOn="above", pipeline=[])
    db.c3.insert_one({"at": datetime(2000, 1, 1, tzinfo=UTC)})
    db.c3.create_index("at", expireAfterSeconds=1)
    eventually(lambda: db.c3.count_documents({}) == 0, "it has expired")


def test_a_list_of_indexes_is_bounded(db):
    db.command("createIndexes", "things", indexes=[{"key": {"a": 1}}] * 1000)
    with fails(67, mentioning="1000 indexes"):
        db.command("createIndexes", "things", indexes=[{"key": {"a": 1}}] * 1001)


def test_a_panic_in_evaluation_fails_its_request_alone(cluster, client, db):
    def processes():
        return [(process["pid"], process.get("term")) for process in cluster.processes()]

    def inner(name, **stage):
        return {name: {"from": "things", "as": "found", **stage}}

    before, things = processes(), db.things
    things.insert_many([{"_id": 1, "n": 0}, {"_id": 2, "n": 0, "fault": "panic"}, {"_id": 3, "n": 0}])
    db.create_collection("checked", validator={"$expr": FAULT})
    db.indexed.insert_one({"n": 1, "_testFault": "panic"})
    edges = {"connectFromField": "a", "connectToField": "b"}
    on_the_router = {"$documents": [{"fault": "panic"}]}
    for request in [
        lambda: list(things.find({"$expr": FAULT})),
        lambda: list(things.find({}, {"x": FAULT})),
        lambda: things.delete_one({"_id": 2, "$expr": FAULT}),
        lambda: things.find_one_and_update({"_id": 2}, [{"$set": {"n": FAULT}}]),
        lambda: things.update_one({"fault": "panic", "_id": 4}, [{"$set": {"n": FAULT}}], upsert=True),
        lambda: db.checked.insert_one({"fault": "panic"}),
        lambda: db.indexed.create_index("n", partialFilterExpression={"n": 1}),
        lambda: list(things.aggregate([{"$group": {"_id": FAULT}}])),
        lambda: list(things.aggregate([{"$sort": {"n": 1}}, {"$facet": {"a": [{"$set": {"x": FAULT}}]}}])),
        lambda: list(things.aggregate([inner("$lookup", let={"x": FAULT}, pipeline=[])])),
        lambda: list(things.aggregate([inner("$graphLookup", startWith=FAULT, **edges)])),
        lambda: list(db.aggregate([on_the_router, {"$match": {"$expr": FAULT}}])),
        lambda: list(db.aggregate([{"$documents": [{"x": {"$_testFault": "panic"}}]}])),
        lambda: list(things.find({}, let={"x": {"$_testFault": "panic"}})),
    ]:
        with fails(1, mentioning="bug"):
            request()

    add = [{"$set": {"n": {"$cond": [FAULT, {"$add": ["$n", 1]}, None]}}}]
    with pytest.raises(BulkWriteError) as caught:
        things.bulk_write([UpdateOne({"_id": key}, add) for key in (1, 2, 3)], ordered=False)
    assert [(error["index"], error["code"]) for error in caught.value.details["writeErrors"]] == [(1, 1)]
    with client.start_session() as session, fails(1), session.start_transaction():
        things.update_one({"_id": 1}, add, session=session)
        things.update_one({"_id": 2}, add, session=session)
    assert things.update_many({}, {"$inc": {"n": 10}}).modified_count == 3
    assert [thing["n"] for thing in things.find().sort("_id")] == [11, 10, 11]
    assert db.checked.count_documents({}) == 0
    assert processes() == before
    assert any(things.full_name in line and "{$expr: ?}" in line for line in logged(cluster, "met a bug"))


def test_costly_indexes_stop_neither_a_move_nor_expiry(db):
    costly, long_ago = shard(db.costly, {"_id": 1}), datetime(2000, 1, 1, tzinfo=UTC)
    costly.insert_one({"at": long_ago, "tags": list(range(1500))})
    costly.create_index("at", expireAfterSeconds=2**31 - 1)
    # Each fits the work budget, but a write needs all of them.
    with fails(146):
        for number in range(16):
            rule = {"$or": [{"tags": {"$lt": -n}} for n in range(1000)]}
            costly.create_index(f"field{number}", partialFilterExpression=rule)
    assert len(costly.index_information()) > 2
    move_everything(costly)
    db.command("collMod", "costly", index={"name": "at_1", "expireAfterSeconds": 1})
    eventually(lambda: costly.count_documents({}) == 0, "it has expired")


def test_expiry_and_moves_report_a_document_that_they_cannot_finish(cluster, db, tmp_path):
    faulty, long_ago, switch = shard(db.faulty, {"_id": 1}), datetime(2000, 1, 1, tzinfo=UTC), tmp_path / "switch"
    faulty.create_index("at", expireAfterSeconds=2**31 - 1, partialFilterExpression={"at": {"$exists": True}})
    faulty.insert_one({"at": long_ago, "_testFault": f"panic while {switch}"})
    switch.touch()
    with fails(1, mentioning="bug"):
        move_everything(faulty)
    assert any(faulty.full_name in line for line in logged(cluster, "a move was cut short"))

    db.plain.insert_one({"at": long_ago})
    db.command("collMod", "faulty", index={"name": "at_1", "expireAfterSeconds": 1})
    db.plain.create_index("at", expireAfterSeconds=1)
    assert all(faulty.full_name in line for line in logged(cluster, "expiry cannot finish"))
    eventually(lambda: db.plain.count_documents({}) == 0, "the other collection has expired")
    assert faulty.count_documents({}) == faulty.count_documents({"at": long_ago}, hint="at_1") == 1
    switch.unlink()
    db.command("collMod", "faulty", index={"name": "at_1", "expireAfterSeconds": 2})
    eventually(lambda: faulty.count_documents({}) == 0, "expiry has gone on")
