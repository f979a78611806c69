"""Time series collections."""

import datetime
import json

import bson
import pytest
from harness import Cluster, eventually, fails, shard
from tools import definition, waybill

SERIES = {"timeField": "at", "metaField": "reefer"}
NOW = datetime.datetime.now(datetime.UTC)


def test_a_measurement_needs_a_date(db):
    readings = db.create_collection("readings", timeseries=SERIES)
    for malformed in [{}, {"at": 1}, {"at": [NOW]}]:
        with fails(2, mentioning="'at'"):
            readings.insert_one(malformed)
    assert "reefer_1_at_1" in readings.index_information()
    for options in [{"expireAfterSeconds": 1}, {"timeseries": {"timeField": "a.b"}}, {"timeseries": SERIES, "validator": {"a": 1}}]:
        with fails(72):
            db.create_collection("others", **options)


@pytest.mark.waybill_only
def test_measurements_are_copied_with_their_definition_and_expire(uri, db, tmp_path):
    readings = db.create_collection("readings", timeseries=SERIES, expireAfterSeconds=10**8)
    readings.insert_many({"at": NOW - datetime.timedelta(days=days), "reefer": 1, "days": days} for days in (0, 2))
    defined = definition(readings)
    waybill("export", "--uri", uri, "--db", db.name, "--out", tmp_path)
    waybill("import", "--uri", uri, "--from", tmp_path, "--drop")
    assert definition(readings) == defined and readings.distinct("days") == [0, 2]
    readings.drop_indexes()
    db.command("collMod", "readings", expireAfterSeconds=86_400)
    eventually(lambda: readings.distinct("days") == [0], "the old measurement has expired")
    db.command("collMod", "readings", expireAfterSeconds="off")
    assert readings.options() == {"timeseries": SERIES}


@pytest.mark.waybill_only
def test_a_dump_of_buckets_is_refused(uri, db, tmp_path):
    (tmp_path / "readings.metadata.json").write_text(json.dumps({"type": "timeseries", "options": {"timeseries": SERIES}}))
    (tmp_path / "readings.bson").write_bytes(bson.encode({"control": {}}))
    assert "buckets" in waybill("import", "--uri", uri, "--from", tmp_path, "--db", db.name, succeeds=False)
    assert db.list_collection_names() == []


def test_an_import_gives_it_only_the_indexes_that_it_had(cluster, db, tmp_path):
    names = ["untouched", "dropped", "renamed"]
    for name in names:
        db.create_collection(name, timeseries={"timeField": "at", "metaField": "sensor"})
    db.dropped.drop_indexes()
    db.renamed.drop_indexes()
    db.renamed.create_index([("sensor", 1), ("at", 1)], name="series")
    defined = [definition(db[name]) for name in names]
    waybill("export", "--uri", cluster.uri, "--db", db.name, "--out", tmp_path)
    db.client.drop_database(db)
    waybill("import", "--uri", cluster.uri, "--from", tmp_path)
    assert [definition(db[name]) for name in names] == defined


def test_it_can_be_created_again_with_its_options_written_otherwise(db):
    for options in [SERIES, dict(reversed(SERIES.items())), {"granularity": "seconds", **SERIES}]:
        db.command("create", "readings", timeseries=options)
    with fails(48):
        db.command("create", "readings", timeseries={**SERIES, "granularity": "hours"})


@pytest.mark.waybill_only
def test_out_keeps_just_the_indexes_that_it_has(db):
    readings = db.create_collection("readings", timeseries=SERIES)
    db.raw.insert_one({"at": NOW})
    db.command("collMod", "readings", index={"name": "reefer_1_at_1", "hidden": True})
    for _ in range(2):
        defined = definition(readings)
        db.raw.aggregate([{"$out": "readings"}])
        assert definition(readings) == defined and readings.count_documents({}) == 1
        readings.drop_indexes()
    with fails(238):
        db.raw.aggregate([{"$out": {"db": db.name, "coll": "new", "timeseries": SERIES}}])


SORTED, UNSORTED = {"bay": [{"a": 1, "b": 2}], "site": "oslo"}, {"site": "oslo", "bay": [{"b": 2, "a": 1}]}


def series(readings):
    return {json.dumps(it["_id"]): it["count"] for it in readings.aggregate([{"$sortByCount": "$reefer"}])}


@pytest.mark.waybill_only
@pytest.mark.parametrize("key", [None, {"reefer": "hashed"}])
def test_the_order_of_a_series_names_does_not_split_it(db, key):
    readings = db.create_collection("readings", timeseries=SERIES)
    if key:
        shard(readings, key)
    db.command("collMod", "readings", expireAfterSeconds=10**8)
    readings.insert_many({"at": NOW, "reefer": it} for it in (SORTED, UNSORTED, {"site": "oslo"}))
    readings.update_one({"reefer": {"site": "oslo"}}, {"$set": {"reefer.bay": UNSORTED["bay"]}})
    readings.update_one({"_id": 1}, {"$set": {"at": NOW, "reefer": UNSORTED}}, upsert=True)
    db.aggregate([{"$documents": [{"_id": 2, "at": NOW, "reefer": UNSORTED}] * 2}, {"$merge": "readings"}])
    for _ in range(2):
        readings.update_one({"reefer": UNSORTED, "at": NOW, "n": 1}, {"$addToSet": {"reefer.bay": {"b": 2, "a": 1}}}, upsert=True)
    assert series(readings) == {json.dumps(SORTED): 6}
    assert readings.count_documents({"$or": [{"reefer": {"$in": [UNSORTED, 1]}}]}) == 6
    for count in (1, 3):
        join = {"from": "readings", "localField": "reefer", "foreignField": "reefer", "as": "found"}
        joined = [list(db.aggregate([{"$documents": [{"reefer": it}] * count}, {"$lookup": join}])) for it in (SORTED, UNSORTED)]
        assert [len(it[-1]["found"]) for it in joined] == [6, 0]
    assert readings.delete_many({"reefer": UNSORTED}).deleted_count == 6


@pytest.mark.waybill_only
def test_a_copy_of_a_series_sorts_only_if_its_original_did(tmp_path):
    with Cluster.running(groups=1) as cluster, cluster.router(0) as client:
        db, stored = client.fleet, {"sorted": SORTED, "kept": UNSORTED}
        for name in stored:
            db.command("create", name, timeseries=SERIES, keepMetaOrder=name == "kept")
            db[name].insert_one({"at": NOW, "reefer": UNSORTED})
        for count, (save, load) in enumerate([("export", "import"), ("backup", "restore")], 2):
            waybill(save, "--uri", cluster.uri, "--out", tmp_path / save)
            waybill(load, "--uri", cluster.uri, "--from", tmp_path / save, "--drop")
            for name, reefer in stored.items():
                db.command("create", name, timeseries=SERIES)
                db[name].aggregate([{"$out": name}])
                db[name].insert_one({"at": NOW, "reefer": UNSORTED})
                assert series(db[name]) == {json.dumps(reefer): count} and db[name].options() == {"timeseries": SERIES}
        exported = {name: json.loads((tmp_path / f"export/fleet/{name}.metadata.json").read_text()) for name in stored}
        assert {name: it.get("keepMetaOrder") for name, it in exported.items()} == {"sorted": False, "kept": True}


@pytest.mark.parametrize("options", [{}, {"timeseries": SERIES, "keepMetaOrder": True}])
def test_a_dropped_series_sorts_nothing_for_its_successor(cluster, db, options):
    with cluster.router(0) as operator, cluster.router(1) as writer:
        readings = writer[db.name].create_collection("readings", timeseries=SERIES)
        readings.insert_one({"at": NOW})
        operator[db.name].readings.drop()
        operator[db.name].command("create", "readings", **options)
        readings.insert_many({"at": NOW, "reefer": UNSORTED} for _ in range(3))
        assert series(readings) == {json.dumps(UNSORTED): 3}


@pytest.mark.waybill_only
def test_an_item_of_a_series_is_picked_by_its_value_as_it_was_written(db):
    readings = db.create_collection("readings", timeseries=SERIES)
    other, item = {"place": 0}, {"place": UNSORTED}
    readings.insert_one({"at": NOW, "reefer": [other, item], "log": [item]})
    assert readings.count_documents({"reefer": {"$elemMatch": {"$nor": [other, {"$and": [item]}]}}}) == 0
    for match, projection in [({"reefer.place": UNSORTED}, {"reefer.$": 1}), ({}, {"reefer": {"$elemMatch": item}})]:
        for sort in (None, [("at", -1)]):
            assert readings.find_one(match, projection, sort=sort)["reefer"] == [item]
        assert readings.find_one_and_update(match, {"$inc": {"checks": 1}}, projection)["reefer"] == [item]
    filters = [{"$or": [{"meta.place": UNSORTED}]}, {"plain.place": UNSORTED}]
    readings.update_one({}, {"$set": {"reefer.$[meta].seen": 1, "log.$[plain].seen": 1}}, array_filters=filters)
    readings.update_one({"reefer.seen": 1, "log.seen": 1}, {"$pull": {"reefer": {"$or": [item]}}})
    assert readings.find_one()["reefer"] == [other]


@pytest.mark.waybill_only
def test_one_array_filter_picks_the_same_items_in_the_meta_field_and_beside_it(db):
    readings = db.create_collection("readings", timeseries=SERIES)
    items = [{"place": 0}, {"place": UNSORTED}]
    readings.insert_one({"at": NOW, "reefer": items, "log": items})
    update = {"$set": {"reefer.$[it].seen": 1, "log.$[it].seen": 1}, "$inc": {"reefer.$[it].count": 1}}
    readings.update_many({}, update, array_filters=[{"$or": [{"it.place": UNSORTED}, {"it": 5}]}])
    reading = readings.find_one()
    assert reading["reefer"] == [items[0], items[1] | {"seen": 1, "count": 1}]
    assert reading["log"] == [items[0], items[1] | {"seen": 1}]


@pytest.mark.waybill_only
def test_a_views_filter_is_sorted_unless_the_view_computes_the_meta_field(db):
    db.create_collection("readings", timeseries=SERIES).insert_one({"at": NOW, "reefer": UNSORTED, "note": UNSORTED})
    for name, stage in {"first": {"$project": {"reefer": 1}}, "computed": {"$set": {"reefer": "$note"}}}.items():
        view = db.create_collection(name, viewOn="readings", pipeline=[stage, {"$limit": 5}])
        assert [len(list(view.find({"reefer": {test: UNSORTED}}))) for test in ("$eq", "$ne")] == [1, 0]
        assert view.count_documents({"reefer": UNSORTED}) == 1


@pytest.mark.waybill_only
@pytest.mark.parametrize("stage", [
    {"$project": {"reefer": {"site": 1, "checked": NOW}}},
    {"$project": {"reefer.site": 1, "reefer.checked": None}},
    {"$unwind": {"path": "$celsius", "includeArrayIndex": "reefer.checked"}},
])
def test_a_view_that_adds_to_the_meta_field_finds_what_it_shows(db, stage):
    db.create_collection("readings", timeseries=SERIES).insert_one({"at": NOW, "reefer": {"site": "oslo"}, "celsius": [4]})
    view = db.create_collection("view", viewOn="readings", pipeline=[stage])
    assert [len(list(view.find({"reefer": {test: view.find_one()["reefer"]}}))) for test in ("$eq", "$ne")] == [1, 0]


@pytest.mark.waybill_only
def test_the_event_of_a_series_creation_makes_a_copy(db):
    with db.watch(show_expanded_events=True) as stream:
        readings = db.create_collection("readings", timeseries=SERIES)
        db.command("create", "copy", **next(stream)["operationDescription"])
    assert db.copy.options() == readings.options()
