"""Change streams through the driver. All but those marked `waybill_only` pass against MongoDB too."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import bson
import pytest
from bson.raw_bson import RawBSONDocument
from harness import Cluster, eventually, fails, shard
from pymongo import MongoClient

IMAGES = {"changeStreamPreAndPostImages": {"enabled": True}}


def take(stream, count):
    events, deadline = [], time.monotonic() + 60
    while len(events) < count:
        assert time.monotonic() < deadline, f"only {events} of {count} events came"
        events.extend(filter(None, [stream.try_next()]))
    return events


def plain(event):
    """Without what differs from run to run."""
    return {name: value for name, value in event.items() if name not in ("_id", "clusterTime", "wallTime", "collectionUUID")}


def kinds(events):
    return [event["operationType"] for event in events]


def described(updated=None, removed=(), truncated=()):
    return {"updatedFields": updated or {}, "removedFields": list(removed), "truncatedArrays": list(truncated)}


def apply_description(document, description):
    def reach(path):
        *outer, last = path.split(".")
        parent = document
        for name in outer:
            parent = parent[int(name) if isinstance(parent, list) else name]
        return parent, int(last) if isinstance(parent, list) else last

    for path in description["removedFields"]:
        parent, name = reach(path)
        del parent[name]
    for cut in description["truncatedArrays"]:
        parent, name = reach(cut["field"])
        del parent[name][cut["newSize"] :]
    for path, value in description["updatedFields"].items():
        parent, name = reach(path)
        if isinstance(parent, list) and name == len(parent):
            parent.append(value)
        else:
            parent[name] = value


def keep_up(copy, event):
    key, kind = event["documentKey"]["_id"], event["operationType"]
    assert (key in copy) == (kind != "insert"), event
    if kind == "delete":
        del copy[key]
    elif kind == "update":
        apply_description(copy[key], event["updateDescription"])
    else:
        copy[key] = event["fullDocument"]


def test_each_kind_of_write_has_its_event(collection):
    collection.insert_one({"_id": 0})
    with collection.watch() as stream:
        collection.insert_one({"_id": 1, "site": "oslo", "scans": [1], "seal": {"a": 1, "b": 2}})
        collection.update_one({"_id": 1}, {"$set": {"seal.a": 5}, "$push": {"scans": 2}, "$unset": {"site": 1}})
        collection.update_one({"_id": 1}, {"$set": {"seal.a": 5}})
        collection.replace_one({"_id": 1}, {"scans": [1, 2]})
        collection.delete_one({"_id": 1})
        events = take(stream, 4)
    common = {"ns": {"db": collection.database.name, "coll": collection.name}, "documentKey": {"_id": 1}}
    assert [plain(event) for event in events] == [
        {"operationType": "insert", "fullDocument": {"_id": 1, "site": "oslo", "scans": [1], "seal": {"a": 1, "b": 2}}, **common},
        {"operationType": "update", "updateDescription": described({"scans.1": 2, "seal.a": 5}, ["site"]), **common},
        {"operationType": "replace", "fullDocument": {"_id": 1, "scans": [1, 2]}, **common},
        {"operationType": "delete", **common},
    ]
    tokens = [event["_id"]["_data"] for event in events]
    assert tokens == sorted(set(tokens))
    for event in events:
        assert event["_id"]["_data"].startswith(f"82{event['clusterTime'].time:08X}{event['clusterTime'].inc:08X}")


def test_every_way_of_resuming_gives_the_rest(collection):
    with collection.watch() as stream:
        opening = stream.resume_token
        for key in range(6):
            collection.insert_one({"_id": key})
        events = take(stream, 6)
    for start, rest in [
        ({"resume_after": opening}, events),
        ({"resume_after": events[1]["_id"]}, events[2:]),
        ({"start_after": events[3]["_id"]}, events[4:]),
        ({"start_at_operation_time": events[3]["clusterTime"]}, events[3:]),
    ]:
        with collection.watch(**start, batch_size=2) as stream:
            assert take(stream, len(rest)) == rest


def test_a_stream_shows_only_what_it_watches(client, db):
    other = client[f"{db.name}_other"]
    ours = [{"$match": {"ns.db": {"$in": [db.name, other.name]}}}]
    with db.a.watch() as one, db.watch() as database, client.watch(ours) as everything:
        for collection in (other.a, db.b, db.a):
            collection.insert_one({})
        names = [(other.name, "a"), (db.name, "b"), (db.name, "a")]
        for stream, expected in [(one, names[2:]), (database, names[1:]), (everything, names)]:
            assert [(event["ns"]["db"], event["ns"]["coll"]) for event in take(stream, len(expected))] == expected
    client.drop_database(other)


def test_a_pipeline_filters_and_reshapes_but_keeps_the_token(db):
    stages = [{"$match": {"fullDocument.n": {"$gt": 1}}}, {"$project": {"twice": {"$multiply": ["$fullDocument.n", 2]}}}]
    wrapped = [{"$replaceRoot": {"newRoot": {"event": "$$ROOT"}}}, {"$replaceWith": "$event"}]
    with db.a.watch(stages) as stream, db.a.watch(wrapped) as unwrapped, db.a.watch([{"$unset": "_id"}]) as broken:
        db.a.insert_many({"_id": n, "n": n} for n in range(4))
        assert [plain(event) for event in take(stream, 2)] == [{"twice": 4}, {"twice": 6}]
        assert kinds(take(unwrapped, 4)) == ["insert"] * 4
        with fails(280):
            take(broken, 1)


@pytest.mark.parametrize(
    ("stages", "code"),
    [
        ([{"$changeStream": {}}, {"$group": {"_id": 1}}], 20),
        ([{"$changeStream": {}}, {"$limit": 1}], 20),
        ([{"$changeStream": {}}, {"$out": "b"}], 20),
        ([{"$changeStream": {}}, {"$nonsense": 1}], 40324),
        ([{"$match": {}}, {"$changeStream": {}}], 40602),
        ([{"$changeStream": {"fullDocument": "off"}}], 2),
        ([{"$changeStream": {"nonsense": 1}}], 40415),
        ([{"$changeStream": {"allChangesForCluster": True}}], 72),
        ([{"$changeStream": {}}, {"$changeStreamSplitLargeEvent": {}}, {"$match": {}}], 7182802),
    ],
)
def test_a_bad_pipeline_is_refused(db, stages, code):
    db.a.insert_one({})
    with fails(code):
        db.a.aggregate(stages)


@pytest.mark.waybill_only
def test_system_events_are_a_missing_feature(db):
    db.a.aggregate([{"$changeStream": {"showSystemEvents": False}}]).close()
    with fails(238, mentioning="showSystemEvents"):
        db.a.aggregate([{"$changeStream": {"showSystemEvents": True}}])


def test_views_and_internal_names_cannot_be_watched(client, db):
    db.create_collection("view", viewOn="a")
    for target, code in [(db.view, 166), (client.admin, 73), (client.config.a, 73)]:
        with fails(code):
            target.watch()


def test_update_lookup_gives_the_present_document(db):
    collection = shard(db.a, {"site": 1})
    collection.insert_many({"_id": key, "site": "oslo"} for key in (1, 2))
    with collection.watch(full_document="updateLookup") as stream:
        collection.update_one({"_id": 1, "site": "oslo"}, {"$set": {"n": 1}})
        (event,) = take(stream, 1)
    assert event["fullDocument"] == {"_id": 1, "site": "oslo", "n": 1}
    assert list(event["documentKey"].items()) == [("site", "oslo"), ("_id", 1)]
    collection.update_one({"_id": 2, "site": "oslo"}, {"$set": {"n": 1}})
    collection.delete_one({"_id": 2})
    with collection.watch(full_document="updateLookup", resume_after=event["_id"]) as stream:
        assert take(stream, 1)[0]["fullDocument"] is None


@pytest.mark.waybill_only
@pytest.mark.parametrize("collation", [{"locale": "simple"}, {"locale": "en", "strength": 2}])
def test_update_lookup_finds_its_own_document_and_never_a_twin(client, db, collation):
    collection = db.create_collection("a", collation=collation)
    client.admin.command("shardCollection", collection.full_name, key={"site": "hashed"}, collation={"locale": "simple"})
    sites = [{}, *({"site": site} for site in ("oslo", "Oslo", "OSLO", "bergen", "Bergen"))]
    db.command("insert", "a", documents=[{"_id": "Pallet", "n": n} | site for n, site in enumerate(sites)], allowTwins=True)
    with collection.watch() as stream:
        opening = stream.resume_token
    for n in range(len(sites)):
        collection.update_one({"n": n}, {"$set": {"seen": n}})
    collection.delete_many({"n": {"$lt": 2}})
    with collection.watch(full_document="updateLookup", resume_after=opening) as stream:
        found = [event["fullDocument"] for event in take(stream, len(sites))]
    assert found == [None, None, *collection.find(sort={"n": 1})]


@pytest.mark.waybill_only
@pytest.mark.parametrize("first_site", ["oslo", "bergen", None])
def test_nor_a_twin_that_came_after_the_collection_was_sharded(db, first_site):
    db.a.insert_many({"_id": key, "site": first_site} for key in (1, 2))
    with db.a.watch() as stream:
        opening = stream.resume_token
    db.a.update_many({}, {"$set": {"paid": 1}})
    db.a.update_many({}, {"$set": {"site": "oslo"}})
    shard(db.a, {"site": 1})
    db.command("insert", "a", documents=[{"_id": key, "site": "bergen"} for key in (1, 2)], allowTwins=True)
    db.a.update_one({"_id": 1, "site": "oslo"}, {"$set": {"paid": 2}})
    db.a.delete_one({"_id": 2, "site": "oslo"})
    with db.a.watch(full_document="updateLookup", resume_after=opening) as stream:
        assert [event["fullDocument"] for event in take(stream, 2)] == [{"_id": 1, "site": "oslo", "paid": 2}, None]


@pytest.mark.parametrize("key", [{"_id": "hashed"}, {"site": "hashed"}, {"at.site": 1, "site": 1}, None])
def test_many_lookups_give_each_update_its_own_document_whatever_their_sizes(db, key):
    collections = [shard(db[name], key) if key else db[name] for name in "ab"]
    keys = [{"_id": id, "site": place % 7, "at": {"site": place % 3}} for place, id in enumerate([*range(300), "x", {"a": 1}, 2.5, None])]
    for collection in collections:
        collection.insert_many({**it, "in": collection.name, "scan": bytes(1 << 20 if it["_id"] in range(280, 288) else 9)} for it in keys)
    with db.watch() as stream:
        opening = stream.resume_token
    for collection in collections * 2:
        collection.update_many({}, {"$inc": {"n": 1}})
    db.a.delete_many({"site": 3})
    db.a.insert_one({**keys[3], "_id": 3.0, "in": "a"})
    with db.watch(full_document="updateLookup", resume_after=opening) as stream:
        events = take(stream, 4 * len(keys))
    present = {(it["in"], str(it["_id"])): it for collection in collections for it in collection.find()}
    present["a", "3"] = present["a", "3.0"]
    assert all(it["fullDocument"] == present.get((it["ns"]["coll"], str(it["documentKey"]["_id"]))) for it in events)


@pytest.mark.waybill_only
def test_lookups_follow_a_range_that_moved_behind_their_routers_back(cluster, db):
    with cluster.router(0) as mover, cluster.router(1) as reader:
        crates = shard(mover[db.name].a, {"_id": 1})
        crates.insert_many({"_id": key} for key in range(100))
        with reader[db.name].watch(full_document="updateLookup") as stream:
            for group in ("g0", "g1", "g0"):
                mover.admin.command("moveRange", crates.full_name, min={"_id": 0}, max={"_id": 50}, toShard=group)
                crates.update_many({}, {"$inc": {"n": 1}})
                assert sorted((it["fullDocument"] for it in take(stream, 100)), key=lambda it: it["_id"]) == list(crates.find(sort={"_id": 1}))


@pytest.mark.waybill_only
def test_update_lookup_finds_a_document_whose_shard_key_is_undefined(db):
    shard(db.a, {"site": 1}).insert_one(RawBSONDocument(bson.encode({"_id": 1, "site": None}).replace(b"\x0asite", b"\x06site")))
    with db.a.watch(full_document="updateLookup") as stream:
        db.a.update_one({"_id": 1}, {"$set": {"kg": 5}})
        assert take(stream, 1)[0]["fullDocument"]["kg"] == 5


@pytest.mark.waybill_only
def test_a_stream_that_is_far_behind_and_drops_events_answers_on_time(db):
    deletions = {"$match": {"operationType": "delete"}}
    db.a.insert_many({"_id": key} for key in range(100))
    with db.b.watch() as stream:
        opening = stream.resume_token
    db.a.update_many({}, {"$set": {"text": "x" * 50_000}})
    db.a.delete_one({})
    first = db.command("aggregate", "a", pipeline=[{"$changeStream": {"resumeAfter": opening}}, deletions], cursor={})["cursor"]
    assert first["firstBatch"] == [] and first["postBatchResumeToken"]["_data"] > opening["_data"]
    db.command("killCursors", "a", cursors=[first["id"]])
    with db.a.watch([deletions], full_document="updateLookup", resume_after=first["postBatchResumeToken"]) as stream:
        assert kinds(take(stream, 1)) == ["delete"]


@pytest.mark.waybill_only
def test_a_lookup_does_not_run_a_costly_filter_on_all_later_events(db):
    db.a.insert_many({"_id": key} for key in range(256))
    with db.b.watch() as stream:
        stage = {"$changeStream": {"resumeAfter": stream.resume_token, "fullDocument": "updateLookup"}}
    db.a.update_many({}, {"$set": {"n": 100_000}})
    total = {"$reduce": {"input": {"$range": [0, "$updateDescription.updatedFields.n"]}, "initialValue": 0, "in": {"$add": ["$$value", "$$this"]}}}
    with db.a.aggregate([stage, {"$match": {"$or": [{"documentKey._id": 0}, {"$expr": {"$lt": [total, 0]}}]}}], batchSize=1, maxTimeMS=5000) as cursor:
        assert next(cursor)["fullDocument"] == {"_id": 0, "n": 100_000}


@pytest.mark.waybill_only
@pytest.mark.parametrize("streams, batch_size", [(1, None), (1, 70), (12, None)])
def test_streams_that_read_ahead_give_each_event_once_through_a_failover(streams, batch_size):
    with Cluster.running(groups=2) as cluster, cluster.router(0) as client:
        scans, keys = shard(client.freight.scans), range(600)
        with scans.watch() as stream:
            opening = stream.resume_token
        scans.insert_many({"_id": key} for key in keys)
        for first in keys[::20]:
            with client.start_session() as session:
                for key in keys[first : first + 20]:
                    scans.update_one({"_id": key}, {"$set": {"n": key}})
                batch = {"_id": {"$gte": first, "$lt": first + 20}}
                session.with_transaction(lambda it, batch=batch: scans.update_many(batch, {"$set": {"image": bytes(20_000)}}, session=it))
        present = {document["_id"]: document for document in scans.find()}

        def watch(token):
            return scans.watch(full_document="updateLookup", resume_after=token, batch_size=batch_size)

        def follow(_):
            with watch(opening) as stream:
                events = take(stream, 2 * len(keys))
                halfway.wait(60)
                events += take(stream, len(keys))
                assert stream.try_next() is None
            return events

        halfway = threading.Barrier(streams, lambda: cluster.restart(cluster.primary("g0")))
        with ThreadPoolExecutor(streams) as pool:
            events, *others = pool.map(follow, range(streams))
        assert others == [events] * (streams - 1)
        tokens, updates = [event["_id"]["_data"] for event in events], events[len(keys) :]
        assert tokens == sorted(set(tokens))
        assert sorted(event["documentKey"]["_id"] for event in updates) == sorted([*keys, *keys])
        assert all(event["fullDocument"] == present[event["documentKey"]["_id"]] for event in updates)
        assert [place % 40 for place, event in enumerate(updates) if event.get("lastInTransaction")] == [39] * 30

        # A cursor's token must not pass what has only been read ahead.
        token, resumed = opening, []
        while len(resumed) < len(events):
            with watch(token) as stream:
                resumed += take(stream, 1)
                while stream._cursor._has_next() or len(resumed) % 300:
                    resumed += take(stream, 1)
                token = stream.resume_token
        assert resumed == events


def test_images_are_kept_only_while_the_option_is_on(db):
    collection = db.create_collection("a", **IMAGES)
    assert collection.options() == IMAGES
    wanted = {"full_document": "whenAvailable", "full_document_before_change": "whenAvailable"}
    with collection.watch(**wanted) as stream, collection.watch(full_document_before_change="required") as strict:
        collection.insert_one({"_id": 1, "n": 0})
        collection.update_one({}, {"$inc": {"n": 1}})
        assert len(take(strict, 2)) == 2
        db.command("collMod", "a", changeStreamPreAndPostImages={"enabled": False})
        collection.update_one({}, {"$inc": {"n": 1}})
        sides = [(event.get("fullDocumentBeforeChange", "absent"), event["fullDocument"]) for event in take(stream, 3)]
        assert sides == [("absent", {"_id": 1, "n": 0}), ({"_id": 1, "n": 0}, {"_id": 1, "n": 1}), (None, None)]
        with fails(47):
            take(strict, 1)
    assert collection.options() == {}


def test_an_image_is_required_only_of_an_event_that_could_match(db):
    db.create_collection("a", **IMAGES)
    ours = [{"$match": {"operationType": "update"}}, {"$match": {"ns.coll": "a", "fullDocumentBeforeChange.n": 0}}]
    by_image = [[{"$match": it}] for it in ({"fullDocumentBeforeChange.n": 0}, {"$expr": {"$eq": ["$$ROOT.fullDocumentBeforeChange.n", 0]}})]
    first, *others = (db.watch(stages, full_document_before_change="required") for stages in [ours, *by_image])
    for collection in (db.b, db.a):
        collection.insert_one({"_id": 1, "n": 0})
        collection.update_one({}, {"$inc": {"n": 1}})
    with first:
        assert take(first, 1)[0]["fullDocumentBeforeChange"] == {"_id": 1, "n": 0}
    for stream in others:
        with fails(47):
            take(stream, 1)


def test_a_large_event_is_split_and_can_be_resumed_in_the_middle(db):
    collection = db.create_collection("a", **IMAGES)
    collection.insert_one({"_id": 1, "text": "a" * (9 << 20)})
    options = {"pipeline": [{"$changeStreamSplitLargeEvent": {}}], "full_document_before_change": "required"}
    with collection.watch(**options) as stream, collection.watch(full_document_before_change="required") as whole:
        collection.update_one({}, {"$set": {"text": "b" * (9 << 20)}})
        first, second = take(stream, 2)
        with fails(10334):
            take(whole, 1)
    assert [first["splitEvent"], second["splitEvent"]] == [{"fragment": 1, "of": 2}, {"fragment": 2, "of": 2}]
    assert {"updateDescription", "fullDocumentBeforeChange"} <= {*first, *second}
    with collection.watch(**options, resume_after=first["_id"]) as stream:
        assert take(stream, 1) == [second]


@pytest.mark.parametrize("last", ["collection", "view", "renamed"])
def test_a_database_that_was_emptied_is_dropped_once(client, db, last):
    db.create_collection("a", **({"viewOn": "b"} if last == "view" else {}))
    if last == "renamed":
        client.admin.command("renameCollection", db.a.full_name, to=f"{db.name}_other.a")
        client.drop_database(f"{db.name}_other")
    db.a.drop()
    with client.watch([{"$match": {"ns.db": db.name}}]) as everything, db.watch() as stream:
        client.drop_database(db)
        client.drop_database(db)
        db.a.insert_one({})
        assert kinds(take(everything, 1) + take(stream, 1)) == ["dropDatabase"] * 2
        assert kinds(take(everything, 1) + take(stream, 1)) == ["insert", "invalidate"]


@pytest.mark.waybill_only
def test_a_rename_from_out_of_sight_invalidates_a_stream(client, db):
    loaded = client[f"{db.name}_staging"].a
    loaded.insert_one({"_id": 0})
    with db.watch() as target, loaded.database.watch() as source:
        client.admin.command("renameCollection", loaded.full_name, to=db.a.full_name)
        for collection in (db.a, loaded):
            collection.insert_one({"_id": 1})
        events = take(target, 2)
        assert (kinds(events), kinds(take(source, 2))) == (["rename", "invalidate"], ["rename", "insert"])
    with db.watch(start_after=events[1]["_id"]) as stream:
        assert take(stream, 1)[0]["fullDocument"] == {"_id": 1}
    client.drop_database(loaded.database)


@pytest.mark.waybill_only
def test_a_split_event_is_resumed_only_if_its_rest_fits_what_was_sent(db):
    db.a.insert_one({"_id": 1, "n": 0})
    stages = [{"$match": {"fullDocument.n": {"$ne": 2}}}, {"$set": {"ns.n": "$fullDocument.n"}}, {"$changeStreamSplitLargeEvent": {}}]
    with db.a.watch(stages, full_document="updateLookup") as stream:
        db.a.update_one({}, {"$set": {"text": "b" * (9 << 20)}})
        (first,) = take(stream, 1)

    def rest():
        time.sleep(0.2)  # For so long a router may share the earlier lookup.
        with db.a.watch(stages, full_document="updateLookup", resume_after=first["_id"]) as stream:
            return take(stream, 1)[0]["splitEvent"]

    assert rest() == {"fragment": 2, "of": 2}
    for change in [{"$set": {"n": 1}}, {"$set": {"n": 2}}, {"$set": {"n": 0, "text": ""}}]:
        db.a.update_one({}, change)
        with fails(280):
            rest()


def test_renames_and_drops_invalidate_the_streams_of_their_names(client, db):
    db.a.insert_one({"_id": 0})
    with db.a.watch() as source, db.b.watch() as target, db.watch() as database:
        db.a.rename("b")
        db.b.insert_one({"_id": 1})
        client.drop_database(db)
        a, b = ({"db": db.name, "coll": name} for name in "ab")
        for stream in (source, target):
            renamed, ended = take(stream, 2)
            assert [plain(renamed), plain(ended)] == [{"operationType": "rename", "ns": a, "to": b}, {"operationType": "invalidate"}]
            assert not stream.alive or (stream.try_next() is None and not stream.alive)
        events = take(database, 5)
        assert kinds(events) == ["rename", "insert", "drop", "dropDatabase", "invalidate"]
        assert [event["ns"] for event in events[1:4]] == [b, b, {"db": db.name}]
    with fails(260):
        db.b.watch(resume_after=ended["_id"])
    with db.b.watch(resume_after=renamed["_id"]) as stream:
        assert take(stream, 1) == [ended]
    with db.b.watch(start_after=ended["_id"]) as stream:
        assert kinds(take(stream, 3)) == ["insert", "drop", "invalidate"]


def test_a_transactions_collections_are_created_with_it_and_before_its_writes(client, db):
    db.tenants.insert_one({"_id": 0})
    with db.watch(show_expanded_events=True) as stream, client.start_session() as session:
        with session.start_transaction():
            db.create_collection("empty", session=session).create_index("n", unique=True, session=session)
            db.implicit.insert_one({"_id": 1}, session=session)
        db.list_collection_names()
        db.tenants.delete_one({})
        *together, last = take(stream, 5)
    assert kinds([*together, last]) == ["create", "createIndexes", "create", "insert", "delete"]
    assert {(event["clusterTime"], event["lsid"]["id"]) for event in together} == {(together[0]["clusterTime"], together[3]["lsid"]["id"])}
    with db.watch(show_expanded_events=True, resume_after=together[0]["_id"]) as stream:
        assert take(stream, 4) == [*together[1:], last]


def test_expanded_events_show_changes_of_definition(db):
    db.first.insert_one({})
    with db.watch(show_expanded_events=True) as stream:
        collection = db.create_collection("a")
        collection.create_index("site")
        db.command("collMod", "a", index={"name": "site_1", "hidden": True})
        collection.drop_index("site_1")
        db.create_collection("v", viewOn="a", pipeline=[])
        collection.insert_one({"_id": 1, "bays": {"7": 1}})
        collection.update_one({}, {"$set": {"bays.7": 2}})
        *events, _, update = take(stream, 7)
    index = {"v": 2, "key": {"site": 1}, "name": "site_1"}
    assert [(event["operationType"], event["operationDescription"]) for event in events] == [
        ("create", {"idIndex": {"v": 2, "key": {"_id": 1}, "name": "_id_"}}),
        ("createIndexes", {"indexes": [index]}),
        ("modify", {"index": {"name": "site_1", "hidden": True}}),
        ("dropIndexes", {"indexes": [{**index, "hidden": True}]}),
        ("create", {"viewOn": "a", "pipeline": []}),
    ]
    assert update["updateDescription"]["disambiguatedPaths"] == {"bays.7": ["bays", "7"]}
    assert update["collectionUUID"] == next(db.list_collections(filter={"name": "a"}))["info"]["uuid"]


def test_a_modify_event_says_what_was_turned_off_too(db):
    db.create_collection("a", capped=True, size=4096, **IMAGES).create_index("code", hidden=True)
    changes = [{"index": {"name": "code_1", option: value}} for option, value in [("hidden", False), ("prepareUnique", True), ("prepareUnique", False)]]
    changes += [{"changeStreamPreAndPostImages": {"enabled": False}}, {"cappedSize": 8192, "cappedMax": 5}]
    with db.a.watch(show_expanded_events=True) as stream:
        for change in changes:
            db.command("collMod", "a", **change)
        assert [event["operationDescription"] for event in take(stream, len(changes))] == changes


@pytest.mark.waybill_only
def test_events_show_only_the_indexes_that_are_listed_and_as_they_are(db):
    with db.watch(show_expanded_events=True) as stream:
        db.create_collection("log", capped=True, size=4096)
        db.create_collection("readings", timeseries={"timeField": "at"}, expireAfterSeconds=9)
        db.command("collMod", "readings", expireAfterSeconds="off")
        db.create_collection("names", collation={"locale": "en"}).create_index("name")
        events = take(stream, 5)
    assert kinds(events) == ["create", "create", "modify", "create", "createIndexes"]
    _, _, modified, created, indexed = (event["operationDescription"] for event in events)
    assert modified == {"expireAfterSeconds": "off"}
    assert [created["idIndex"], *indexed["indexes"]] == list(db.names.list_indexes())


@pytest.mark.waybill_only
def test_descriptions_rebuild_each_document_byte_for_byte(db):
    dice = random.Random(7)

    def value(depth):
        names = dice.sample(["a", "b", "c", "0", "x.y", ""], dice.randrange(4))
        shapes = [lambda: {name: value(depth - 1) for name in names}, lambda: [value(depth - 1) for _ in names]]
        return dice.choice(shapes)() if depth and dice.random() < 0.8 else dice.choice([1, 1.0, 2, "a", None])

    def altered(old, depth=3):
        if isinstance(old, dict) and dice.random() < 0.9:
            kept = {name: altered(inner, depth - 1) for name, inner in old.items() if dice.random() < 0.9}
            return kept | ({dice.choice("abcd"): value(1)} if dice.random() < 0.3 else {})
        if isinstance(old, list) and dice.random() < 0.9:
            return [altered(inner, depth - 1) for inner in old][: dice.randrange(1, 9)] + [0] * (dice.random() < 0.3)
        return value(max(depth, 0)) if dice.random() < 0.3 else old

    copy, cargo = {}, value(3)
    collection = db.create_collection("a", **IMAGES)
    with collection.watch(full_document="required") as stream:
        collection.insert_one({"_id": 1})
        for number in range(500):
            cargo = altered(cargo)
            collection.update_one({}, {"$set": {"n": number, "cargo": cargo}})
        events = take(stream, 501)
    assert set(kinds(events[1:])) == {"update"}
    for event in events:
        exact = bson.encode(event["fullDocument"])
        keep_up(copy, event)
        assert bson.encode(copy[1]) == exact


@pytest.mark.waybill_only
def test_a_transaction_comes_together_and_its_last_result_is_marked(client, db):
    collection = shard(db.a)
    with collection.watch() as stream, collection.watch([{"$match": {"documentKey._id": {"$lt": 3}}}]) as few:
        with client.start_session() as session:
            session.start_transaction()
            collection.insert_many(({"_id": key} for key in range(100, 110)), session=session)
            session.abort_transaction()
            session.with_transaction(lambda _: collection.insert_many(({"_id": key} for key in range(10)), session=session))
            identity = (session.session_id["id"], session._transaction_id)
        for events in (take(stream, 10), take(few, 3)):
            assert [event["documentKey"]["_id"] for event in events] == list(range(len(events)))
            assert {(event["lsid"]["id"], event["txnNumber"]) for event in events} == {identity}
            assert [event.get("lastInTransaction") for event in events] == [None] * (len(events) - 1) + [True]


@pytest.mark.waybill_only
def test_a_collection_that_an_aborted_transaction_made_shows_nothing(client, db):
    with db.a.watch() as stream:
        with client.start_session() as session:
            session.start_transaction()
            db.a.insert_one({"_id": 1}, session=session)
        db.create_collection("a").insert_one({"_id": 2})
        assert take(stream, 1)[0]["fullDocument"] == {"_id": 2}


@pytest.mark.waybill_only
def test_a_token_cannot_move_the_clock_or_come_from_elsewhere(client, db):
    with db.a.watch() as stream:
        data = stream.resume_token["_data"]
    with db.a.watch(resume_after={"_data": "82E0" + data[4:]}, max_await_time_ms=50) as stream:
        db.a.insert_one({})
        assert stream.try_next() is None
    assert client.admin.command("ping")["operationTime"].time < time.time() + 3600
    with fails(286, mentioning="another cluster"):
        db.a.watch(resume_after={"_data": data[:20] + "0" * 16 + data[36:]})
    with fails(286):
        db.a.watch(start_at_operation_time=bson.Timestamp(1, 1))
    with fails(260):
        db.a.watch(resume_after={"_data": "82"})


@pytest.mark.waybill_only
def test_history_goes_by_age_unless_it_is_held_and_by_size_even_then():
    with Cluster.running(groups=1) as cluster, MongoClient(cluster.uri) as client:
        admin, collection = client.admin, client.freight.pallets
        assert not admin.command("changeStreamStatus")["recording"]
        admin.command("configureChangeStreams", retentionSeconds=1, retentionMiB=1)
        start = admin.command("holdChanges", "billing")["resumeToken"]
        collection.insert_one({"_id": 0})
        time.sleep(2)
        with collection.watch(start_after=start) as stream:
            (event,) = take(stream, 1)

        def await_expiry_of(token, moment):
            eventually(lambda: admin.command("changeStreamStatus")["completeFrom"] > moment, "the changes to expire")
            with fails(286):
                collection.watch(start_after=token)

        admin.command("releaseChanges", "billing")
        await_expiry_of(start, event["clusterTime"])
        start = admin.command("holdChanges", "billing")["resumeToken"]
        (consumer,) = admin.command("changeStreamStatus")["consumers"]
        collection.insert_many({"text": "x" * 100_000} for _ in range(20))
        await_expiry_of(start, consumer["heldFrom"])


@pytest.mark.waybill_only
def test_a_copy_keeps_up_through_kills_and_a_groups_removal():
    with Cluster.running(groups=3) as cluster, MongoClient(cluster.uri) as client:
        stock, done = shard(client.freight.stock), threading.Event()

        def transfer(session):
            for key, amount in zip(random.sample(range(20), 2), (1, -1), strict=True):
                stock.update_one({"_id": key}, {"$inc": {"crates": amount}}, session=session)

        def work():
            with client.start_session() as session:
                while not done.wait(0.005):
                    session.with_transaction(transfer)

        def follow(stream):
            copy, events = {}, []
            while "end" not in copy:
                events += take(stream, 1)
                keep_up(copy, bson.decode(bson.encode(events[-1])))
                if events[-1].get("lastInTransaction"):
                    assert sum(document["crates"] for document in copy.values()) == 0
            assert copy == {document["_id"]: document for document in stock.find()}
            return events

        with stock.watch() as live, ThreadPoolExecutor() as pool:
            opening = live.resume_token
            stock.insert_many({"_id": key, "crates": 0} for key in range(20))
            follower, workers = pool.submit(follow, live), [pool.submit(work) for _ in range(3)]
            try:
                routers = [process["name"] for process in cluster.processes() if process["name"].startswith("router")]
                for name in [cluster.primary("g0"), *routers]:
                    with cluster.killed(name):
                        time.sleep(1)
                eventually(lambda: client.admin.command("removeShard", "g1")["state"] == "completed", "the removal")
            finally:
                done.set()
            for worker in workers:
                worker.result()
            stock.insert_one({"_id": "end", "crates": 0})
            with stock.watch(resume_after=opening) as again:
                assert follow(again) == follower.result()


@pytest.mark.waybill_only
def test_an_event_has_its_drivers_session_through_a_failover(monkeypatch):
    monkeypatch.setenv("WAYBILL_ADMIN_PASSWORD", password := "a long enough password")
    with Cluster.running(groups=2, settings={"auth": "true"}) as cluster, cluster.router(0, username="admin", password=password) as client:
        stock, hold = shard(client.freight.stock), lambda mode: client.admin.command("configureFailPoint", "holdAfterVotes", mode=mode)
        with stock.watch() as stream, client.start_session() as session, ThreadPoolExecutor() as pool:
            with stock.watch([{"$match": {"lsid.id": session.session_id["id"]}}]) as filtered:
                session.with_transaction(lambda _: stock.insert_one({}, session=session))
                assert take(filtered, 1)
            session.start_transaction()
            stock.insert_many([{"_id": key} for key in range(20)], session=session)
            hold("alwaysOn")
            commit = pool.submit(session.commit_transaction)
            eventually(lambda: sum(bool(process.get("prepared")) for process in cluster.processes()) == 6, "both groups have voted")
            with cluster.killed(cluster.primary("g0")):
                hold("off")
                commit.result()
            assert {event["lsid"]["id"] for event in take(stream, 21)} == {session.session_id["id"]}


@pytest.mark.waybill_only
def test_a_lookup_finds_nothing_under_a_name_that_a_restore_has_closed(cluster, db):
    db.prices.insert_one({})
    with cluster.router(0) as own, cluster.router(1) as other, own[db.name].watch(full_document="updateLookup") as stream:
        own[db.name].prices.update_one({}, {"$set": {"price": 0}})
        other[db.name].command("collMod", "prices", restoring="replacing")
        try:
            assert take(stream, 1)[0]["fullDocument"] is None
        finally:
            db.command("collMod", "prices", restoring="off")
