"""Capped collections, and the cursors that tail them."""

from concurrent.futures import ThreadPoolExecutor

import bson
import pytest
from harness import Cluster, eventually, fails, ids, shard
from pymongo import CursorType, MongoClient
from tools import definition, waybill

ORDER = [5, 3, 9, 1, 7, 2]


def test_the_newest_are_kept_in_the_order_of_insertion(db):
    log = db.create_collection("log", capped=True, size=4096, max=4)
    log.insert_many({"_id": id} for id in ORDER)
    assert list(log.find()) == [{"_id": id} for id in ORDER[2:]]
    assert ids(log.find({}, {"_id": 1}, sort=[("$natural", -1)], batch_size=2)) == ORDER[:1:-1]
    with fails(11000):
        log.insert_one({"_id": 7})
    log.replace_one({"_id": 1}, {"n": 1})
    assert log.find_one_and_update({"_id": 9}, [{"$set": {"was": "$$ROOT"}}], return_document=True) == {"_id": 9, "was": {"_id": 9}}
    log.update_one({"_id": 0}, {"$set": {"n": 0}}, upsert=True)
    [whole] = log.aggregate([{"$group": {"_id": None, "all": {"$push": "$$ROOT"}}}])
    assert whole["all"] == [{"_id": 1, "n": 1}, {"_id": 7}, {"_id": 2}, {"_id": 0, "n": 0}]
    assert ids(log.find({"$expr": {"$eq": ["$$ROOT", {"_id": 7}]}})) == [7]
    log.drop_indexes()
    db.command("collMod", "log", cappedMax=2)
    log.insert_one({"_id": -1})
    assert ids(log.find()) == [0, -1] and list(log.index_information()) == ["_id_"]
    assert log.options() == {"capped": True, "size": 4096, "max": 2} and db.validate_collection("log")["valid"]


def test_a_large_document_removes_as_many_as_it_must(db):
    log = db.create_collection("log", capped=True, size=102_400)
    log.insert_many({"_id": -number} for number in range(9000))
    assert log.count_documents({}) == 102_400 // len(bson.encode({"_id": 0}))
    log.insert_one({"_id": 1, "text": "x" * 102_355})
    assert ids(log.find()) == [-8999, 1]


def test_a_batch_beside_a_dropped_collection_does_not_stop_its_primary(db):
    for count in [60_000, 3000]:
        db.client.drop_database(db)
        log = db.create_collection("log", capped=True, size=1 << 30)
        log.insert_many({"_id": -number} for number in range(count))
    assert log.count_documents({}) == 3000


@pytest.mark.waybill_only
def test_an_insert_follows_what_was_restored_from_a_cluster_with_a_fast_clock(db):
    log = db.create_collection("log", capped=True, size=4096)
    db.command("insert", "log", documents=[{"_id": 9, "\x01position": 1 << 60}, {"_id": 8, "\x01position": 1 << 61}], allowTwins=True)
    log.insert_many([{"_id": 7}, {"_id": 6}])
    assert list(log.find()) == [{"_id": id} for id in (9, 8, 7, 6)]


def test_a_cursor_tails_what_matches_until_it_is_overtaken(db):
    log = db.create_collection("log", capped=True, size=4096, max=4)
    log.insert_many([{"_id": 9, "to": "a"}, {"_id": 8, "to": "a"}])
    cursor = log.find({"to": "a"}, {"to": 0}, cursor_type=CursorType.TAILABLE, skip=1)
    assert list(cursor) == [{"_id": 8}] and list(cursor) == [] and cursor.alive
    log.insert_many([{"_id": 7, "to": "b"}, {"_id": 6, "to": "a"}])
    assert list(cursor) == [{"_id": 6}]
    log.insert_many({"_id": number, "to": "a"} for number in range(5))
    # The driver takes CappedPositionLost for the cursor's end.
    assert list(cursor) == [] and not cursor.alive


@pytest.mark.waybill_only
def test_a_cursor_that_was_opened_empty_skips_nothing(db):
    log = db.create_collection("log", capped=True, size=4096, max=4)
    for count in range(1, 10):
        cursor = log.find(cursor_type=CursorType.TAILABLE)
        assert list(cursor) == [] and cursor.alive
        log.insert_many({"_id": number} for number in range(count))
        assert (ids(cursor), cursor.alive) == ((list(range(count)), True) if count <= 4 else ([], False))
        log.delete_many({})
    cursor = log.find(cursor_type=CursorType.TAILABLE)
    assert list(cursor) == []
    log.insert_one({"_id": "missed"})
    log.drop()
    db.create_collection("log", capped=True, size=4096).insert_one({})
    assert list(cursor) == [] and not cursor.alive


@pytest.mark.waybill_only
def test_no_position_is_used_again_though_restored_ones_are_ahead_of_the_clock(db):
    log = db.create_collection("log", capped=True, size=4096)
    db.command("insert", "log", documents=[{"_id": "restored", "\x01position": 1 << 62}], allowTwins=True)
    log.insert_one({"_id": "deleted"})
    cursor = log.find(cursor_type=CursorType.TAILABLE)
    assert ids(cursor) == ["restored", "deleted"]
    log.delete_one({"_id": "deleted"})
    log.insert_many([{"_id": "next"}, {"_id": "last"}])
    assert ids(cursor) == [] and not cursor.alive
    assert ids(log.find()) == ["restored", "next", "last"]


def test_what_a_cap_rules_out_is_refused(client, db):
    db.plain.insert_one({})
    with fails(2):
        next(db.plain.find(cursor_type=CursorType.TAILABLE))
    with fails(72):
        db.create_collection("log", capped=True)
    log = db.create_collection("log", capped=True, size=4096)
    if client.is_mongos:
        with fails(72):
            shard(log)
        with client.start_session() as session, fails(263), session.start_transaction():
            log.insert_one({}, session=session)


@pytest.mark.waybill_only
def test_a_tail_misses_nothing_through_a_failover_and_a_move_and_copies_keep_the_order(tmp_path):
    with Cluster.running(groups=2) as cluster, MongoClient(cluster.uri) as client, ThreadPoolExecutor(4) as pool:
        log = client.yard.create_collection("log", capped=True, size=1 << 20)
        cursor, seen = log.find(cursor_type=CursorType.TAILABLE_AWAIT).max_await_time_ms(100), []

        def home():
            return log.find().explain()["queryPlanner"]["winningPlan"]["shards"][0]["shardName"]

        def write_and_follow():
            writes = [pool.submit(log.insert_one, {"_id": -len(seen) - number}) for number in range(200)]
            wanted = len(seen) + len(writes)
            eventually(lambda: seen.extend(ids(cursor)) or len(seen) >= wanted, "the cursor has every write")
            assert {write.result().inserted_id for write in writes} <= set(seen) and seen == ids(log.find())

        first = home()
        write_and_follow()
        with cluster.killed(cluster.primary(first)):
            write_and_follow()
        client.admin.command("removeShard", first)
        write_and_follow()
        eventually(lambda: home() != first, "the collection has moved")
        write_and_follow()
        defined = definition(log)
        for save, load in [("backup", "restore"), ("export", "import")]:
            waybill(save, "--uri", cluster.uri, "--out", tmp_path / save)
            client.drop_database("yard")
            waybill(load, "--uri", cluster.uri, "--from", tmp_path / save)
            seen.append(log.insert_one({"_id": save}).inserted_id)
            assert list(log.find()) == [{"_id": id} for id in seen] and definition(log) == defined


def test_the_newest_come_first_under_any_collation(db):
    caseless, newest = {"locale": "en", "strength": 2}, [("$natural", -1)]
    for name, default, asked in [("default", {"collation": caseless}, None), ("asked", {}, caseless)]:
        log = db.create_collection(name, capped=True, size=4096, **default)
        log.insert_many({"_id": id, "level": "Warn"} for id in ORDER)
        assert ids(log.find({"level": "warn"}, sort=newest, collation=asked, batch_size=2)) == ORDER[::-1]
        assert log.find_one_and_delete({}, sort=newest, collation=asked)["_id"] == ORDER[-1]


def test_out_does_not_lose_its_results_to_a_cap(db):
    db.create_collection("log", capped=True, size=4096, max=2).insert_one({"_id": 0})
    db.events.insert_many({"_id": id} for id in ORDER)
    with fails(17152):
        db.events.aggregate([{"$out": "log"}])
    assert ids(db.log.find()) == [0]


def test_an_import_reports_what_a_cap_left_out_and_goes_on(cluster, db, tmp_path):
    db.create_collection("log", capped=True, size=4096).insert_many({"_id": id} for id in ORDER)
    db.log.create_index("n")
    db.command("collMod", "log", cappedMax=4)
    db.others.insert_one({"_id": 1})
    waybill("export", "--uri", cluster.uri, "--db", db.name, "--out", tmp_path)
    db.client.drop_database(db)
    said = waybill("import", "--uri", cluster.uri, "--from", tmp_path, "--jobs", 1, succeeds=False)
    assert "its cap holds only the last 4 of its 6 documents" in said
    assert ids(db.log.find()) == ORDER[2:] and "n_1" in db.log.index_information() and ids(db.others.find()) == [1]


def test_an_upsert_may_search_a_large_one(db):
    log = db.create_collection("log", capped=True, size=1 << 24)
    log.insert_many({"_id": number, "job": number} for number in range(10_000))
    assert log.update_one({"job": "new"}, {"$set": {"_id": -1}}, upsert=True).upserted_id == -1
    assert log.update_one({"job": "new"}, {"$set": {"state": "done"}}, upsert=True).modified_count == 1
    assert log.find_one_and_update({"job": {"$lt": 9000}}, {"$set": {"n": 1}}, sort=[("job", -1)], upsert=True) == {"_id": 8999, "job": 8999}
    assert ids(log.find(sort=[("$natural", -1)], limit=2)) == [-1, 9999]


@pytest.mark.parametrize(
    ("order", "first"),
    [({"sort": [("$natural", -1)]}, 2), ({"hint": [("$natural", -1)]}, 2), ({"hint": "_id_"}, 1), ({"hint": "rank_1"}, 4), ({"hint": "tag_1"}, 5), ({}, 3)],
)
def test_an_upsert_with_a_long_search_keeps_its_order(db, order, first):
    log = db.create_collection("log", capped=True, size=1 << 24)
    log.create_index("rank")
    log.create_index("tag", sparse=True)
    others = [{"_id": -number, "rank": 0, "tag": 0} for number in range(6000)]
    matches = [{"_id": 3, "rank": 5}, {"_id": 1, "rank": 4}, {"_id": 4, "rank": [1, 9]}, {"_id": 5, "rank": 3, "tag": 1}, {"_id": 2, "rank": 2}]
    log.insert_many([*others[:3000], *({**match, "job": 7} for match in matches), *others[3000:]])
    assert log.find_one_and_update({"job": 7}, {"$set": {"job": 8}}, upsert=True, **order)["_id"] == first


def test_statistics_give_the_limits(db):
    log = db.create_collection("log", capped=True, size=65536, max=500)
    [stage] = log.aggregate([{"$collStats": {"storageStats": {"scale": 1024}}}])
    for stats in [db.command("collStats", "log", scale=1024), stage["storageStats"]]:
        assert (stats["max"], stats["maxSize"]) == (500, 64)


def scans(db, **options):
    log = db.create_collection("scans", capped=True, size=1 << 20)
    log.insert_many({"_id": id, "bay": bay} for id, bay in zip("kcta", [2, 1, 2, 1], strict=True))
    log.create_index("bay", **options)
    log.insert_many([{"_id": "b", "bay": 2}, {"_id": "z"}, {"_id": "y", "bay": [3, 1]}])
    return log


@pytest.mark.parametrize("options", [{}, {"sparse": True}, {"partialFilterExpression": {"bay": {"$gt": 0}}}])
def test_an_index_keeps_equal_keys_in_the_order_of_insertion(db, options):
    log = scans(db, **options)
    assert ids(log.find({"bay": 2}, batch_size=2)) == [*"ktb"] and ids(log.find({"bay": {"$gte": 1}}, hint="bay_1")) == [*"cayktb"]
    assert ids(log.find(hint="bay_1")) == [*("" if options else "z"), *"cayktb"]
    assert ids(log.find(hint=[("bay", 1)], min={"bay": 2}, max={"bay": 3})) == [*"ktb"]
    assert ids(log.find({"bay": 2}, sort=[("_id", 1)])) == [*"bkt"]
    log.delete_one({"bay": 2})
    assert log.find_one_and_update({"bay": 2}, {"$set": {"bay": 1}}) == {"_id": "t", "bay": 2}
    assert ids(log.find({"bay": 1})) == [*"ctay"]
    assert log.create_index("bay", **options) and db.command("validate", "scans")["valid"]
    assert log.index_information()["bay_1"] == {"v": 2, "key": [("bay", 1)], **options}


def test_an_index_of_a_capped_collection_can_be_made_unique(db):
    log = scans(db)
    db.command("collMod", "scans", index={"name": "bay_1", "prepareUnique": True})
    with fails(11000):
        log.insert_one({"bay": 2})
    log.delete_many({"_id": {"$in": [*"tbay"]}})
    db.command("collMod", "scans", index={"name": "bay_1", "unique": True})
    assert log.index_information()["bay_1"]["unique"] and ids(log.find(hint="bay_1")) == [*"zck"]
