"""Geospatial, text and wildcard indexes. `differential/special.py` compares far more of their answers with MongoDB's."""

import math
import random

import pytest
from bson import MaxKey
from harness import Cluster, fails, ids, shard
from pymongo import MongoClient
from tools import definition, waybill

SCORE = {"$meta": "textScore"}


def point(x, y):
    return {"type": "Point", "coordinates": [x, y]}


def square(x, y, side):
    return {"type": "Polygon", "coordinates": [[[x, y], [x + side, y], [x + side, y + side], [x, y + side], [x, y]]]}


def near(x, y, **limits):
    return {"at": {"$near": {"$geometry": point(x, y), **{f"${name}": it for name, it in limits.items()}}}}


def search(words):
    return {"$text": {"$search": words}}


def examined(cursor):
    return cursor.explain()["executionStats"]["totalDocsExamined"]


def test_the_nearest_come_first_and_the_rest_are_not_read(collection):
    draw = random.Random(1).gauss
    places = [(draw(x, spread), draw(0, spread)) for x, spread in [(0, 10), (3, 0.01), (60, 1)] for _ in range(2000)]
    collection.insert_many({"_id": number, "at": at} for number, at in enumerate(places))
    collection.create_index([("at", "2d")])
    for centre, most in [((0, 0), 600), ((3, 0), 600), ((-170, 80), 3000)]:
        ordered, filter = sorted(range(6000), key=lambda it: math.dist(places[it], centre)), {"at": {"$near": centre}}
        assert ids(collection.find(filter, batch_size=700)) == ordered
        assert ids(collection.find(filter, limit=5)) == ordered[:5]
        assert examined(collection.find(filter, limit=5)) < most


def test_the_stage_reports_distances_and_places(collection):
    collection.insert_many([{"_id": 1, "at": [[9, 9], [3, 4]]}, {"_id": 2, "at": [0, 1]}])
    collection.create_index([("at", "2d")])
    stages = [{"$geoNear": {"near": [0, 0], "distanceField": "d", "includeLocs": "at", "distanceMultiplier": 2}}]
    assert list(collection.aggregate(stages)) == [{"_id": 2, "at": [0, 1], "d": 2}, {"_id": 1, "at": [3, 4], "d": 10}]
    assert "at_2d" in str(collection.database.command("aggregate", collection.name, pipeline=stages, explain=True))


def test_a_crowded_point_gives_each_of_its_documents_once(db):
    names = [f"{number:0200}" for number in range(2500)]
    db.pallets.create_index([("at", "2dsphere")])
    db.pallets.insert_many([{"_id": "far", "at": point(11, 59)}, *({"_id": it, "at": point(10, 59)} for it in names)])
    found = ids(db.pallets.find(near(10, 59)))
    assert sorted(found[:-1]) == names and found[-1] == "far"


def test_shapes_touch_at_their_edges_and_span_the_date_line(collection):
    across = {"type": "Polygon", "coordinates": [[[179, 0], [-179, 0], [-179, 2], [179, 2], [179, 0]]]}
    places = [point(0, 0), point(1, 0), point(1, 1), point(3, 3), square(0.5, 0.5, 1), square(1, 1, 2), across]
    collection.insert_many({"_id": number, "at": at} for number, at in enumerate(places))

    def found(test, shape):
        return sorted(ids(collection.find({"at": {test: {"$geometry": shape}}})))

    strict = {"type": "name", "properties": {"name": "urn:x-mongodb:crs:strictwinding:EPSG:4326"}}
    outside = {"type": "Polygon", "coordinates": [square(-1, -1, 3.5)["coordinates"][0][::-1]], "crs": strict}
    for _ in range(2):
        assert found("$geoWithin", square(0, 0, 2)) == [0, 1, 2, 4]
        assert found("$geoIntersects", square(0, 0, 2)) == [0, 1, 2, 4, 5]
        assert found("$geoIntersects", point(1, 1)) == [2, 4, 5]
        assert found("$geoIntersects", point(180, 1)) == [6]
        assert found("$geoWithin", outside) == [3, 6]
        collection.create_index([("at", "2dsphere")])


def test_a_hole_is_no_part_of_its_polygon(db):
    frame = {"type": "Polygon", "coordinates": square(0, 0, 9)["coordinates"] + square(3, 3, 3)["coordinates"]}
    corners = {"solid": (1, 1, 1), "hollow": (4, 4, 1), "across": (2, 2.5, 2), "around": (2, 2.5, 5), "outside": (10, 1, 1)}
    for name, (x, y, side) in corners.items():
        diagonal = {"type": "LineString", "coordinates": [[x, y], [x + side, y + side]]}
        db.zones.insert_one({"_id": name, "area": square(x, y, side), "line": diagonal})
    for path in ["area", "line"]:
        assert ids(db.zones.find({path: {"$geoWithin": {"$geometry": frame}}})) == ["solid"]
        assert sorted(ids(db.zones.find({path: {"$geoIntersects": {"$geometry": frame}}}))) == ["across", "around", "solid"]


def test_an_index_refuses_a_malformed_place(db):
    db.zones.create_index([("at", "2dsphere")])
    bow = {"type": "Polygon", "coordinates": [[[0, 0], [1, 1], [1, 0], [0, 1], [0, 0]]]}
    apart = {"type": "Polygon", "coordinates": square(0, 0, 1)["coordinates"] + square(5, 5, 1)["coordinates"]}
    for place in ["here", [200, 0], point(0, 91), bow, apart, {"type": "LineString", "coordinates": [[0, 0], [0, 0]]}]:
        with fails(16755):
            db.zones.insert_one({"at": place})
    db.zones.insert_many([{}, {"at": None}, {"at": []}])


def test_a_search_needs_its_index_and_its_place(collection):
    collection.insert_one({"note": "wet", "at": [0, 0]})
    for code, filter in [(27, search("wet")), (291, near(0, 0)), (2, {"$nor": [search("wet")]}), (2, {"$or": [near(0, 0), {"a": 1}]})]:
        with fails(code):
            collection.find_one(filter)
    with fails(40218):
        collection.find_one({}, {"score": SCORE})
    collection.create_index([("note", "text")])
    with fails(85):
        collection.create_index([("other", "text")])
    stage = {"$geoNear": {"near": [0, 0], "distanceField": "d"}}
    misplaced = [(17313, [{"$limit": 1}, {"$match": search("wet")}]), (40603, [{"$limit": 1}, stage])]
    for code, stages in [(27, [stage]), (5626500, [{"$match": near(0, 0)}]), *misplaced]:
        with fails(code):
            collection.aggregate(stages)


def test_text_is_found_by_stems_and_phrases_and_ranked_by_weight(collection):
    notes = [("Damaged crates", "left in the rain"), ("Rain", "one crate is damaged"), ("Café", "dry")]
    collection.insert_many({"_id": number, "title": title, "body": body} for number, (title, body) in enumerate(notes))
    collection.insert_one({"_id": 3, "title": "Häuser", "language": "german"})
    collection.create_index([("title", "text"), ("body", "text")], weights={"title": 10})

    def ranked(words):
        return ids(collection.find(search(words), sort=[("score", SCORE)]))

    assert ranked("damage") == [0, 1] and ranked("raining") == [1, 0] and ranked("the") == []
    assert ranked('"crate is"') == [1] and ranked("crate -left") == [1] and ranked("CAFE") == [2]
    assert ids(collection.find({"$text": {"$search": "Haus", "$language": "de"}})) == [3]
    assert collection.find_one(search("dry"), {"score": SCORE}) == {"_id": 2, "title": "Café", "body": "dry", "score": 1.0}
    assert examined(collection.find(search("dry"))) <= 2
    best = collection.find_one_and_update(search("rain"), {"$set": {"seen": 1}}, sort=[("score", SCORE)], return_document=True)
    assert best == {"_id": 1, "title": "Rain", "body": "one crate is damaged", "seen": 1}


def test_a_wildcard_index_serves_any_path(collection):
    collection.insert_many({"_id": n, "of": {"kg": n, "tags": [f"t{n}"], "legs": [{"to": n}]}} for n in range(200))
    collection.create_index([("of.$**", 1)])
    for filter in [{"of.kg": {"$gt": 6, "$lt": 8}}, {"of.tags": "t7"}, {"of.legs": {"$elemMatch": {"to": 7}}}]:
        assert ids(collection.find(filter)) == [7] and examined(collection.find(filter)) == 1
    assert collection.count_documents({"of.colour": None}) == 200


@pytest.mark.parametrize("direction", [1, -1])
def test_a_wildcard_index_sorts_by_a_path_without_arrays(client, collection, direction):
    collection.insert_many({"_id": -n, "of": {"kg": n}, "of.kg": 300 - n} for n in range(300))
    collection.create_index([("$**", 1)])

    def page(**options):
        return collection.find({"of.kg": {"$gte": 10}}, sort=[("of.kg", direction)], **options)

    due = [-n for n in range(10, 300)][::direction]
    assert ids(page(batch_size=7)) == due and ids(page(limit=3)) == due[:3] and examined(page(limit=3)) < 30
    with client.start_session() as session, session.start_transaction():
        collection.insert_one({"_id": 1, "of": [{"kg": 1}, {"kg": 999}]}, session=session)
        assert ids(page(limit=3, session=session)) == [1, *due[:2]]
    assert ids(page(batch_size=7)) == [1, *due] and ids(page(limit=3)) == [1, *due[:2]]


@pytest.mark.parametrize("direction", [1, -1])
def test_a_popular_page_by_a_wildcard_index_shows_its_first_array(collection, direction):
    collection.insert_many({"_id": n, "kg": n} for n in range(10, 300))
    collection.create_index([("$**", 1)])

    def page():
        return ids(collection.find({"kg": {"$gte": 0}}, sort=[("kg", direction)], limit=3))

    due = [*range(10, 300)][::direction][:3]
    assert [page() for _ in range(9)] == [due] * 9
    collection.insert_one({"_id": 1, "kg": [1, 999]})
    assert page() == [1, *due[:2]]


def test_a_transaction_searches_its_own_writes(client, collection):
    for key in [("at", "2dsphere"), ("note", "text"), ("$**", 1)]:
        collection.create_index([key])
    collection.insert_many({"_id": n, "at": point(n, 0), "note": "dry", "n": 0} for n in range(1, 4))

    def answers(session):
        return [ids(collection.find(it, session=session)) for it in (near(0, 0), search("wet"), {"n": 1})]

    with client.start_session() as session, session.start_transaction():
        collection.update_one({"_id": 3}, {"$set": {"at": point(0.5, 0)}}, session=session)
        collection.update_one({"_id": 2}, {"$inc": {"n": 1}, "$set": {"note": "wet"}}, session=session)
        assert collection.find_one_and_delete(near(1.1, 0), session=session)["_id"] == 1
        assert answers(session) == [[3, 2], [2], [2]] and answers(None) == [[1, 2, 3], [], []]
    assert answers(None) == [[3, 2], [2], [2]]


@pytest.mark.waybill_only
def test_each_kind_survives_a_move_a_failover_a_backup_and_an_export(tmp_path):
    with Cluster.running(groups=2) as cluster, MongoClient(cluster.uri) as client:
        depots = shard(client.yard.create_collection("depots", collation={"locale": "en", "strength": 2}), {"k": 1})
        depots.create_index([("note", "text")], collation={"locale": "simple"}, default_language="nb")
        for key in [("at", "2dsphere"), ("of.$**", 1), ("name", 1)]:
            depots.create_index([key])

        def move(group):
            return client.admin.command("moveRange", "yard.depots", min={"k": 50}, max={"k": MaxKey()}, toShard=group)

        [home] = {shard["shardName"] for shard in depots.find().explain()["queryPlanner"]["winningPlan"]["shards"]}
        move({"g0": "g1", "g1": "g0"}[home])

        # In two groups, `_id`s may differ only in case. The move back brings them together.
        def depot(k):
            return {"k": k, "at": point(k / 10, 0), "note": f"skipene n{k}", "of": {"x": f"X{k}"}, "name": f"D{k}"}

        depots.insert_many({"_id": "A7" if k == 57 else f"a{k}", **depot(k)} for k in range(100))
        defined = definition(depots)

        def check(twins=(7, 57)):
            def keys(filter, **options):
                return [it["k"] for it in depots.find(filter, **options)]

            assert keys(near(4.99, 0), limit=3) == [50, 49, 51] and len(keys(search("skip"))) == 98 + len(twins)
            assert keys(search("n70")) == keys({"of.x": "x70"}) == keys({"name": "d70"}) == [70]
            assert sorted(keys({"_id": "a7"})) == list(twins)
            assert definition(depots) == defined and client.yard.validate_collection("depots")["valid"]

        check()
        move(home)
        check()
        with cluster.killed(cluster.primary(home)):
            check()
        # An import brings twins back into a collection that it makes.
        waybill("export", "--uri", cluster.uri, "--out", tmp_path / "twins")
        depots.delete_many({})
        waybill("import", "--uri", cluster.uri, "--from", tmp_path / "twins", "--drop")
        check()
        for save, load, twins in [("backup", "restore", (7, 57)), ("export", "import", (7,))]:
            depots.delete_many({"_id": "a7", "k": {"$nin": twins}})
            waybill(save, "--uri", cluster.uri, "--out", tmp_path / save)
            client.drop_database("yard")
            waybill(load, "--uri", cluster.uri, "--from", tmp_path / save)
            check(twins)


def test_a_third_number_is_the_greatest_distance_unless_another_is_given(db):
    db.depots.create_index([("at", "2d")])
    db.depots.insert_many({"_id": x, "at": [x, 0]} for x in (3, 5, 9))
    for limit, found in [({}, [3]), ({"maxDistance": 6}, [3, 5])]:
        assert ids(db.depots.aggregate([{"$geoNear": {"near": [0, 0, 4], "distanceField": "d", **limit}}])) == found


@pytest.mark.parametrize("key", [("$**", 1), ("note", "text")])
def test_min_is_refused_with_a_hint_that_would_be_ignored(db, key):
    with fails(51174):
        db.command("find", "claims", hint=db.claims.create_index([key]), min={"_id": 5})


def test_words_are_parted_at_a_middle_dot_and_a_soft_hyphen(db):
    db.ships.create_index([("name", "text")])
    names = {"エクスプレス": "ハンブルク\u30fbエクスプレス", "ｺﾝﾃﾅ": "ｺﾝﾃﾅ\uff65ﾔｰﾄﾞ", "lift": "fork\u00adlift", "manifest": "\ufeffmanifest"}
    db.ships.insert_many({"_id": word, "name": f"{name} cargo"} for word, name in names.items())
    for word, name in names.items():
        assert ids(db.ships.find(search(word))) == ids(db.ships.find(search(name))) == [word]
        assert set(ids(db.ships.find(search(f"cargo -{word}")))) == names.keys() - {word}


def test_a_byte_order_mark_is_no_part_of_a_word(db):
    db.claims.create_index([("note", "text")])
    db.claims.insert_many({"_id": id, "note": it} for id, it in enumerate(["crates\ufeff", "cra\ufefftes", "crate", "\ufeffthe \ufeff"]))
    for is_exact in (False, True):
        for word, found in [("crates", [0, 1, 2]), ("crates\ufeff", [0, 1, 2]), ("the\ufeff \ufeff", [])]:
            assert sorted(ids(db.claims.find({"$text": {"$search": word, "$diacriticSensitive": is_exact}}))) == found


def test_a_union_after_documents_keeps_its_scores(db):
    db.claims.create_index([("note", "text")])
    db.claims.insert_many([{"_id": 1, "note": "crate"}, {"_id": 2, "note": "box"}])
    inner = {"$unionWith": {"coll": "claims", "pipeline": [{"$match": search("box")}]}}
    stages = [{"$match": search("crate")}, {"$unionWith": {"pipeline": [{"$documents": [{"_id": 3}]}, inner]}}, {"$project": {"score": SCORE}}]
    assert list(db.claims.aggregate(stages)) == [{"_id": 1, "score": 1.1}, {"_id": 3}, {"_id": 2, "score": 1.1}]


def test_the_language_of_a_subdocument_with_nothing_indexed_is_not_read(db):
    db.claims.create_index([("note", "text")])
    foreign = {"language": "pl", "text": "skrzynia"}
    db.claims.insert_many([{"_id": 1, "note": foreign}, {"_id": 2, "note": [foreign, "crate"]}])
    assert ids(db.claims.find(search("crate skrzynia"))) == [2]


@pytest.mark.waybill_only
def test_a_search_without_the_fields_before_the_text_finds_every_match(collection):
    collection.create_index([("depot", 1), ("note", "text")])
    collection.insert_many([{"_id": 0, "note": "wet"}, *({"_id": n, "depot": n, "note": "wet"} for n in (1, 2)), {"note": "dry"}])
    for others, due in [({}, [0, 1, 2]), ({"depot": {"$gt": 0}}, [1, 2]), ({"depot": {"$in": [None, 2]}}, [0, 2])]:
        assert sorted(ids(collection.find({**search("wet"), **others}))) == due
