"""A write meets its collection's rules as they are now, by whichever path it comes."""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import bson
import pytest
from harness import TRANSIENT, Cluster, eventually, fails, ids
from pymongo import DeleteMany, InsertOne
from pymongo.errors import ClientBulkWriteException
from test_collated_keys import CASELESS, move, two_ranges
from tools import waybill

pytestmark = pytest.mark.waybill_only


@pytest.fixture
def routers(cluster, db):
    with cluster.router(0) as near, cluster.router(1) as far:
        yield near[db.name], far[db.name]


def test_bypassing_validation_stores_no_measurement_without_a_date(db):
    readings = db.create_collection("readings", timeseries={"timeField": "at"})
    readings.insert_one({"_id": 1, "at": datetime(2026, 1, 1)})
    with fails(2):
        readings.insert_one({"_id": 2}, bypass_document_validation=True)
    for id in (1, 2):
        with fails(2):
            readings.update_one({"_id": id}, {"$set": {"at": "noon"}}, upsert=True, bypass_document_validation=True)
    # A backup may have one from an earlier release.
    assert db.command("insert", "readings", documents=[{"_id": 3}], allowTwins=True, bypassDocumentValidation=True)["n"] == 1


@pytest.mark.parametrize("taken", ["s2", "s2" * 10_000], ids=["short", "long"])
def test_a_duplicate_key_error_names_the_item_that_is_taken(db, taken):
    crates = db.create_collection("crates", collation=CASELESS)
    crates.insert_many([{"_id": 1, "seals": ["s1", taken]}, second := {"_id": 2, "seals": ["s0", taken.upper(), "s9"]}])
    with fails(11000) as building:
        crates.create_index("seals", unique=True)
    crates.delete_one({"_id": 2})
    crates.create_index("seals", unique=True)
    with fails(11000) as inserting:
        crates.insert_one(second)
    assert building.value.details["keyValue"] == inserting.value.details["keyValue"] == {"seals": taken.upper()}


@pytest.mark.parametrize("change", [lambda it: it.drop(), lambda it: it.rename("archive"), lambda it: it.drop_indexes()])
def test_a_transaction_notices_the_loss_of_an_index_that_it_asked_for(routers, change):
    ours, theirs = (db.shipments for db in routers)
    ours.create_index("tracking", unique=True)
    with ours.database.client.start_session() as session:
        session.start_transaction()
        ours.create_index("tracking", unique=True, session=session)
        change(theirs)
        with fails(246, TRANSIENT):
            ours.insert_many([{"tracking": 1}, {"tracking": 1}], session=session)


@pytest.mark.parametrize("ordered", [True, False])
def test_a_bulk_write_reports_what_it_wrote_around_a_view(db, ordered):
    db.create_collection("late", viewOn="pallets", pipeline=[])
    writes = [InsertOne({}, namespace=db.pallets.full_name), DeleteMany({}, namespace=db.late.full_name), InsertOne({}, namespace=db.pallets.full_name)]
    with pytest.raises(ClientBulkWriteException) as caught:
        db.client.bulk_write(writes, ordered=ordered)
    assert [(error["idx"], error["code"]) for error in caught.value.write_errors] == [(1, 166)]
    assert caught.value.partial_result.inserted_count == db.pallets.count_documents({}) == (1 if ordered else 2)


def test_no_router_refuses_by_what_a_name_used_to_be(routers):
    near, far = routers

    def replace(**options):
        far.log.find_one()
        near.log.drop()
        return near.create_collection("log", **options)

    replace()
    replace(capped=True, size=4096).insert_many([{"_id": 2}, {"_id": 1}])
    assert ids(far.log.find(sort=[("$natural", -1)])) == [1, 2]
    replace()
    with far.client.start_session() as session:
        session.with_transaction(lambda session: far.log.insert_one({}, session=session))
    replace(viewOn="pallets", pipeline=[])
    assert far.log.find().explain()["ok"]


def test_a_transactions_new_collection_has_no_natural_order(db):
    with db.client.start_session() as session:
        session.start_transaction()
        db.log.insert_one({}, session=session)
        with fails(238):
            db.log.find_one(sort=[("$natural", -1)], session=session)


def test_expiry_leaves_a_transactions_new_collection_alone(routers):
    ours, theirs = (db.tokens for db in routers)
    theirs.create_index("at", expireAfterSeconds=3600)
    ours.drop()
    with ours.database.client.start_session() as session, session.start_transaction():
        ours.create_index("at", expireAfterSeconds=3600, session=session)
        time.sleep(7)  # Each router makes a pass every five seconds.


@pytest.fixture(scope="module")
def slow_cluster():
    with Cluster.running(groups=2, settings={"move_mib_per_s": 1}) as running:
        yield running


def test_a_transaction_makes_a_collection_with_a_large_validator(slow_cluster):
    rule = {"postcode": {"$in": [f"{code:05}" for code in range(5000)]}}
    with slow_cluster.router(0) as client:
        with client.start_session() as session, session.start_transaction():
            client.post.command("create", "addresses", validator=rule, session=session)
        assert [listed["options"]["validator"] for listed in client.post.list_collections()] == [rule]
        client.drop_database("post")


def test_a_capped_collection_keeps_the_largest_document_through_a_backup(slow_cluster, tmp_path):
    largest = {"_id": 1, "image": "x" * ((16 << 20) - len(bson.encode({"_id": 1, "image": ""})))}
    with slow_cluster.router(0) as client:
        client.yard.create_collection("scans", capped=True, size=100 << 20).insert_one(largest)
        waybill("backup", "--uri", slow_cluster.uri, "--out", tmp_path / "backup")
        client.drop_database("yard")
        waybill("restore", "--uri", slow_cluster.uri, "--from", tmp_path / "backup")
        assert client.yard.scans.find_one() == largest
        client.drop_database("yard")


def test_a_moves_copies_neither_refuse_nor_hold_up_a_write(slow_cluster):
    assert any(writes_end_before_the_move(slow_cluster) for _ in range(5))


def writes_end_before_the_move(cluster):
    """A move hurries whenever the traffic pauses, so it may end first by chance."""
    with cluster.router(0) as client, ThreadPoolExecutor(3) as pool:
        client.admin.command("balancerStop")
        pallets = two_ranges(client.freight, "site", collation=CASELESS)
        pallets.insert_many({"_id": f"p{number:05}", "site": "Riga", "notes": "x" * 4000} for number in range(10_000))
        moving, is_over = pool.submit(move, pallets, {"site": "Riga"}, "g1"), False

        def keep_the_move_slow():
            while not is_over:
                pallets.find_one({"_id": "p00002"})

        try:
            pool.submit(keep_the_move_slow), pool.submit(keep_the_move_slow)
            eventually(lambda: moving.done() or any(it["bytesCopied"] for it in client.admin.command("balancerStatus")["moves"]), "the copy begins")
            pallets.delete_one({"_id": "p00000"})
            pallets.insert_one({"_id": "P00000", "site": "oslo"})
            pallets.update_one({"_id": "p00001"}, {"$set": {"site": "oslo"}})
            were_first = not moving.done()
        finally:
            is_over = True
        moving.result()
        assert sorted(ids(pallets.find({"site": "oslo"}))) == ["P00000", "p00001"] and pallets.count_documents({}) == 10_000
        client.drop_database("freight")
        return were_first
