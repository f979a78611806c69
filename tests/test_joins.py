"""Pipelines that read or write other collections, and the variables that commands and joins pass in."""

import threading

import pytest
from harness import fails, ids, shard
from pymongo import DeleteOne, UpdateOne

JOIN = {"$lookup": {"from": "lines", "localField": "_id", "foreignField": "order", "as": "lines"}}
CORRELATED = {
    "$lookup": {
        "from": "lines",
        "let": {"order": "$_id"},
        "pipeline": [{"$match": {"$expr": {"$eq": ["$order", "$$order"]}}}, {"$sort": {"_id": -1}}, {"$limit": 2}],
        "as": "lines",
    }
}
BY_ID = {"$sort": {"_id": 1}}


@pytest.fixture
def orders(collection, db):
    collection.insert_many({"_id": key} for key in range(300))
    shard(db.lines).insert_many({"_id": key, "order": key // 3, "cents": 1} for key in range(900))
    return collection


def test_a_join_on_fields(orders):
    joined = {order["_id"]: sorted(ids(order["lines"])) for order in orders.aggregate([JOIN], batchSize=7)}
    assert joined == {key: [3 * key, 3 * key + 1, 3 * key + 2] for key in range(300)}


@pytest.mark.parametrize("count", [1, 3])
def test_a_join_on_a_document_that_has_lost_a_field(db, count):
    """Several are joined by one search, and a lone one by a filter of its own."""
    db.boxes.insert_one({"_id": 0, "size": {"height": 2}})
    db.crates.insert_many({"_id": key, "size": {"width": key, "height": 2}} for key in range(count))
    join = {"from": "boxes", "localField": "size", "foreignField": "size", "as": "size"}
    joined = db.crates.aggregate([{"$unset": "size.width"}, {"$lookup": join}])
    assert [ids(crate["size"]) for crate in joined] == [[0]] * count


def test_a_join_with_a_pipeline(orders):
    joined = [ids(order["lines"]) for order in orders.aggregate([BY_ID, CORRELATED])]
    assert joined == [[3 * key + 2, 3 * key + 1] for key in range(300)]


def test_a_join_whose_batch_has_too_many_matches_to_hold(db):
    shard(db.lines).insert_many({"_id": key, "order": key % 40, "text": "x" * 30_000} for key in range(800))
    db.orders.insert_many({"_id": key} for key in range(80))
    counted = db.orders.aggregate([BY_ID, JOIN, {"$project": {"n": {"$size": "$lines"}}}])
    assert [order["n"] for order in counted] == [20] * 40 + [0] * 40


def test_a_cursor_joins_at_the_time_that_it_began(db, orders):
    if not db.client.is_mongos:
        pytest.skip("MongoDB's cursors have no one snapshot")
    cursor = orders.aggregate([JOIN, {"$unwind": "$lines"}, {"$unionWith": "lines"}], batchSize=1)
    db.lines.delete_many({})
    assert len(list(cursor)) == 1800


@pytest.mark.waybill_only
def test_a_join_never_sees_half_of_a_transaction(client, db):
    accounts, mirrors = shard(db.accounts), shard(db.mirrors)
    for collection in (accounts, mirrors):
        collection.insert_many({"_id": key, "n": 0} for key in range(10))
    done = threading.Event()

    def raise_both(session):
        accounts.update_many({}, {"$inc": {"n": 1}}, session=session)
        mirrors.update_many({}, {"$inc": {"n": 1}}, session=session)

    def write():
        with client.start_session() as session:
            while not done.is_set():
                session.with_transaction(raise_both)

    writer = threading.Thread(target=write)
    writer.start()
    try:
        join = {"$lookup": {"from": "mirrors", "localField": "_id", "foreignField": "_id", "as": "mirror"}}
        counts = {"$group": {"_id": ["$n", {"$ifNull": [{"$first": "$mirror.n"}, "$n"]}]}}
        seen = set()
        while len(seen) < 30:
            [[own, mirrored]] = ids(accounts.aggregate([join, {"$unionWith": "mirrors"}, counts]))
            assert own == mirrored
            seen.add(own)
    finally:
        done.set()
        writer.join()


def test_a_join_sees_a_write_through_another_router(cluster, db):
    shard(db.lines)
    db.orders.insert_one({"_id": 0})
    with cluster.router(0) as writer, cluster.router(1) as reader:
        for key in range(50):
            writer[db.name].lines.insert_one({"_id": key, "order": 0})
            assert len(next(reader[db.name].orders.aggregate([JOIN]))["lines"]) == key + 1


def test_a_join_in_a_transaction_sees_its_writes_and_no_later_ones(client, db, orders):
    def lines(session):
        return sorted(ids(next(orders.aggregate([{"$match": {"_id": 0}}, JOIN], session=session))["lines"]))

    with client.start_session() as session, session.start_transaction():
        db.lines.insert_one({"_id": -1, "order": 0}, session=session)
        assert lines(session) == [-1, 0, 1, 2]
        db.lines.insert_one({"_id": -2, "order": 0})
        assert (lines(session), lines(None)) == ([-1, 0, 1, 2], [-2, 0, 1, 2])


def test_a_walk_through_a_graph_with_a_cycle(collection):
    collection.insert_many({"_id": key, "next": [(key + 1) % 50, (key + 2) % 50]} for key in range(50))
    walk = {"from": collection.name, "startWith": "$_id", "connectFromField": "next", "connectToField": "_id"}
    pipeline = [{"$match": {"_id": 0}}, {"$graphLookup": {**walk, "as": "reached", "depthField": "depth"}}]
    [start] = collection.aggregate(pipeline)
    assert {stop["_id"]: stop["depth"] for stop in start["reached"]} == {key: (key + 1) // 2 for key in range(50)}


def test_out_replaces_the_documents_and_keeps_the_indexes(db, orders):
    db.report.create_index("n", unique=True)
    db.report.insert_one({"_id": "old"})
    assert (
        list(db.lines.aggregate([{"$match": {"_id": {"$lt": 5}}}, {"$set": {"n": "$_id"}}, {"$out": "report"}])) == []
    )
    assert ids(db.report.find(sort=[("_id", 1)])) == list(range(5))
    with fails(11000):
        db.lines.aggregate([{"$set": {"n": "$order"}}, {"$out": "report"}])
    assert ids(db.report.find(sort=[("_id", 1)])) == list(range(5))


def test_out_heeds_its_targets_validator(db, orders):
    db.create_collection("report", validator={"cents": 2})
    with fails(121):
        db.lines.aggregate([{"$out": "report"}])
    db.lines.aggregate([{"$out": "report"}], bypassDocumentValidation=True)
    with fails(121):
        db.report.insert_one({})


@pytest.mark.waybill_only
def test_a_reader_sees_all_of_an_out_or_none(db, orders):
    def replace():
        for turn in range(10):
            db.lines.aggregate([{"$set": {"turn": turn}}, {"$out": "report"}])

    db.lines.aggregate([{"$out": "report"}])
    writer = threading.Thread(target=replace)
    writer.start()
    while writer.is_alive():
        assert [turn["count"] for turn in db.report.aggregate([{"$sortByCount": "$turn"}])] == [900]
    assert db.report.distinct("turn") == [9]
    with fails(28769, mentioning="sharded"):
        orders.aggregate([{"$out": "lines"}])


def test_merge_adds_up_in_its_target(db, orders):
    add = [{"$set": {"cents": {"$add": [{"$ifNull": ["$cents", 0]}, "$$new.cents"]}}}]
    orders.delete_many({"_id": {"$gte": 100}})
    db.lines.aggregate(
        [{"$project": {"_id": "$order", "cents": 1}}, {"$merge": {"into": orders.name, "whenMatched": add}}]
    )
    assert list(orders.find(sort=[("_id", 1)])) == [{"_id": key, "cents": 3} for key in range(300)]


def test_merge_matches_only_on_what_is_unique(db, orders):
    totals = [{"$group": {"_id": "$order"}}, {"$project": {"_id": 0, "order": "$_id"}}]
    merge = {"$merge": {"into": "totals", "on": "order"}}
    with fails(51183):
        db.lines.aggregate([*totals, merge])
    db.totals.create_index("order", unique=True)
    if db.client.is_mongos:
        shard(db.totals, {"order": 1})
    for _ in range(2):
        db.lines.aggregate([*totals, merge])
    assert db.totals.count_documents({}) == 300


@pytest.mark.parametrize("stage", ["$out", "$merge"])
def test_a_transaction_cannot_write_from_a_pipeline(client, db, stage):
    with client.start_session() as session, fails(263), session.start_transaction():
        db.lines.aggregate([{stage: "report"}], session=session)


def test_variables_reach_every_command(collection):
    collection.insert_many({"_id": key} for key in range(5))
    is_it, let = {"$expr": {"$eq": ["$_id", "$$it"]}}, {"it": {"$add": [1, 1]}, "text": {"$literal": "$x"}}
    assert list(collection.find(is_it, {"t": "$$text"}, let=let)) == [{"_id": 2, "t": "$x"}]
    assert ids(collection.aggregate([{"$match": is_it}], let=let)) == [2]
    found = collection.find_one_and_update(is_it, [{"$set": {"t": "$$text"}}], let=let, return_document=True)
    assert found == {"_id": 2, "t": "$x"}
    done = collection.bulk_write([UpdateOne(is_it, [{"$set": {"n": "$$it"}}]), DeleteOne(is_it)], let=let)
    assert (done.modified_count, done.deleted_count) == (1, 1)
    assert collection.count_documents({"$expr": {"$eq": [{"$type": "$$NOW"}, "date"]}}) == 4
    with fails(17276):
        collection.find_one(is_it)


def test_a_pipeline_can_list_its_own_documents(db):
    assert ids(db.aggregate([{"$documents": [{"_id": 2}, {"_id": 1}]}, BY_ID])) == [1, 2]


@pytest.mark.parametrize("stage", ["$out", "$merge"])
def test_a_snapshot_session_stores_what_its_snapshot_shows(client, db, collection, stage):
    collection.insert_many({"_id": id} for id in range(3000))
    with client.start_session(snapshot=True) as session:
        for report in ["first", "second"]:
            collection.aggregate([{stage: report}], session=session)
            assert db[report].count_documents({}) == 3000
            collection.delete_many({"_id": {"$gte": 10}})


def test_a_joins_variable_serves_where_a_constant_is_due(db):
    db.orders.insert_one({"extras": [{"_id": 9}], "count": 1})
    db.lines.insert_one({"_id": 1})
    window = {"sortBy": {"_id": 1}, "output": {"first": {"$firstN": {"input": "$_id", "n": "$$count"}}}}
    stages = [{"$unionWith": {"pipeline": [{"$documents": "$$extras"}]}}, {"$setWindowFields": window}]
    join = {"from": "lines", "let": {"extras": "$extras", "count": "$count"}, "pipeline": stages, "as": "lines"}
    assert db.orders.aggregate([{"$lookup": join}]).next()["lines"] == [{"_id": id, "first": [1]} for id in (1, 9)]


@pytest.mark.parametrize(("malformed", "code"), [({"$limt": 1}, 40324), ({"$set": {"a": "$$unknown"}}, 17276)])
def test_a_malformed_stage_beside_a_joins_variable_is_refused_though_no_document_comes(db, malformed, code):
    inner = [{"$set": {"order": "$$order"}}, malformed]
    for stage in [
        {"$lookup": {"from": "crates", "as": "crates", "pipeline": inner}},
        {"$facet": {"all": inner}},
        {"$unionWith": {"pipeline": [{"$documents": "$$order"}, *inner]}},
    ]:
        with fails(code):
            db.orders.aggregate([{"$lookup": {"from": "lines", "let": {"order": "$_id"}, "pipeline": [stage], "as": "lines"}}])


def test_merge_inserts_names_that_are_no_paths(db):
    documents = [{"_id": 1, "Invoice No.": 1}, {"_id": 2, "": 1}, {"_id": 3, "a": 1, "a.b": 1}]
    db.imported.insert_many(documents)
    db.imported.aggregate([{"$merge": "invoices"}])
    assert list(db.invoices.find()) == documents


@pytest.mark.waybill_only
@pytest.mark.parametrize("stage", ["$collStats", "$indexStats"])
def test_statistics_in_a_union_are_refused_as_missing(db, stage):
    with fails(238):
        db.pallets.aggregate([{"$unionWith": {"coll": "trucks", "pipeline": [{stage: {}}]}}])
