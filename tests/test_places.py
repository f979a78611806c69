"""What counts as a place, and what `$geoNear` reports of one."""

import pytest
from harness import ids


def point(x, y):
    return {"type": "Point", "coordinates": [x, y]}


def line(*places):
    return {"type": "LineString", "coordinates": places}


@pytest.mark.parametrize("is_indexed", [False, True])
def test_a_subdocument_of_places_is_no_place(collection, is_indexed):
    collection.insert_many([{"_id": 0, "at": [1, 2]}, {"_id": 1, "at": [[9, 9], [1, 3]]}, {"_id": 2, "at": {"gate": [9, 9], "docks": [1, 2]}}])
    if is_indexed:
        collection.create_index([("at", "2d")])
        assert ids(collection.find({"at": {"$near": [0, 0]}})) == [0, 1]
    else:
        collection.insert_one({"_id": 3, "at": {"type": "Feature", "geometry": point(1, 2)}})
    assert sorted(ids(collection.find({"at": {"$geoWithin": {"$box": [[0, 0], [5, 5]]}}}))) == [0, 1]
    assert ids(collection.find({"at": {"$geoIntersects": {"$geometry": point(1, 2)}}})) == [0]


@pytest.mark.parametrize("rate", [0, 2, float("inf")])
def test_a_multiplier_changes_distances_and_not_the_order(db, rate):
    db.depots.create_index([("at", "2d")])
    db.depots.create_index("size")
    db.depots.insert_many({"_id": size, "size": size, "at": [10 - size, 0]} for size in range(9))
    stage = {"near": [0, 0], "distanceField": "price", "distanceMultiplier": rate, "query": {"size": {"$in": [1, 2, 3]}}}
    found = db.depots.aggregate([{"$geoNear": stage}, {"$limit": 2}, {"$project": {"price": 1, "again": {"$meta": "geoNearDistance"}}}])
    assert list(found) == [{"_id": size, "price": (10 - size) * rate, "again": 10 - size} for size in (3, 2)]


@pytest.mark.parametrize(
    "before, after",
    [([], {}), ([{"x": 1}, 2], {}), (7, {}), ({"last": [{}], "x": 1}, {"x": 1}), ({"x": [1]}, {"x": [1]})],
)
def test_a_distance_replaces_an_array_on_its_path(collection, before, after):
    collection.create_index([("at", "2d")])
    collection.insert_one({"at": [3, 4], "legs": before})
    [found] = collection.aggregate([{"$geoNear": {"near": [0, 0], "distanceField": "legs.last.km", "includeLocs": "legs.last.to"}}])
    assert found["legs"] == {**after, "last": {"km": 5, "to": [3, 4]}}


@pytest.mark.waybill_only
@pytest.mark.parametrize("meridian", [0, 6, 45])
def test_a_line_that_ends_on_another_intersects_it(db, meridian):
    main = line([meridian, 48], [meridian, 50])
    sides = [line([meridian + 4 * side, 51], [meridian, 48 + step / 8]) for step in range(1, 16) for side in (1, -1)]
    db.sides.insert_many({"way": way} for way in [*sides, line([meridian + 4, 51], [meridian + 1e-5, 49])])
    db.mains.insert_one({"way": main})

    def meeting(roads, way):
        return roads.count_documents({"way": {"$geoIntersects": {"$geometry": way}}})

    for _ in ("without indexes", "with them"):
        assert meeting(db.sides, main) == sum(meeting(db.mains, way) for way in sides) == 30
        for roads in (db.sides, db.mains):
            roads.create_index([("way", "2dsphere")])
