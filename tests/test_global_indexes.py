"""Global secondary indexes: the same answers as a plain scan, from few groups, whatever happens to the cluster."""

import random
import threading
import time

import pymongo
import pytest
from harness import Cluster, eventually, ids, locate, shard
from pymongo import MongoClient

from drills import launcher

pytestmark = pytest.mark.waybill_only

GROUPS = 8
BY_CUSTOMER = [("customer", 1), ("day", -1)]


@pytest.fixture(scope="module")
def cluster():
    with Cluster.running(groups=GROUPS, settings={"global_indexes_from_groups": 6}) as running:
        yield running


@pytest.fixture(scope="module")
def client(cluster):
    with MongoClient(cluster.uri) as connected:
        yield connected


@pytest.fixture
def orders(db):
    """Customer 0 has 300 orders, and each of 1 to 100 has three."""
    orders = shard(db.orders)
    orders.create_index(BY_CUSTOMER, name="by_customer")
    orders.insert_many(order(n, max(0, n // 3 - 99)) for n in range(600))
    wait_for_state(orders, "ready")
    return orders


def order(number, customer):
    return {"_id": number, "customer": customer, "day": number, "paid": number % 2 == 0}


def state(collection, name="by_customer"):
    return next(index["global"] for index in collection.aggregate([{"$indexStats": {}}]) if index["name"] == name)


def wait_for_state(collection, wanted, name="by_customer"):
    eventually(lambda: state(collection, name).startswith(wanted), f"the index is {wanted}")


def plan(cursor):
    """The global index that was used, and the groups that were asked."""
    winning = cursor.explain()["queryPlanner"]["winningPlan"]
    return winning.get("globalIndex"), {group["shardName"] for group in winning["shards"]}


def page(orders, customer, size, **more):
    return orders.find({"customer": customer, **more}).sort("day", -1).limit(size)


def assert_like_a_scan(orders, query, sort=None, limit=0, skip=0, session=None):
    def run(**options):
        found = ids(orders.find(query, sort=sort, limit=limit, skip=skip, session=session, **options))
        return found if sort else sorted(found)

    assert run() == run(hint=[("$natural", 1)]), query


def test_a_short_list_asks_only_the_groups_that_hold_it(orders):
    assert sorted(ids(orders.find({"customer": 1}))) == [300, 301, 302]
    holders = set(locate(orders, ({"_id": n} for n in (300, 301, 302))))
    assert plan(orders.find({"customer": 1})) == ("by_customer", holders)
    assert orders.count_documents({"customer": 1}) == 3
    assert orders.distinct("day", {"customer": {"$in": [1, 2]}}) == list(range(300, 306))
    assert len(plan(orders.find({"customer": 999}))[1]) == 1


def test_a_page_of_a_common_value_asks_few_groups(orders):
    assert ids(page(orders, 0, 2)) == [299, 298]
    index, groups = plan(page(orders, 0, 2))
    assert index == "by_customer" and len(groups) <= 3
    assert plan(orders.find({"customer": 0}))[0] is None


def test_answers_are_those_of_a_scan_despite_stale_entries_and_ties(orders):
    dice = random.Random(1)
    for _ in range(300):
        number, customer = dice.randrange(700), dice.randrange(4)
        change = dice.choice([{"customer": customer}, {"day": 1000 + number}, {"customer": None}, {"paid": False}])
        if dice.random() < 0.3:
            orders.delete_one({"_id": number})
        else:
            orders.update_one({"_id": number}, {"$set": change, "$setOnInsert": {"new": True}}, upsert="day" in change)
        query = dice.choice([{}, {"paid": True}, {"day": {"$lt": dice.randrange(600)}}]) | {"customer": customer}
        sort = [("day", dice.choice([1, -1])), ("_id", 1)][: dice.choice([1, 1, 2])]
        assert_like_a_scan(orders, query, sort, limit=dice.choice([0, 1, 3, 20]), skip=dice.choice([0, 0, 2]))
        assert_like_a_scan(orders, {"customer": dice.choice([None, {"$in": [customer, 7]}, 50])})
    orders.insert_many({"_id": 5000 + n, "customer": "tied", "day": n // 40} for n in range(100))
    assert [found["day"] for found in page(orders, "tied", 25)] == [2] * 20 + [1] * 5


def test_every_kind_of_write_is_found(orders, client):
    orders.update_many({"customer": 0, "day": {"$lt": 20}}, {"$set": {"customer": "many"}})
    orders.replace_one({"_id": 20}, {"customer": "replaced"})
    orders.update_one({"note": "x"}, {"$set": {"customer": "upserted"}}, upsert=True)
    orders.update_one({"_id": 21}, {"$set": {"customer": "dated"}, "$currentDate": {"day": {"$type": "timestamp"}}})
    orders.aggregate([{"$match": {"_id": 22}}, {"$set": {"customer": "merged"}}, {"$merge": "orders"}])

    def in_transaction(session):
        orders.insert_one(order(900, "own"), session=session)
        orders.update_one({"_id": 23}, {"$set": {"customer": "own"}}, session=session)
        assert ids(orders.find({"customer": "own"}, sort=[("day", 1)], session=session)) == [23, 900]
        assert orders.count_documents({"customer": "own"}) == 0

    with client.start_session() as session:
        session.with_transaction(in_transaction)
    counts = {"many": 20, "replaced": 1, "upserted": 1, "dated": 1, "merged": 1, "own": 2}
    for customer, count in counts.items():
        assert orders.count_documents({"customer": customer}) == count
        assert plan(orders.find({"customer": customer}))[0] == "by_customer"


def test_a_document_is_found_after_its_shard_key_changes(db):
    pallets = shard(db.pallets, {"site": "hashed"})
    pallets.create_index("label", name="label")
    pallets.insert_one({"_id": 1, "site": 0, "label": "P"})
    wait_for_state(pallets, "ready", "label")
    for site in range(1, 20):
        pallets.update_one({"_id": 1, "site": site - 1}, {"$set": {"site": site}})
        assert [pallet["site"] for pallet in pallets.find({"label": "P"})] == [site]


def test_an_array_gives_right_answers_and_ends_the_index(orders):
    orders.update_one({"_id": 300}, {"$set": {"customer": [1, 2]}})
    for customer in (1, 2, [1, 2], {"$all": [1, 2]}):
        assert_like_a_scan(orders, {"customer": customer})
    wait_for_state(orders, "withdrawn: some document has an array")


def test_a_field_that_changes_all_the_time_is_withdrawn_unless_pinned(orders, db):
    for _ in range(20):
        orders.update_many({}, {"$inc": {"day": 1}})
    wait_for_state(orders, "withdrawn: its updates")
    assert plan(orders.find({"customer": 1}))[0] is None
    orders.insert_one(order(900, 1))

    key = orders.index_information()["by_customer"]["key"]
    with pytest.raises(pymongo.errors.OperationFailure, match="change its 'global' with collMod"):
        orders.create_index(key, name="by_customer", **{"global": True})
    assert db.command("collMod", "orders", index={"name": "by_customer", "global": True})["global_old"] == "auto"
    wait_for_state(orders, "ready")
    assert orders.index_information()["by_customer"]["global"] is True
    assert sorted(ids(orders.find({"customer": 1}))) == [300, 301, 302, 900]
    db.command("collMod", "orders", index={"name": "by_customer", "global": False})
    eventually(lambda: plan(orders.find({"customer": 1}))[0] is None, "the index is local")


def test_an_index_that_is_built_beside_inserts_misses_none(db, cluster):
    orders, stop, inserted = shard(db.orders), threading.Event(), []

    def insert():
        while not stop.is_set():
            inserted.append(orders.insert_one(order(len(inserted), len(inserted))).inserted_id)

    thread = threading.Thread(target=insert)
    thread.start()
    try:
        with cluster.router(1) as other:
            for _ in range(3):
                orders.drop_indexes()
                other[db.name].orders.create_index(BY_CUSTOMER, name="by_customer")
                wait_for_state(orders, "ready")
                latest = inserted[-150:]
                assert [ids(orders.find({"customer": number})) for number in latest] == [[number] for number in latest]
    finally:
        stop.set()
        thread.join()


def test_a_router_with_an_old_route_misses_nothing(orders, db, cluster):
    with cluster.router(0) as first, cluster.router(1) as second:
        stale, fresh = first[db.name].orders, second[db.name].orders
        assert ids(stale.find({"customer": "new"})) == []
        fresh.drop_index("by_customer")
        fresh.insert_one(order(900, "new"))
        assert ids(stale.find({"customer": "new"})) == [900]


def test_a_router_that_predates_the_index_explains_with_it(db, cluster):
    with cluster.router(0) as first, cluster.router(1) as second:
        stale, fresh = shard(first[db.name].orders), second[db.name].orders
        fresh.create_index(BY_CUSTOMER, name="by_customer")
        wait_for_state(fresh, "ready")
        fresh.insert_many(order(n, n // 3) for n in range(300))
        assert plan(stale.find({"customer": 1}))[0] == "by_customer"


@pytest.mark.parametrize("stopped", [{"g0"}, {"g0", "g1"}], ids=["one", "two"])
def test_inserts_go_on_while_a_keeper_has_no_primary(orders, cluster, stopped):
    groups = locate(orders, ({"_id": 1000 + n} for n in range(100)))
    elsewhere = [n for n, group in enumerate(groups) if group not in stopped]
    members = [process["pid"] for process in cluster.processes() if process.get("group") in stopped]
    with launcher.paused(members):
        with pymongo.timeout(10):
            for n in elsewhere:
                orders.insert_one(order(1000 + n, f"c{n}"))
    assert [ids(orders.find({"customer": f"c{n}"})) for n in elsewhere] == [[1000 + n] for n in elsewhere]


def test_a_keeper_can_be_removed(orders, client):
    deadline = time.monotonic() + 150
    while client.admin.command("removeShard", f"g{GROUPS - 1}")["state"] != "completed":
        assert time.monotonic() < deadline
        assert_like_a_scan(orders, {"customer": random.randrange(1, 101)})
        time.sleep(0.05)
    for customer in range(1, 101):
        assert orders.count_documents({"customer": customer}) == 3
    eventually(lambda: plan(orders.find({"customer": 1}))[0] == "by_customer", "the index is in use")


def test_entries_that_are_too_costly_to_foresee_are_still_posted(db):
    orders = shard(db.orders)
    rule = {"$or": [{"tags": {"$lt": -n}} for n in range(300)] + [{"paid": True}]}
    orders.create_index(BY_CUSTOMER, name="by_customer", partialFilterExpression=rule)
    wait_for_state(orders, "ready")
    orders.insert_many({**order(n, n), "paid": True, "tags": list(range(300))} for n in range(60))
    for customer in range(60):
        assert ids(orders.find({"customer": customer, "paid": True}).hint("by_customer")) == [customer]
    assert plan(orders.find({"customer": 1, "paid": True}).hint("by_customer"))[0] == "by_customer"
