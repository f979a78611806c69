"""Transactions over several groups: all or nothing, one snapshot, and labels that drivers can safely act on."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from bson.raw_bson import RawBSONDocument
from harness import TRANSIENT, fails, ids, ids_by_group, status, transaction_id
from pymongo import UpdateOne
from pymongo.errors import DuplicateKeyError, OperationFailure
from pymongo.read_concern import ReadConcern


@pytest.fixture
def keys(sharded):
    """The `_id`s of three accounts of 100, each in a group of its own."""
    keys = list(ids_by_group(sharded).values())[:3]
    sharded.insert_many({"_id": key, "n": 100} for key in keys)
    return keys


@pytest.fixture
def session(client):
    with client.start_session() as started:
        yield started


def balances(collection, keys, session=None):
    found = {account["_id"]: account["n"] for account in collection.find({"_id": {"$in": keys}}, session=session)}
    return [found.get(key) for key in keys]


def add(collection, key, amount, session=None):
    assert collection.update_one({"_id": key}, {"$inc": {"n": amount}}, session=session).modified_count == 1


def test_a_commit_shows_everything_at_once(sharded, keys, session):
    with session.start_transaction():
        add(sharded, keys[0], -10, session)
        add(sharded, keys[1], 10, session)
        sharded.delete_one({"_id": keys[2]}, session=session)
        sharded.database.made_inside.insert_one({"_id": "receipt"}, session=session)
        assert balances(sharded, keys, session) == [90, 110, None]
        assert balances(sharded, keys) == [100, 100, 100]
        assert sharded.database.made_inside.find_one() is None
    assert balances(sharded, keys) == [90, 110, None]
    assert sharded.database.made_inside.find_one() == {"_id": "receipt"}


def test_an_abort_leaves_nothing_and_frees_its_locks(sharded, keys, session):
    session.start_transaction()
    sharded.update_many({}, {"$set": {"n": 0}}, session=session)
    session.abort_transaction()
    for key in keys:
        add(sharded, key, 1)
    assert balances(sharded, keys) == [101, 101, 101]


def test_a_transaction_reads_one_snapshot_in_every_group(sharded, keys, session):
    with session.start_transaction(ReadConcern("snapshot")):
        assert balances(sharded, keys[:1], session) == [100]
        # This uses every group, and finds none of the accounts.
        assert sharded.find_one({"n": -1}, session=session) is None
        sharded.update_many({}, {"$inc": {"n": 1}})
        sharded.insert_one({"_id": "late"})
        assert balances(sharded, keys, session) == [100, 100, 100]
        assert sorted(ids(sharded.find(batch_size=1, session=session))) == sorted(keys)


def test_a_write_to_the_groups_that_it_has_not_used_reruns_no_transaction(sharded, keys, session):
    with session.start_transaction(ReadConcern("snapshot")):
        assert balances(sharded, keys[:1], session) == [100]
        for key in keys[1:]:
            sharded.update_one({"_id": key}, {"$inc": {"n": 1}})
        assert balances(sharded, keys, session) in ([100, 100, 100], [100, 101, 100], [100, 101, 101])


def test_a_group_that_is_first_used_after_a_write_shows_the_snapshot_or_reruns_the_transaction(sharded, keys, session):
    """Only an early freshness probe, which may be late or left out, shows that the write came after the transaction began."""
    session.start_transaction(ReadConcern("snapshot"))
    assert balances(sharded, keys[:1], session) == [100]
    sharded.update_many({}, {"$inc": {"n": 1}})
    try:
        assert balances(sharded, keys, session) == [100, 100, 100]
    except OperationFailure as error:
        assert error.code == 112 and error.has_error_label(TRANSIENT)
    session.abort_transaction()


def test_an_update_is_never_lost(sharded, keys, session):
    session.start_transaction()
    [seen] = balances(sharded, keys[:1], session)
    add(sharded, keys[0], 5)
    with fails(112, TRANSIENT):
        sharded.update_one({"_id": keys[0]}, {"$set": {"n": seen + 1}}, session=session)
    with fails(251, TRANSIENT):
        session.commit_transaction()
    assert balances(sharded, keys) == [105, 100, 100]


@pytest.mark.waybill_only
def test_a_short_batch_of_increments_moves_past_a_newer_write(sharded, keys, session):
    with session.start_transaction():
        assert balances(sharded, keys[2:], session) == [100]
        add(sharded, keys[0], 5)
        transfer = [UpdateOne({"_id": key}, {"$inc": {"n": n}}) for key, n in [(keys[0], -10), (keys[1], 10)]]
        sharded.bulk_write(transfer, session=session)
    assert balances(sharded, keys) == [95, 110, 100]


def test_a_lock_wait_is_bounded(client, sharded, session):
    with client.start_session() as rival, session.start_transaction():
        sharded.insert_one({"_id": 1, "by": "first"}, session=session)
        rival.start_transaction()
        with fails(112, TRANSIENT):
            sharded.insert_one({"_id": 1, "by": "rival"}, session=rival)
    assert sharded.find_one(1)["by"] == "first"


def test_a_write_outside_waits_for_the_transaction(sharded, keys, session):
    with ThreadPoolExecutor() as pool:
        with session.start_transaction():
            sharded.update_one({"_id": keys[0]}, {"$set": {"n": 7}}, session=session)
            add(sharded, keys[1], 1, session)
            outside = pool.submit(add, sharded, keys[0], 1)
            with pytest.raises(TimeoutError):
                outside.result(timeout=0.2)
        outside.result()
    assert balances(sharded, keys) == [8, 101, 100]


def test_a_swallowed_error_cannot_commit_half(sharded, keys, session):
    session.start_transaction()
    add(sharded, keys[0], -10, session)
    with pytest.raises(DuplicateKeyError) as duplicate:
        sharded.insert_one({"_id": keys[1]}, session=session)
    assert not duplicate.value.has_error_label(TRANSIENT)
    with fails(251, TRANSIENT):
        add(sharded, keys[2], 10, session)
    with fails(251, TRANSIENT):
        session.commit_transaction()
    assert balances(sharded, keys) == [100, 100, 100]


@pytest.mark.waybill_only
@pytest.mark.parametrize(
    ("command", "code"),
    [
        ({"count": "sharded"}, 263),
        ({"find": "sharded", "filtre": {}}, 40415),
        ({"frobnicate": "sharded"}, 59),
        ({"insert": "sharded", "maxTimeMS": -1, "documents": [{}]}, 2),
        ({"insert": "sharded", "documents": [RawBSONDocument(b"\x0e\0\0\0\x02a\0\x02\0\0\0\xff\0\0")]}, 22),
    ],
)
def test_a_refused_statement_aborts_too(sharded, keys, session, command, code):
    session.start_transaction()
    add(sharded, keys[0], -10, session)
    with fails(code):
        sharded.database.command(command, session=session)
    with fails(251, TRANSIENT):
        session.commit_transaction()
    assert balances(sharded, keys) == [100, 100, 100]


def test_an_index_on_existing_documents_is_refused_in_a_transaction(sharded, keys, session):
    session.start_transaction()
    with fails(263):
        sharded.create_index("n", session=session)
    assert "n_1" not in sharded.index_information()


def test_a_commit_may_be_repeated(sharded, keys, session):
    session.start_transaction()
    add(sharded, keys[0], 1, session)
    add(sharded, keys[1], 1, session)
    session.commit_transaction()
    session.commit_transaction()
    assert balances(sharded, keys) == [101, 101, 100]


def test_readers_never_see_half_of_a_transfer(client, sharded, keys):
    """The transfers take their locks in every order, so they deadlock as well as conflict."""
    finished = threading.Event()

    def transfer(source, destination):
        with client.start_session() as session:
            for _ in range(40):
                session.with_transaction(
                    lambda _: (add(sharded, source, -1, session), add(sharded, destination, 1, session))
                )

    def watch():
        totals = set()
        while not finished.is_set():
            totals.add(sum(balances(sharded.with_options(read_concern=ReadConcern("snapshot")), keys)))
        return totals

    pairs = [(keys[0], keys[1]), (keys[1], keys[0]), (keys[1], keys[2]), (keys[2], keys[0]), (keys[0], keys[2])]
    with ThreadPoolExecutor(len(pairs) + 1) as pool:
        watcher = pool.submit(watch)
        try:
            list(pool.map(transfer, *zip(*pairs)))
        finally:
            finished.set()
        assert watcher.result() == {300}
    assert balances(sharded, keys) == [100, 60, 140]


@pytest.mark.waybill_only
def test_status_is_the_same_from_every_router_for_ever(cluster, sharded, keys, session):
    outcomes = []
    for written, end in [(keys, "committed"), (keys, "aborted"), (keys[:1], "committed"), (keys[:1], "aborted")]:
        session.start_transaction()
        for key in written:
            add(sharded, key, 1, session)
        outcomes.append((transaction_id(session), end))
        session.commit_transaction() if end == "committed" else session.abort_transaction()
    for number in range(2):
        with cluster.router(number) as router:
            assert [(identity, status(router, identity)) for identity, _ in outcomes] == outcomes


@pytest.mark.parametrize("name", ["sharded", "missing"])
@pytest.mark.parametrize("write", ["update_one", "update_many"])
def test_a_write_that_matches_nothing_anywhere_still_commits_for_good(cluster, sharded, session, name, write):
    with session.start_transaction():
        getattr(sharded.database[name], write)({"nobody": "has this"}, {"$set": {"a": 1}}, session=session)
    for number in range(2):
        with cluster.router(number) as router:
            assert status(router, transaction_id(session)) == "committed"


@pytest.mark.waybill_only
def test_a_transaction_that_only_read_has_no_record_even_if_it_took_a_lock(client, sharded, keys, session):
    session.start_transaction()
    sharded.find_one({"_id": keys[0]}, session=session)
    add(sharded, keys[0], 1)
    with fails(112, TRANSIENT):
        add(sharded, keys[0], 1, session)
    session.abort_transaction()
    # The document is now known to be fought over, so reading it locks it.
    with session.start_transaction():
        sharded.find_one({"_id": keys[0]}, session=session)
    assert status(client, transaction_id(session)) == "aborted"


@pytest.mark.parametrize("asked", [0, 1])
def test_asking_for_its_status_settles_an_open_transaction(cluster, sharded, keys, asked):
    with cluster.router(0) as owner, cluster.router(asked) as other, owner.start_session() as session:
        accounts = owner[sharded.database.name][sharded.name]
        session.start_transaction()
        add(accounts, keys[0], -10, session)
        add(accounts, keys[1], 10, session)
        assert status(other, transaction_id(session)) == "aborted"
        with fails(251, TRANSIENT):
            session.commit_transaction()
    assert balances(sharded, keys) == [100, 100, 100]


def test_updates_of_a_document_locked_at_its_read_answer_and_fail_as_any_other(client, db):
    """Routers learn to lock this read, and then answer what they can from their copy."""
    shelves = db.create_collection("shelves", validator={"units": {"$gte": 0}})
    shelves.create_index("label", unique=True)
    shelves.insert_many([{"_id": 1, "label": "a", "units": 0}, {"_id": 2, "label": "b", "units": 0}])
    failures = [({"$set": {"units": -1}}, 121), ({"$set": {"label": "b"}}, 11000), ({"$inc": {"label": 1}}, 14)]
    with client.start_session() as session:
        for units in range(100):
            with session.start_transaction():
                assert shelves.find_one({"_id": 1}, {"units": 1}, session=session) == {"_id": 1, "units": units}
                before = shelves.find_one_and_update({"_id": 1}, {"$inc": {"units": 1}}, session=session)
                assert before == {"_id": 1, "label": "a", "units": units}
                again = shelves.update_one({"_id": 1}, {"$set": {"units": units + 1}}, session=session)
                assert (again.matched_count, again.modified_count) == (1, 0)
                assert shelves.count_documents({"units": units + 1}, session=session) == 1
        for update, code in failures:
            session.start_transaction()
            shelves.find_one({"_id": 1}, {"units": 1}, session=session)
            with pytest.raises(OperationFailure) as failure:
                shelves.update_one({"_id": 1}, update, session=session)
            assert failure.value.code == code
            session.abort_transaction()
    assert shelves.find_one(1) == {"_id": 1, "label": "a", "units": 100}
