"""Requests that once held a primary or a router for seconds, or killed it, are answered or refused."""

import contextlib
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from bson import Regex
from harness import Cluster, eventually, fails
from pymongo import IndexModel
from pymongo.errors import BulkWriteError

pytestmark = pytest.mark.waybill_only

NAMES = [f"n{number}" for number in range(30_000)]
# A fifth of the budget on each document that holds NAMES.
SLOW = {"$or": [{"a": number} for number in range(30)]}


@pytest.fixture(scope="module")
def cluster():
    with Cluster.running(groups=1, settings={"router_threads": 1}) as running:
        yield running


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.router(0, timeoutMS=None, socketTimeoutMS=30_000) as connected:
        yield connected


def test_patterns_are_pcres(db):
    db.c.insert_many([{"_id": 1, "a": "zzz"}, {"_id": 2, "a": "a{,2}"}])
    assert db.c.distinct("_id", {"a": {"$regex": "a{,2}"}}) == [2]
    assert db.c.count_documents({"$expr": {"$regexMatch": {"input": "abab", "regex": r"(?:(a\1?)b){2}"}}}) == 2


def test_a_path_of_numbers_in_a_filter_and_a_partial_index(db):
    nested = 1
    for _ in range(60):
        nested = [{"0": nested}]
    path = "a" + ".0" * 90
    db.c.create_index("b", partialFilterExpression={path: 2})
    db.c.insert_one({"a": nested})
    assert [db.c.count_documents({path: value}) for value in (1, 2)] == [1, 0]


def test_long_lists(db):
    db.c.insert_one({"_id": 1, "a": NAMES})
    assert db.c.count_documents({"a": {"$all": NAMES[18_000:]}}) == 1
    db.c.update_one({"_id": 1}, {"$pullAll": {"a": NAMES[18_000:]}})
    assert db.c.find_one()["a"] == NAMES[:18_000]
    trim = {"$trim": {"input": "a" * 4_000_000 + "x", "chars": "b" * 4_000_000 + "a"}}
    assert list(db.aggregate([{"$documents": [{"v": trim}]}])) == [{"v": "x"}]


def test_too_much_work_is_an_error_and_never_no_match(db):
    costly = {"$nor": [{"a": number} for number in range(20_000)]}
    db.c.insert_one({"_id": 1, "a": NAMES})
    db.create_collection("checked", validator=costly, validationAction="warn")
    for attempt in (
        lambda: db.c.find_one(costly),
        lambda: db.c.delete_many(costly),
        lambda: list(db.c.aggregate([{"$skip": 0}, {"$limit": 5}, {"$match": costly}])),
        lambda: db.checked.insert_one({"a": NAMES}),
        lambda: db.c.create_index("b", partialFilterExpression={"$or": costly["$nor"]}),
    ):
        with fails(146):
            attempt()
    assert db.c.count_documents({}) == 1


def test_a_costly_scan_heeds_its_time_limit_and_kill_op(client, db):
    db.c.insert_many({"_id": key, "a": NAMES} for key in range(200))
    with fails(50):
        db.c.find_one(SLOW, max_time_ms=200)
    with fails(50):
        db.command("delete", "c", deletes=[{"q": SLOW, "limit": 0}], maxTimeMS=200)
    codes = []

    def run():
        with fails(11601) as caught:
            db.c.find_one(SLOW)
        codes.append(caught.value.code)

    costly = threading.Thread(target=run)
    costly.start()
    running = lambda: client.admin.command({"currentOp": 1, "ns": db.c.full_name, "op": "query"})["inprog"]
    client.admin.command("killOp", op=eventually(running, "the scan is listed")[0]["opid"])
    costly.join()
    assert codes == [11601]


def test_a_batch_of_costly_patterns_heeds_its_time_limit(db):
    pattern = "(?i)" + r"[\x{100}-\x{10ffff}]" * 500
    updates = [{"q": {"a": {"$regex": pattern}}, "u": {"$set": {"b": 1}}}] * 1000
    with fails(50):
        db.command("update", "missing", updates=updates, maxTimeMS=200)


def costly_index(number):
    """Nearly a third of the budget on each document that holds NAMES."""
    partial = {"$or": [{"a": 100 * number + place} for place in range(45)]}
    return IndexModel(f"b{number}", partialFilterExpression=partial)


def test_many_costly_indexes_at_once_are_refused(db):
    db.c.insert_one({"a": NAMES})
    with fails(146):
        db.c.create_indexes([costly_index(number) for number in range(60)])
    assert db.c.delete_one({}).deleted_count == 1


def test_no_run_of_costly_indexes_makes_a_document_undeletable(db):
    db.c.insert_one({"a": NAMES})
    db.c.create_indexes([costly_index(0)])
    with fails(146):
        for number in range(1, 10):
            db.c.create_indexes([costly_index(number)])
    assert db.c.update_one({}, {"$set": {"b0": 1}}).modified_count == 1
    assert db.c.delete_one({}).deleted_count == 1


def test_unique_keys_that_many_documents_have_given_up(db):
    db.c.create_index("a", unique=True)
    with fails(146, mentioning="unique keys"):
        for key in range(8):
            db.c.insert_one({"_id": key, "a": list(range(50_000))})
            db.c.delete_one({"_id": key})
    db.c.insert_one({"a": 1})
    with fails(11000):
        db.c.insert_one({"a": 1})


def test_documents_that_are_only_locked_count_towards_a_transactions_size(client, db):
    db.c.insert_many({"_id": f"{key:060000}", "a": 1} for key in range(700))
    with client.start_session() as session, fails(257), session.start_transaction():
        db.c.update_many({}, {"$set": {"a": 1}}, session=session)


@pytest.mark.alone
def test_a_queue_of_costly_writers_leaves_the_primary_time_to_lead(cluster, client, db):
    db.c.insert_one({"_id": 1, "n": 0, "a": NAMES})
    term = cluster.process(cluster.primary("g0"))["term"]
    costly = {"_id": 1, "$nor": [{"a": number} for number in range(100)]}
    with client.start_session() as session, ThreadPoolExecutor(40) as pool:
        with session.start_transaction():
            db.c.update_one({"_id": 1}, {"$inc": {"n": 1}}, session=session)
            writes = [pool.submit(db.c.update_one, costly, {"$inc": {"n": 1}}) for _ in range(40)]
            eventually(lambda: len(client.admin.command("currentOp", op="update")["inprog"]) >= 40, "all have queued")
            db.c.find_one()
        assert sum(write.result().modified_count for write in writes) == 40
    assert cluster.process(cluster.primary("g0"))["term"] == term


@pytest.mark.alone
def test_large_transactions_that_commit_at_once_leave_the_primary_time_to_lead(client, db):
    db.c.create_index("a")
    written = threading.Barrier(20, timeout=60)

    def write(key):
        with client.start_session() as session, session.start_transaction():
            db.c.insert_one({"_id": key, "a": list(range(100_000))}, session=session)
            written.wait()

    with ThreadPoolExecutor(20) as pool:
        list(pool.map(write, range(20)))
    assert db.c.count_documents({}) == 20


def test_a_long_value_is_not_copied_for_each_of_a_long_list(db):
    long = "x" * 4000
    db.c.create_index([("a", 1), ("b", 1)])
    db.c.insert_many({"_id": n, "a": long, "b": n} for n in (-1, 7))
    assert db.c.distinct("_id", {"a": long, "b": {"$in": list(range(200_000))}}) == [7]


@pytest.mark.alone
@pytest.mark.parametrize("field", ["_id", "serial"])
def test_a_batch_of_duplicates_of_large_documents_leaves_the_primary_time_to_lead(cluster, db, field):
    db.c.create_index("serial", unique=True)
    db.c.insert_many({"_id": n, "serial": n, "a": [None] * 1_500_000} for n in range(6))
    term = cluster.process(cluster.primary("g0"))["term"]
    with pytest.raises(BulkWriteError) as caught:
        db.c.insert_many(({"serial": -n, field: n % 6} for n in range(1, 121)), ordered=False)
    assert len(caught.value.details["writeErrors"]) == 120
    assert cluster.process(cluster.primary("g0"))["term"] == term


@pytest.mark.parametrize(("size", "shares"), [(10, True), (2 << 20, False)])
def test_a_large_document_is_never_pinned(client, db, size, shares):
    """A vote would have to read them all again. Without a pin, the increment conflicts as any write does."""
    db.c.insert_many([{"_id": "read", "load": "x" * size}, {"_id": "counter", "n": 0}])
    with client.start_session() as first:
        first.start_transaction()
        db.c.find_one({"_id": "read"}, session=first)
        db.c.update_one({"_id": "read"}, {"$set": {"load": ""}})
        db.c.update_one({"_id": "counter"}, {"$inc": {"n": 1}})
        with contextlib.nullcontext() if shares else fails(112, "TransientTransactionError"):
            db.c.update_one({"_id": "counter"}, {"$inc": {"n": 1}}, session=first)


def test_pages_that_are_kept_do_not_hoard_compiled_patterns(cluster, db):
    def resident_mib():
        return int(Path(f"/proc/{primary}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20

    db.c.create_index("a")
    db.c.insert_one({"a": 1, "s": "x"})
    primary = cluster.process(cluster.primary("g0"))["pid"]
    before = resident_mib()
    for number in range(400):
        patterns = [Regex(f"(ab){{{2000 + more}}}{number}") for more in range(40)]
        for _ in range(2):
            assert not list(db.c.find({"a": 1, "s": {"$in": patterns}}).limit(5))
    assert resident_mib() - before < 200


@pytest.mark.parametrize("part", ["filter", "comment"])
def test_an_open_transaction_does_not_hoard_its_queries(cluster, client, db, part):
    def resident_mib():
        return int(Path(f"/proc/{router}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20

    db.c.insert_one({"_id": 1})
    router, large = cluster.process("router-0")["pid"], {part: {"a": "x" * (8 << 20)}}
    before = resident_mib()
    with client.start_session() as session, session.start_transaction():
        for _ in range(50):
            db.c.find_one(**{"filter": {"_id": 2}, **large}, session=session)
        assert resident_mib() - before < 200


def test_an_idle_cursor_does_not_keep_its_whole_command(cluster, db):
    def resident_mib():
        return int(Path(f"/proc/{router}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20

    db.c.insert_many({"_id": n} for n in range(3000))
    router = cluster.process("router-0")["pid"]
    before = resident_mib()
    for _ in range(50):
        assert db.command("find", "c", filter={"a": None}, batchSize=1, comment="x" * (8 << 20))["cursor"]["id"]
    assert resident_mib() - before < 200
