"""`create` and `createIndexes` as statements of a transaction."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import WAYBILL, Cluster, eventually, fails, ids, shard
from pymongo import MongoClient

from drills.launcher import paused

RULE = {"n": {"$gt": 0}}


def define(db, session):
    db.command("create", "pallets", validator=RULE, session=session)
    db.pallets.create_index("n", unique=True, session=session)
    db.pallets.create_index([("note", "text")], session=session)


def test_a_committed_definition_holds_though_nothing_was_inserted(client, db):
    with client.start_session() as session, session.start_transaction():
        define(db, session)
        assert db.list_collection_names() == []
    assert db.pallets.options()["validator"] == RULE and set(db.pallets.index_information()) == {"_id_", "n_1", "note_text"}
    assert db.pallets.count_documents({}) == db.pallets.estimated_document_count() == 0
    db.pallets.insert_one({"_id": None, "n": 1})
    for code, n in (11000, 1), (121, 0):
        with fails(code):
            db.pallets.insert_one({"n": n})
    assert db.validate_collection("pallets")["valid"]


@pytest.mark.parametrize(("code", "n"), [(11000, 1), (121, 0)])
def test_it_binds_its_own_transaction_and_goes_with_its_abort(client, db, code, n):
    with client.start_session() as session, fails(code), session.start_transaction():
        define(db, session)
        db.pallets.insert_one({"_id": 1, "n": 1, "note": "wet crates"}, session=session)
        assert ids(db.pallets.find({"$text": {"$search": "crate"}}, session=session)) == [1]
        db.pallets.insert_one({"n": n}, session=session)
    assert db.list_collection_names() == []
    db.pallets.insert_many([{"n": 0}, {"n": 0}])
    assert not db.pallets.options() and set(db.pallets.index_information()) == {"_id_"}


def test_another_clients_insert_keeps_none_of_an_open_transactions_rules(uri, client, db):
    with MongoClient(uri) as other, client.start_session() as session:
        session.start_transaction()
        define(db, session)
        other[db.name].pallets.insert_many([{"n": 1}, {"n": 1}])
        with fails(251, "TransientTransactionError"):
            session.commit_transaction()
    assert db.pallets.count_documents({}) == 2 and not db.pallets.options() and set(db.pallets.index_information()) == {"_id_"}


@pytest.mark.waybill_only
def test_nor_does_it_if_its_router_knew_the_collection_before_its_indexes(cluster, db):
    with cluster.router(0) as first, cluster.router(1) as second, first.start_session() as session:
        own, other = first[db.name], second[db.name]
        session.start_transaction()
        own.command("create", "pallets", session=session)
        assert other.pallets.find_one() is None
        own.pallets.create_index("n", unique=True, session=session)
        assert other.pallets.find_one(hint="absent") is None
        other.pallets.insert_many([{"n": 1}, {"n": 1}])
        session.abort_transaction()
    assert db.pallets.count_documents({}) == 2 and set(db.pallets.index_information()) == {"_id_"}


def test_only_a_new_and_empty_collection_can_be_defined(client, db):
    db.old.create_index("n")
    with client.start_session() as session:
        with session.start_transaction():
            db.old.create_index("n", session=session)
        with fails(48), session.start_transaction():
            db.command("create", "old", session=session)
        with fails(263), session.start_transaction():
            db.old.create_index("m", session=session)
        with fails(48), session.start_transaction():
            db.pallets.insert_one({}, session=session)
            db.command("create", "pallets", session=session)
        with fails(263), session.start_transaction():
            db.pallets.create_index("n", session=session)
            db.pallets.insert_one({}, session=session)
            db.pallets.create_index("m", session=session)
    assert db.list_collection_names() == ["old"]


@pytest.mark.waybill_only
def test_racing_transactions_all_commit_into_one_collection(client, db, sharded):
    def migrate(number):
        def steps(session):
            sharded.insert_one({"_id": number}, session=session)
            db.pallets.create_index("n", unique=True, session=session)
            db.pallets.insert_one({"_id": number, "n": number}, session=session)

        with client.start_session() as session:
            session.with_transaction(steps)

    with client.start_session() as session:
        session.start_transaction()
        define(db, session)
        session.abort_transaction()
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(migrate, range(8)))
    assert sorted(ids(db.pallets.find())) == sorted(ids(sharded.find())) == list(range(8))
    assert set(db.pallets.index_information()) == {"_id_", "n_1"}


@pytest.mark.waybill_only
def test_a_change_stream_shows_only_what_committed(client, db):
    with client.start_session() as session, db.watch(show_expanded_events=True) as stream:
        session.start_transaction()
        db.pallets.create_index("aborted", session=session)
        session.abort_transaction()
        session.with_transaction(lambda _: define(db, session))
        db.pallets.insert_one({"n": 1})
        events = [next(stream) for _ in range(4)]
    assert [event["operationType"] for event in events] == ["create", "createIndexes", "createIndexes", "insert"]
    assert [index["name"] for event in events[1:3] for index in event["operationDescription"]["indexes"]] == ["n_1", "note_text"]


@pytest.mark.waybill_only
def test_a_committed_definition_takes_inserts_while_the_catalog_is_silent():
    with Cluster.running(groups=1) as cluster, cluster.router(0) as first, cluster.router(1, timeoutMS=20_000) as second:
        second.freight.other.insert_one({})
        with first.start_session() as session:
            session.with_transaction(lambda _: define(first.freight, session))
        with paused([node["pid"] for node in cluster.processes(group="catalog")]):
            second.freight.pallets.insert_one({"_id": 1, "n": 1})
            with fails(11000):
                second.freight.pallets.insert_one({"_id": 2, "n": 1})


def test_a_prepared_definition_outlives_its_primary_and_reaches_a_backup(tmp_path):
    with Cluster.running(groups=2) as cluster, cluster.router(0) as client, client.start_session() as session, ThreadPoolExecutor() as pool:
        db, hold = client.freight, lambda mode: client.admin.command("configureFailPoint", "holdAfterVotes", mode=mode)
        orders = shard(db.create_collection("orders", clusteredIndex={"key": {"_id": 1}, "unique": True, "name": "by id"}))
        session.start_transaction()
        define(db, session)
        orders.insert_many([{"_id": key} for key in range(20)], session=session)
        hold("alwaysOn")
        commit = pool.submit(session.commit_transaction)
        eventually(lambda: sum(bool(process.get("prepared")) for process in cluster.processes()) == 6, "both groups have voted")
        with cluster.killed(cluster.primary("g0")), cluster.killed(cluster.primary("g1")):
            hold("off")
            commit.result()
        subprocess.run([WAYBILL, "backup", "--uri", cluster.uri, "--out", tmp_path / "backup"], check=True)
    with Cluster.running(groups=1) as cluster, cluster.router(0) as client:
        subprocess.run([WAYBILL, "restore", "--uri", cluster.uri, "--from", tmp_path / "backup"], check=True)
        pallets, orders = client.freight.pallets, client.freight.orders
        assert pallets.options()["validator"] == RULE and set(pallets.index_information()) == {"_id_", "n_1", "note_text"}
        assert (pallets.count_documents({}), orders.count_documents({}), list(orders.index_information())) == (0, 20, ["by id"])


def test_no_pipeline_goes_by_an_aborted_definition(client, db):
    db.source.insert_one({"_id": 1, "name": "A"})
    union = [{"$unionWith": "source"}, {"$match": {"name": "a"}}]
    with client.start_session() as session:
        for end, found in [(session.abort_transaction, []), (session.commit_transaction, [1])]:
            session.start_transaction()
            db.command("create", "names", collation={"locale": "en", "strength": 2}, session=session)
            end()
            assert ids(db.names.aggregate(union)) == found
        session.start_transaction()
        db.pallets.create_index("name", unique=True, session=session)
        session.abort_transaction()
    with fails(51183):
        db.source.aggregate([{"$merge": {"into": "pallets", "on": "name"}}])


@pytest.mark.waybill_only
def test_a_collection_that_was_filled_and_emptied_is_refused_for_good(client, db):
    for code, command in (48, {"create": "pallets"}), (263, {"createIndexes": "pallets", "indexes": [{"key": {"n": 1}, "name": "n"}]}):
        with client.start_session() as session, fails(code), session.start_transaction():
            db.pallets.insert_one({}, session=session)
            db.pallets.delete_many({}, session=session)
            db.command(command, session=session)
