"""Transactions that increment one document at once, and reads that lock a contended one. Neither may show."""

import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pymongo
import pytest
from harness import TRANSIENT, Cluster, eventually, fails, ids_by_group, locate, shard, status, transaction_id
from pymongo import MongoClient, UpdateOne
from pymongo.errors import PyMongoError

pytestmark = pytest.mark.waybill_only

WRITE_CONFLICT = 112


@pytest.fixture(scope="module")
def cluster():
    """One test kills a primary, and all count what the nodes do."""
    with Cluster.running(groups=3) as running:
        yield running


@pytest.fixture
def client(cluster):
    """A session that has shared in vain does not share for a while, so no test takes over another's."""
    with MongoClient(cluster.uri) as connected:
        yield connected


@pytest.fixture
def keys(sharded):
    """A counter of 10 in each group."""
    keys = [key for _, key in sorted(ids_by_group(sharded).items())]
    sharded.insert_many({"_id": key, "n": 10} for key in keys)
    return keys


@pytest.fixture
def begin(client, sharded, keys):
    """Starts transactions whose snapshots are fixed, and which have read nothing that will change."""
    sessions, candidates = [], [{"_id": f"nothing {number}"} for number in range(200)]
    # Until the first counter's group has been read at a snapshot, a write there can land beneath it, or move it.
    absent = candidates[locate(sharded, candidates).index("g0")]

    def start():
        sessions.append(session := client.start_session())
        session.start_transaction()
        sharded.find_one(absent, session=session)
        # The other groups may hold counters too, and would write beneath it for a router whose clock is behind.
        sharded.database.command("find", sharded.name, readConcern={"afterClusterTime": session.operation_time})
        return session

    yield start
    for session in sessions:
        session.end_session()


def shared_increments(cluster):
    pages = (
        urllib.request.urlopen(process["http"] + "/metrics", timeout=30).read().decode()
        for process in cluster.processes()
        if process["state"] == "primary"
    )
    lines = (line for page in pages for line in page.splitlines() if line.startswith("waybill_shared_increments"))
    return sum(float(line.split()[1]) for line in lines)


def take(collection, key, amount, session=None):
    guarded = {"_id": key, "n": {"$gte": amount}}
    return collection.update_one(guarded, {"$inc": {"n": -amount}}, session=session).modified_count


def count(collection, key, session=None):
    return collection.find_one({"_id": key}, session=session)["n"]


def test_open_transactions_share_a_counter_and_each_snapshot_is_exact(cluster, client, sharded, keys, begin):
    hot, other, _ = keys
    before, sessions = shared_increments(cluster), [begin() for _ in range(3)]
    take(sharded, hot, 1)
    for session, amount in zip(sessions, [1, 2, 4], strict=True):
        assert take(sharded, hot, amount, session) == 1
    sharded.update_one({"_id": other}, {"$inc": {"n": 4}}, session=sessions[2])
    assert shared_increments(cluster) == before + 3

    readers = []
    for end in [sessions[2].commit_transaction, sessions[1].abort_transaction, sessions[0].commit_transaction, int]:
        readers.append(reader := client.start_session(snapshot=True))
        count(sharded, hot, reader)
        end()
    seen = [(count(sharded, hot, reader), count(sharded, other, reader)) for reader in readers]
    assert seen == [(9, 10), (5, 14), (5, 14), (4, 14)]


def test_an_increment_that_names_the_simple_collation_shares(sharded, keys, begin):
    sessions = [begin(), begin()]
    take(sharded, keys[0], 1)
    for session in sessions:
        sharded.update_one({"_id": keys[0]}, {"$inc": {"n": 1}}, collation={"locale": "simple"}, session=session)
    for session in sessions:
        session.commit_transaction()
    assert count(sharded, keys[0]) == 11


@pytest.mark.parametrize("first_commits", [True, False])
def test_a_guard_that_depends_on_another_transaction_waits_for_its_outcome(sharded, keys, begin, first_commits):
    first, second = begin(), begin()
    take(sharded, keys[0], 1)
    assert take(sharded, keys[0], 6, first) == 1
    with ThreadPoolExecutor() as pool:
        taken = pool.submit(take, sharded, keys[0], 6, second)
        first.commit_transaction() if first_commits else first.abort_transaction()
        assert taken.result() == (0 if first_commits else 1)
    second.commit_transaction()
    assert count(sharded, keys[0]) == 3


@pytest.mark.parametrize("read", ["before", "after", "as a range", "by a write that matches nothing"])
def test_incrementing_a_shared_document_still_prevents_write_skew(cluster, sharded, keys, begin, read):
    guard, *doctors = keys
    before, sessions = shared_increments(cluster), [begin(), begin()]
    take(sharded, guard, 1)
    for session, (own, other) in zip(sessions, [doctors, reversed(doctors)], strict=True):
        if read == "before":
            assert count(sharded, other, session) == 10
        take(sharded, guard, 1, session)
        if read == "after":
            assert count(sharded, other, session) == 10
        elif read == "as a range":
            assert sharded.count_documents({"_id": {"$in": [other, "nothing"]}, "n": 10}, session=session) == 1
        elif read != "before":
            assert not sharded.update_one({"_id": other, "n": 0}, {"$set": {"n": 1}}, session=session).matched_count
        sharded.update_one({"_id": own}, {"$set": {"n": 0}}, session=session)
    assert shared_increments(cluster) == before + 2

    for session in sessions:
        try:
            session.commit_transaction()
        except PyMongoError as error:
            assert error.has_error_label(TRANSIENT)
    assert 10 in [count(sharded, doctor) for doctor in doctors]


@pytest.mark.parametrize("by_a_write", [False, True])
def test_a_match_that_a_hint_puts_first_is_still_first_when_a_sharer_commits(sharded, keys, begin, by_a_write):
    events, order = sharded.database.events, [("number", -1)]
    events.create_index(order)
    events.insert_one({"number": 0})
    reader, writer = begin(), begin()
    take(sharded, keys[0], 1)
    take(sharded, keys[0], 1, writer)
    events.insert_one({"number": 1}, session=writer)
    if by_a_write:
        latest = events.find_one_and_update({}, {"$set": {"is_followed": True}}, hint=order, session=reader)
    else:
        latest = events.find_one({}, hint=order, session=reader)
    writer.commit_transaction()
    assert latest["number"] == 0
    with pytest.raises(PyMongoError) as conflict:
        take(sharded, keys[0], 1, reader)
        reader.commit_transaction()
    assert conflict.value.has_error_label(TRANSIENT)


def test_a_transaction_that_reads_what_it_shared_sees_its_own_write_when_it_is_run_again(client, sharded, keys):
    tries = []

    def callback(session):
        sharded.find_one({"_id": "nothing"}, session=session)
        if not tries:
            take(sharded, keys[0], 1)
        tries.append(take(sharded, keys[0], 2, session))
        return count(sharded, keys[0], session)

    with client.start_session() as session:
        assert session.with_transaction(callback) == 7
    assert len(tries) == 2


def test_stock_is_exact_and_a_doctor_stays_on_call_while_a_primary_is_killed(cluster, client, db, sharded, keys):
    rota, moves, stop = shard(db.rota), shard(db.moves), threading.Event()
    guard, *doctors = ids_by_group(rota).values()
    rota.insert_many({"_id": key, "n": 1} for key in [guard, *doctors])

    def move(session, number):
        source, target, amount = keys[number % 3], keys[(number + 1) % 3], 1 + number % 4
        if take(sharded, source, amount, session):
            sharded.bulk_write([UpdateOne({"_id": target}, {"$inc": {"n": amount}})], session=session)
            moves.insert_one({"source": source, "target": target, "amount": amount}, session=session)

    def change_shift(session, number):
        own, other = doctors[number % 2], doctors[1 - number % 2]
        rota.update_one({"_id": guard}, {"$inc": {"n": 1}}, session=session)
        leaves = count(rota, other, session) and number % 3
        rota.update_one({"_id": own}, {"$set": {"n": 0 if leaves else 1}}, session=session)

    def audit(session, _):
        expected = dict.fromkeys(keys, 10)
        for moved in moves.find(session=session):
            expected[moved["source"]] -= moved["amount"]
            expected[moved["target"]] += moved["amount"]
        assert {stock["_id"]: stock["n"] for stock in sharded.find(session=session)} == expected
        assert min(expected.values()) >= 0
        assert rota.count_documents({"_id": {"$in": doctors}, "n": 1}, session=session) >= 1

    def repeat(work, number):
        with client.start_session() as session:
            while not stop.is_set():
                number += 1
                session.with_transaction(lambda session, number=number: work(session, number))

    def await_sharing():
        before = shared_increments(cluster)
        eventually(lambda: shared_increments(cluster) > before + 200 or any(job.done() for job in jobs), "sharing")

    with ThreadPoolExecutor(13) as pool:
        jobs = [pool.submit(repeat, work, n) for n, work in enumerate([move] * 8 + [change_shift] * 4 + [audit])]
        try:
            await_sharing()
            with cluster.killed(cluster.primary("g0")):
                cluster.primary("g0")
                await_sharing()
        finally:
            stop.set()
        for job in jobs:
            job.result()
    audit(None, 0)


@pytest.fixture
def contended(sharded, keys, begin):
    """A counter that a transaction has just read and then failed to write, so that the next to read it locks it."""
    loser = begin()
    count(sharded, keys[0], loser)
    take(sharded, keys[0], 1)
    with fails(WRITE_CONFLICT, TRANSIENT):
        take(sharded, keys[0], 1, loser)
    return keys[0]


def test_a_transaction_that_only_reads_a_contended_document_holds_up_no_write(sharded, contended, begin):
    reader = begin()
    assert count(sharded, contended, reader) == 9
    with pymongo.timeout(30):
        take(sharded, contended, 1)
    assert count(sharded, contended, reader) == 9
    reader.commit_transaction()


def test_a_transaction_that_only_read_a_contended_document_leaves_no_record(client, sharded, contended, begin):
    reader = begin()
    count(sharded, contended, reader)
    reader.commit_transaction()
    assert status(client, transaction_id(reader)) == "aborted"


def share_all(db, begin, count, filter, change):
    """Returns a transaction that shares every document, since another is in its way."""
    sharer, rival = begin(), begin()
    for _ in range(3):
        db.counters.update_many({}, {"$inc": {"n": 1}})
    for session in [rival, sharer]:
        writes = [UpdateOne({"_id": key, **filter}, change) for key in range(count)]
        assert db.counters.bulk_write(writes, session=session).modified_count == count
    rival.abort_transaction()
    return sharer


def test_shared_documents_count_towards_a_transactions_size(db, begin):
    db.counters.insert_many({"_id": key, "n": 0, "pad": "x" * 1_000_000} for key in range(40))
    with fails(257):
        share_all(db, begin, 40, {}, {"$inc": {"n": 1}})
