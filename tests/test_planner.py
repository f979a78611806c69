"""The planner: which index serves a query, how little it reads, and that `explain` says so."""

import random

import pytest
from harness import fails, ids


def explain(collection, query, verbosity="executionStats", **options):
    return collection.database.command("explain", {"find": collection.name, "filter": query, **options}, verbosity=verbosity)


def values_of(name, tree):
    """Every value under this name, at any depth."""
    children = tree.values() if isinstance(tree, dict) else tree if isinstance(tree, list) else []
    found = {tree[name]} if isinstance(tree, dict) and name in tree else set()
    return found.union(*(values_of(name, child) for child in children))


def plan(collection, query, **options):
    """The stages and the indexes of a query's plan, and how many documents it examined."""
    reply = explain(collection, query, **options)
    winner = reply["queryPlanner"]["winningPlan"]
    return values_of("stage", winner), values_of("indexName", winner), reply["executionStats"]["totalDocsExamined"]


@pytest.fixture
def parcels(collection):
    documents = [{"_id": key, "depot": key % 50, "day": key // 50, "tags": [key, key + 1]} for key in range(3000)]
    for document in documents[::300]:
        document["fragile"] = True
    collection.insert_many(documents)
    for field in ("depot", "day", "tags"):
        collection.create_index(field)
    return collection


def test_a_sort_with_a_limit_reads_only_the_head_of_its_index(parcels):
    stages, indexes, examined = plan(parcels, {}, sort={"day": -1}, limit=3)
    assert ("SORT" not in stages, indexes) == (True, {"day_1"}) and examined <= 15
    stages, indexes, examined = plan(parcels, {}, sort={"fragile": -1}, limit=3)
    assert ({"SORT", "COLLSCAN"} <= stages, indexes, examined) == (True, set(), 3000)


def test_the_more_selective_index_wins_whichever_is_older(client, parcels):
    parcels.update_many({}, {"$set": {"status": "open"}})
    parcels.create_index("status")
    parcels.create_index([("status", 1), ("fragile", 1)])
    assert plan(parcels, {"status": "open", "fragile": None, "day": {"$lt": 2}})[1:] == ({"day_1"}, 100)
    assert plan(parcels, {"depot": {"$gte": 0}, "day": {"$gte": 55}})[1:] == ({"day_1"}, 250)
    assert plan(parcels, {"depot": {"$gte": 49}, "day": {"$gte": 0}})[1:] == ({"depot_1"}, 60)
    query = {"status": "open", "tags": {"$lt": 300}}
    assert sorted(ids(parcels.find(query, batch_size=7))) == list(range(300))
    assert ids(parcels.find(query, sort=[("status", 1), ("_id", -1)], limit=2)) == [299, 298]
    with client.start_session() as session, session.start_transaction():
        parcels.insert_one({"_id": -1, "status": "open", "day": -1}, session=session)
        assert parcels.update_one({"status": "open", "day": {"$lt": 0}}, {"$set": {"seen": 1}}, session=session).matched_count


def test_explain_counts_keys_and_need_not_run_the_query(parcels):
    figures = explain(parcels, {"depot": {"$in": [1, 2]}, "fragile": None}, hint="depot_1")["executionStats"]
    assert (figures["nReturned"], figures["totalDocsExamined"]) == (120, 120)
    assert 120 <= figures["totalKeysExamined"] <= 130
    assert "executionStats" not in explain(parcels, {"depot": 1}, "queryPlanner")
    assert values_of("stage", explain(parcels.database.missing, {})["queryPlanner"]) >= {"EOF"}


def test_an_or_uses_an_index_for_each_branch(parcels):
    query = {"$or": [{"depot": 7}, {"day": 3}, {"tags": 158}]}
    stages, indexes, examined = plan(parcels, query)
    assert "OR" in stages and indexes == {"depot_1", "day_1", "tags_1"} and examined <= 112
    expected = sorted({*range(7, 3000, 50), *range(150, 200)})
    assert sorted(ids(parcels.find(query, batch_size=7))) == expected
    assert ids(parcels.find(query, sort=[("_id", -1)], limit=3)) == expected[:-4:-1]
    assert parcels.update_many(query, {"$inc": {"depot": 1}}).modified_count == len(expected)
    assert "COLLSCAN" in plan(parcels, {"$or": [{"depot": 7}, {"fragile": True}]})[0]


def test_an_or_gives_what_a_scan_gives_even_over_a_transactions_own_writes(client, parcels):
    dice = random.Random(8)

    def branch():
        field, least = dice.choice(["depot", "day", "tags", "_id"]), dice.randrange(60)
        return {field: dice.choice([least, {"$gte": least, "$lt": least + 9}, {"$in": [least, least * 7]}])}

    with client.start_session() as session, session.start_transaction():
        for _ in range(25):
            parcels.update_many({"_id": {"$in": dice.sample(range(100), 9)}}, {"$inc": {"day": 7}}, session=session)
            query = {"$or": [branch() for _ in range(dice.randrange(2, 5))]}
            scanned = sorted(ids(parcels.find(query, hint=[("$natural", 1)], session=session)))
            assert sorted(ids(parcels.find(query, batch_size=11, session=session))) == scanned, query


def test_sparse_and_partial_indexes_serve_only_the_queries_that_they_cover(parcels):
    parcels.create_index("fragile", sparse=True)
    parcels.create_index("weight", partialFilterExpression={"day": {"$gt": 57}})
    assert plan(parcels, {"fragile": {"$exists": True}})[1:] == ({"fragile_1"}, 10)
    assert plan(parcels, {"fragile": None})[1:] == (set(), 3000)
    assert plan(parcels, {"weight": 1})[1] == set()
    assert plan(parcels, {"weight": 1, "day": {"$gt": 58}})[1:] == ({"weight_1"}, 0)


def test_min_and_max_bound_the_scan_of_a_hinted_index(parcels):
    found = parcels.find({"depot": 3}).hint("day_1").min([("day", 2)]).max([("day", 5)])
    assert sorted(ids(found)) == [103, 153, 203]
    assert sorted(ids(parcels.find().hint("_id_").min([("_id", 2998)]))) == [2998, 2999]
    with fails(51174):
        parcels.find().hint("day_1").min([("depot", 2)]).next()


def test_a_hidden_index_serves_nothing_until_it_is_shown(parcels):
    def hide(hidden):
        return parcels.database.command("collMod", parcels.name, index={"name": "day_1", "hidden": hidden})

    hide(True)
    assert parcels.index_information()["day_1"]["hidden"] and plan(parcels, {"day": 100})[1] == set()
    parcels.insert_one({"day": 100})
    hide(False)
    assert plan(parcels, {"day": 100})[1:] == ({"day_1"}, 1)


def test_the_uses_of_each_index_are_counted(parcels):
    def uses():
        return sum(it["accesses"]["ops"] for it in parcels.aggregate([{"$indexStats": {}}, {"$match": {"name": "day_1"}}]))

    parcels.find_one({"depot": 1})
    assert uses() == 0
    parcels.find_one({"day": 1})
    assert uses() > 0
