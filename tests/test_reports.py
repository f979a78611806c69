"""Reports on more documents than the differential tests use, and random numbers, which those cannot compare.

With WAYBILL_TEST_URI they run against MongoDB too.
"""

from bisect import insort

import pytest
from bson import Int64
from harness import fails, shard
from pymongo import UpdateOne
from pymongo.errors import OperationFailure
from raw import Connection, new_session

COUNT = 3000
RAND = {"$rand": {}}


@pytest.fixture
def things(db):
    things = shard(db.things)
    things.insert_many([{"_id": n, "kg": n * 7919 % 1000} for n in range(COUNT)])
    return things


def is_about(count, share):
    """Within seven standard deviations."""
    return abs(count - COUNT * share) < 7 * (COUNT * share * (1 - share)) ** 0.5


def test_a_wide_median_slides_exactly(things):
    median = {"$median": {"input": "$kg", "method": "approximate"}, "window": {"documents": [-2499, 0]}}
    found = things.aggregate([{"$setWindowFields": {"sortBy": {"_id": 1}, "output": {"median": median}}}])
    window = []
    for n, thing in zip(range(COUNT), found, strict=True):
        insort(window, thing["kg"])
        if n >= 2500:
            window.remove((n - 2500) * 7919 % 1000)
        assert thing["median"] == window[(len(window) - 1) // 2]


@pytest.mark.waybill_only
def test_a_huge_value_leaves_no_trace_in_a_window_that_it_has_left(db):
    db.things.insert_many([{"_id": n, "kg": kg} for n, kg in enumerate([1e300, 1e150, 0.5, 1.5, 2.5])])
    outputs = {name: {f"${name}": "$kg", "window": {"documents": [-1, 0]}} for name in ("sum", "stdDevPop")}
    *_, last = db.things.aggregate([{"$setWindowFields": {"sortBy": {"_id": 1}, "output": outputs}}])
    assert (last["sum"], last["stdDevPop"]) == (4.0, 0.5)


@pytest.mark.waybill_only
def test_a_full_range_gives_each_partition_each_step_once(db):
    shard(db.things).insert_many([{"p": 1, "v": 0}, {"p": 2, "v": 1}, {"p": 1, "v": 2}, {"p": 2, "v": 4}])
    stage = {"field": "v", "partitionByFields": ["p"], "range": {"step": 1, "bounds": "full"}}
    found = [(it["p"], it["v"]) for it in db.things.aggregate([{"$densify": stage}])]
    assert found == [(p, v) for p in (1, 2) for v in range(5)]
    with fails(5897900):
        list(db.things.aggregate([{"$densify": {"field": "v", "range": {"step": 1.0, "bounds": [1e30, 2e30]}}}, {"$count": "n"}]))


def test_a_sample_has_its_rate_in_reads_and_in_writes(things):
    half = {"$sampleRate": 0.5}
    first, second = (set(things.distinct("_id", half)) for _ in range(2))
    assert is_about(len(first), 0.5) and is_about(len(first & second), 0.25)
    assert is_about(things.count_documents({"$and": [half, half]}), 0.25)
    assert is_about(len(list(things.find({"$expr": {"$lt": [RAND, 0.2]}}, sort=[("kg", 1)], batch_size=50))), 0.2)
    assert is_about(things.update_many(half, {"$set": {"seen": True}}).modified_count, 0.5)
    with things.database.client.start_session() as session, session.start_transaction():
        assert is_about(things.delete_many(half, session=session).deleted_count, 0.5)
    assert [things.count_documents({"$sampleRate": rate}) for rate in (0, 1)] == [0, things.count_documents({})]


def test_a_sample_has_its_rate_in_an_or_that_is_served_by_two_indexes(things):
    things.create_index("kg")
    branches = [{"_id": {"$gte": 0}, "$sampleRate": 0.5}, {"kg": {"$gte": 0}, "$sampleRate": 0.5}]
    assert is_about(len(list(things.find({"$or": branches}))), 0.75)


def test_each_document_item_and_use_draws_another_number(things):
    def check(numbers):
        assert len(set(numbers)) == len(numbers) == COUNT and 0 <= min(numbers) and max(numbers) < 1
        assert is_about(sum(number < 0.3 for number in numbers), 0.3)

    def drawn(*stages):
        return [it["r"] for it in things.aggregate([*stages, {"$unwind": "$r"}])]
    check([it["r"] for it in things.find({}, {"r": RAND})])
    alike = {"$replaceWith": {"a": 1}}
    check(drawn(alike, {"$group": {"_id": None, "r": {"$push": RAND}}}))
    check(drawn({"$limit": COUNT // 2}, alike, {"$set": {"r": [RAND, RAND]}}))
    inner = {"$map": {"input": {"$range": [0, 10]}, "in": {"$let": {"vars": {"x": RAND}, "in": "$$x"}}}}
    nested = {"$reduce": {"input": {"$range": [0, COUNT // 10]}, "initialValue": [], "in": {"$concatArrays": ["$$value", inner]}}}
    check(drawn({"$limit": 1}, {"$set": {"r": nested}}))
    check(things.find_one({"_id": 0}, {"r": nested})["r"])
    join = {"from": "things", "pipeline": [{"$match": {"_id": 0}}, {"$set": {"r": RAND}}], "as": "r"}
    assert len(set(drawn({"$limit": 20}, {"$lookup": join}, {"$set": {"r": "$r.r"}}))) == 20
    things.database.create_collection("drawn", viewOn="things", pipeline=[{"$set": {"r": RAND}}])
    check([it["r"] for it in things.database.drawn.find()])
    things.update_many({}, [{"$project": {"kg": 0}}, {"$set": {"r": RAND}}])
    check(things.distinct("r"))
    things.bulk_write([UpdateOne({"_id": -n}, [{"$set": {"s": RAND}}], upsert=True) for n in range(1, 21)])
    assert len(things.distinct("s")) == 20


def test_a_random_variable_is_drawn_once_for_a_command(things):
    def draw():
        return {it["r"] for it in things.aggregate([{"$set": {"r": "$$r"}}], let={"r": RAND})}
    assert len(draw()) == 1 and draw() != draw()


@pytest.mark.waybill_only
def test_a_retried_write_gives_the_number_that_it_stored(cluster, things):
    command = {"findAndModify": "things", "query": {"_id": 7}, "update": [{"$set": {"r": RAND}}], "new": True}
    command |= {"lsid": new_session(), "txnNumber": Int64(1)}
    with Connection(cluster.ports[0]) as one, Connection(cluster.ports[1]) as other:
        first, second = (router.command(things.database.name, command)["value"] for router in (one, other))
        # Each copy has a seed of its own, and so would pick another document.
        sampled = {"delete": "things", "deletes": [{"q": {"$sampleRate": 0.5, "_id": {"$ne": 7}}, "limit": 1}]}
        sampled |= {"lsid": new_session(), "txnNumber": Int64(1)}
        assert [router.command(things.database.name, sampled)["n"] for router in (one, other) * 3] == [1] * 6
    assert things.count_documents({}) == COUNT - 1
    assert first == second == things.find_one({"_id": 7})


def test_nothing_that_is_stored_may_be_random(db):
    for rule in ({"$expr": {"$lt": [RAND, 2]}}, {"$sampleRate": 0.5}):
        with pytest.raises(OperationFailure):
            db.create_collection("checked", validator=rule)
        with pytest.raises(OperationFailure):
            db.things.create_index("kg", partialFilterExpression=rule)


@pytest.fixture
def depots(db):
    """A view on a view, which itself joins a view."""
    shard(db.sites).insert_many([{"_id": n, "next": n + 1, "secret": 1} for n in range(100)])
    db.create_collection("public", viewOn="sites", pipeline=[{"$unset": "secret"}])
    join = {"$lookup": {"from": "public", "localField": "next", "foreignField": "_id", "as": "to"}}
    return db.create_collection("depots", viewOn="public", pipeline=[{"$match": {"_id": {"$lt": 50}}}, join])


def depot(n):
    return {"_id": n, "next": n + 1, "to": [{"_id": n + 1, "next": n + 2}]}


def test_every_kind_of_join_reads_a_view(db, depots):
    def joined(stage, on=db.sites, **options):
        return [it["j"] for it in on.aggregate([{"$sort": {"_id": 1}}, stage], **options)]

    by_id = {"$lookup": {"from": "depots", "localField": "_id", "foreignField": "_id", "as": "j"}}
    same = [{"$match": {"$expr": {"$eq": ["$_id", "$$id"]}}}]
    expected = [[depot(n)] if n < 50 else [] for n in range(100)]
    assert joined(by_id) == joined({"$lookup": {"from": "depots", "let": {"id": "$_id"}, "pipeline": same, "as": "j"}}) == expected
    assert joined(by_id, on=depots) == expected[:50]
    walk = {"from": "depots", "startWith": 47, "connectFromField": "next", "connectToField": "_id", "as": "j"}
    assert sorted(joined({"$graphLookup": walk})[0], key=lambda it: it["_id"]) == [depot(n) for n in (47, 48, 49)]
    assert len(list(db.absent.aggregate([{"$unionWith": "depots"}]))) == 50
    db.sites.aggregate([by_id, {"$out": "copy"}])
    assert db.copy.find_one({"_id": 3})["j"] == [depot(3)]
    with db.client.start_session() as session, session.start_transaction():
        db.sites.delete_one({"_id": 1}, session=session)
        assert joined(by_id, session=session)[0] == [{**depot(0), "to": []}]


@pytest.mark.waybill_only
def test_a_join_goes_by_what_a_name_is_now_through_any_router(cluster, db, depots):
    with cluster.router(0) as one, cluster.router(1) as other:

        def count():
            return len(list(one[db.name].absent.aggregate([{"$unionWith": "depots"}], batchSize=0)))

        assert count() == 50
        other[db.name].command("collMod", "depots", viewOn="sites", pipeline=[{"$limit": 3}])
        assert count() == 3
        other[db.name].depots.drop()
        other[db.name].depots.insert_one({})
        assert count() == 1
        other[db.name].depots.drop()
        other[db.name].create_collection("depots", viewOn="public", pipeline=[])
        assert count() == 100
        other[db.name].depots.drop()
        other[db.name].depots.insert_one({})
        assert count() == 1
        other[db.name].depots.drop()
        other[db.name].create_collection("depots", viewOn="public", pipeline=[])
        assert len(list(one[db.name].public.aggregate([{"$unionWith": "depots"}]))) == 200


@pytest.mark.waybill_only
def test_a_view_that_joins_itself_fails_and_one_that_draws_does_so_for_each_document(db, depots):
    db.command("collMod", "depots", viewOn="sites", pipeline=[{"$unionWith": "depots"}])
    with fails(232):
        depots.find_one()
    db.command("collMod", "depots", viewOn="sites", pipeline=[{"$limit": 1}, {"$set": {"r": RAND}}])
    found = db.sites.aggregate([{"$lookup": {"from": "depots", "pipeline": [], "as": "j"}}])
    assert len({it["j"][0]["r"] for it in found}) == 100
