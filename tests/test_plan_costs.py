"""Ordinary queries examine about as much as they return, however large their collection."""

import pytest
from harness import ids

COUNT = 12_000
NEWEST = {"sort": {"day": -1}, "limit": 5}


def parcel(key):
    day = key * 7919 % COUNT
    stops = [{"depot": (key + step) % 10, "at": day + step} for step in range(2)]
    status = "lost" if key % 400 == 0 else "done"
    return {"_id": key, "day": day, "depot": key % 8, "van": key % 3, "status": status, "tags": [key % 5, 5], "stops": stops}


PARCELS = [parcel(key) for key in range(COUNT)]


@pytest.fixture(scope="module")
def depot(client):
    db = client.plan_costs
    db.parcels.create_index([("depot", 1), ("day", -1)])
    db.parcels.insert_many(PARCELS)
    for fields in (["day"], ["van"], ["status"], ["tags", "day"], ["stops.depot", "stops.at"]):
        db.parcels.create_index(fields)
    db.command("create", "brief", viewOn="parcels", pipeline=[{"$project": {"on": "$day", "depot": 1}}])
    yield db
    client.drop_database(db)


def examined(db, command):
    figures = db.command("explain", command)["executionStats"]
    return figures["totalKeysExamined"], figures["totalDocsExamined"]


def pipeline(*stages):
    return {"aggregate": "parcels", "pipeline": list(stages), "cursor": {}}


@pytest.mark.parametrize(
    ("query", "options", "matches", "most"),
    [
        ({"van": 1}, NEWEST, lambda it: it["van"] == 1, 40),
        ({"status": "lost"}, NEWEST, lambda it: it["status"] == "lost", 30),
        ({"van": 1, "day": {"$lt": 1100}}, {}, lambda it: it["van"] == 1 and it["day"] < 1100, 1100),
        ({"tags": 2}, NEWEST, lambda it: 2 in it["tags"], 5),
        ({"tags": 2, "day": {"$gte": 50, "$lt": 100}}, {}, lambda it: 2 in it["tags"] and 50 <= it["day"] < 100, 10),
        ({"status": {"$ne": "done"}}, {}, lambda it: it["status"] != "done", 30),
        ({"status": {"$nin": ["done", "held"]}}, {}, lambda it: it["status"] != "done", 30),
        ({"stops": {"$elemMatch": {"depot": 0, "at": {"$gte": 0, "$lt": 1}}}}, {}, lambda it: it["_id"] == 0, 1),
        ({"depot": {"$in": [1, 2, 3]}}, NEWEST, lambda it: it["depot"] in (1, 2, 3), 5),
        ({"$or": [{"depot": 1}, {"tags": 2}]}, NEWEST, lambda it: it["depot"] == 1 or 2 in it["tags"], 20),
    ],
)
def test_a_query_reads_few_documents_that_it_does_not_return(depot, query, options, matches, most):
    expected = ids(sorted(filter(matches, PARCELS), key=lambda it: -it["day"]))
    if options:
        assert ids(depot.parcels.find(query, **options)) == expected[:5]
    else:
        assert sorted(ids(depot.parcels.find(query))) == sorted(expected)
    assert examined(depot, {"find": "parcels", "filter": query, **options})[1] <= most


def test_counts_and_covered_queries_read_no_document(depot):
    assert (depot.parcels.estimated_document_count(), depot.parcels.count_documents({})) == (COUNT, COUNT)
    assert examined(depot, {"count": "parcels"}) == examined(depot, pipeline({"$count": "n"})) == (0, 0)
    assert depot.parcels.count_documents({"tags": 2}) == COUNT / 5
    assert examined(depot, {"count": "parcels", "query": {"tags": 2}}) == (COUNT / 5, 0)
    assert list(depot.parcels.find({"day": 0}, {"day": 1})) == [{"_id": 0, "day": 0}]
    assert examined(depot, {"find": "parcels", "filter": {"day": {"$lt": 50}}, "projection": {"day": 1}}) == (50, 0)


def test_a_deep_page_is_the_same_however_it_is_reached(depot):
    for field in ("day", "_id", "stops.0.at"):
        expected = ids(depot.parcels.find(sort={field: -1}))
        for skip in (2500, COUNT - 2, COUNT + 9):
            assert ids(depot.parcels.find(sort={field: -1}, skip=skip, limit=4)) == expected[skip : skip + 4]


def test_distinct_and_the_first_of_each_group_skip_to_the_next_value(depot):
    assert (depot.parcels.distinct("depot"), depot.parcels.distinct("tags")) == ([*range(8)], [*range(6)])
    assert max(examined(depot, {"distinct": "parcels", "key": "tags"})) == 6
    stages = [{"$sort": {"depot": 1, "day": -1}}, {"$group": {"_id": "$depot", "parcel": {"$first": "$$ROOT"}}}]
    assert [it["parcel"] for it in depot.parcels.aggregate(stages)] == [
        max(PARCELS[number::8], key=lambda it: it["day"]) for number in range(8)
    ]
    assert max(examined(depot, pipeline(*stages))) == 8


def test_a_view_is_searched_by_the_indexes_beneath_it(depot):
    assert depot.brief.find_one({"on": 7919}) == {"_id": 1, "depot": 1, "on": 7919}
    assert max(examined(depot, {"find": "brief", "filter": {"on": 7919}})) == 1
    assert max(examined(depot, {"find": "brief", "sort": {"on": -1}, "limit": 3})) == 3
    assert max(examined(depot, {"count": "brief", "query": {"_id": 3}})) == 1


def test_explain_shows_the_bounds(depot):
    query = {"depot": {"$in": [1, 2]}, "day": {"$gt": 5, "$lte": 90, "$ne": 7}}
    stage = depot.parcels.find(query).hint("depot_1_day_-1").explain()["queryPlanner"]["winningPlan"]["shards"][0]["winningPlan"]
    assert stage["inputStage"]["indexBounds"] == {"depot": ["[1, 1]", "[2, 2]"], "day": ["(5, 7)", "(7, 90]"]}


@pytest.mark.parametrize("wanted", [{"depot": {"$in": [1, 2]}, "van": 1}, {"$or": [{"depot": 1, "van": 1}, {"depot": 2, "van": 0}]}])
@pytest.mark.parametrize("direction", [1, -1])
def test_a_merge_is_in_order_though_the_filter_fixes_a_later_hashed_field(db, wanted, direction):
    db.trips.insert_many({"_id": n, "depot": n % 5, "day": n % 2, "van": n % 3} for n in range(300))
    sort = [("day", direction), ("_id", direction)]
    due = ids(db.trips.find(wanted, sort=sort, limit=15))
    db.trips.create_index([("depot", 1), ("day", 1), ("van", "hashed")])
    assert ids(db.trips.find(wanted, sort=sort, limit=15)) == due


def test_a_scan_that_is_split_among_cores_keeps_its_order(depot):
    rare = {"stops.at": {"$mod": [97, 0]}}
    assert ids(depot.parcels.find(rare)) == [it["_id"] for it in PARCELS if it["day"] % 97 in (0, 96)]
    gather = {"$group": {"_id": None, "all": {"$push": "$_id"}, "stops": {"$last": "$stops"}}}
    assert depot.parcels.aggregate([gather]).next()["all"] == [*range(COUNT)]
    by_day = depot.parcels.aggregate([{"$match": {"day": {"$gte": 0}}}, gather]).next()["all"]
    assert by_day == ids(sorted(PARCELS, key=lambda it: it["day"]))


def test_the_parts_of_a_scan_do_not_overlap_among_keys_that_are_only_just_stored_whole(db):
    note = "x" * 8188
    db.notes.create_index("note")
    db.notes.insert_many({"_id": number, "note": note} for number in range(4000))
    assert db.notes.count_documents({"note": note}) == 4000
    assert ids(db.notes.find({"note": {"$gte": "x"}}, {"_id": 1})) == [*range(4000)]


@pytest.mark.parametrize("before", [[], [{"$match": {"van": {"$gte": 0}}}, {"$project": {"_id": 1}}]])
def test_a_sample_comes_from_all_over_the_collection(depot, before):
    samples = [ids(depot.parcels.aggregate([*before, {"$sample": {"size": 50}}])) for _ in range(20)]
    assert {len(set(sample)) for sample in samples} == {50}
    drawn = {key for sample in samples for key in sample}
    assert len(drawn) > 700 and {key * 10 // COUNT for key in drawn} == {*range(10)}


def test_no_stretch_of_fresh_documents_is_beyond_a_sample(db):
    """The store's estimates of rows in memory err differently for each collection."""
    for name in "abcdefgh":
        db[name].insert_many({"_id": key} for key in range(8000))
        drawn = [key for _ in range(30) for key in ids(db[name].aggregate([{"$sample": {"size": 100}}]))]
        assert {key // 400 for key in drawn} == {*range(20)}


@pytest.mark.parametrize("name", [lambda kind, n: f"{kind}:{n:08}", lambda kind, n: {"kind": kind, "n": n}], ids=["text", "object"])
def test_keys_that_come_in_clusters_are_sampled_and_split_all_over(db, name):
    kinds = {n: ["customer", "shipment"][n * 2 // COUNT] for n in range(COUNT)}
    db.things.create_index("kind")
    db.things.insert_many({"_id": name(kind, n), "kind": kind, "n": n} for n, kind in kinds.items())
    drawn = {thing["n"] for _ in range(20) for thing in db.things.aggregate([{"$sample": {"size": 50}}])}
    assert len(drawn) > 700
    for hint in ("_id_", "kind_1"):
        for query in ({"kind": {"$gt": "a"}}, {"kind": {"$in": ["customer", "shipment"]}}):
            assert db.things.count_documents(query, hint=hint) == COUNT
            assert [thing["n"] for thing in db.things.find(query, {"_id": 0, "n": 1}, hint=hint)] == [*range(COUNT)]
