"""`$merge` has the effect of its results written one by one."""

import pytest
from harness import ids, shard

CASELESS = {"locale": "en", "strength": 2}


def merge(target, results, collation=None, **options):
    target.database.aggregate([{"$documents": results}, {"$merge": {"into": target.name, **options}}], collation=collation)


def test_the_last_result_for_a_document_wins(db):
    db.pallets.create_index("slot", unique=True)
    moves = [{"_id": id, "slot": slot} for id, slot in [(1, "A"), (1, "B"), (2, "A"), (2, "C")]]
    merge(db.pallets, moves, whenMatched=[{"$set": {"slot": "$$new.slot"}}])
    assert list(db.pallets.find(sort=[("_id", 1)])) == moves[1::2]


def test_a_result_is_not_matched_with_what_an_earlier_one_evicted(db):
    latest = db.create_collection("latest", capped=True, size=4096, max=3)
    latest.insert_many({"_id": id} for id in (1, 2, 3))
    merge(latest, [{"_id": 4}, {"_id": 1}])
    assert ids(latest.find()) == [3, 4, 1]


def test_a_result_meets_an_earlier_one_without_being_tried_as_a_new_document(db):
    totals = db.create_collection("totals", validator={"owner": {"$exists": True}})
    totals.create_index("customer", unique=True)
    merge(totals, [{"owner": "x", "customer": 1}, {"customer": 1, "kg": 5}], on="customer")
    assert [list(it.items()) for it in totals.find({}, {"_id": 0})] == [[("owner", "x"), ("customer", 1), ("kg", 5)]]


@pytest.mark.waybill_only
def test_a_result_meets_a_document_whose_shard_key_an_earlier_one_changed(db):
    shard(db.pallets, {"site": "hashed"})
    db.pallets.insert_one({"_id": 1, "site": 0})
    merge(db.pallets, [{"_id": 1, "site": site} for site in range(12)], whenMatched=[{"$set": {"site": {"$add": ["$site", 1]}}}])
    assert list(db.pallets.find()) == [{"_id": 1, "site": 12}]


def test_its_pipeline_compares_by_the_commands_collation(db):
    db.plans.insert_one({"_id": 1, "revision": "r10"})
    latest = [{"$set": {"revision": {"$max": ["$revision", "$$new.revision"]}}}]
    merge(db.plans, [{"_id": 1, "revision": "r9"}], {"locale": "en", "numericOrdering": True}, whenMatched=latest)
    assert db.plans.find_one()["revision"] == "r10"
    db.create_collection("tags", collation=CASELESS).insert_one({"_id": 1, "tag": "mw"})
    merge(db.tags, [{"_id": 1, "tag": "MW"}], whenMatched=[{"$set": {"same": {"$eq": ["$tag", "$$new.tag"]}}}])
    assert db.tags.find_one()["same"] is False


@pytest.mark.waybill_only
def test_ids_that_only_a_collation_makes_equal_meet_across_groups(db):
    shard(db.create_collection("ports", collation=CASELESS), {"_id": "hashed"})
    merge(db.ports, [{"_id": name} for name in ("oslo", "OSLO", "Oslo")], whenMatched="keepExisting")
    assert ids(db.ports.find()) == ["oslo"]


@pytest.mark.waybill_only
def test_an_idle_router_does_not_match_by_an_index_that_has_gone(cluster, db):
    rates = shard(db.rates, {"lane": 1})
    rates.create_index("code", unique=True, collation=CASELESS)
    rates.insert_one({"lane": 1, "code": "AB"})
    with cluster.router(0) as busy, cluster.router(1) as idle:
        merge(idle[db.name].rates, [{"lane": 1, "code": "CD"}], on="code")
        busy[db.name].rates.drop_index("code_1")
        busy[db.name].rates.create_index("code", unique=True)
        merge(idle[db.name].rates, [{"lane": 1, "code": "ab"}], on="code")
    assert sorted(rates.distinct("code")) == ["AB", "CD", "ab"]
