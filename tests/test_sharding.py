"""Where documents live, and which groups a query asks."""

from collections import Counter

import pytest
from harness import fails, ids, locate, shard

pytestmark = pytest.mark.waybill_only

GROUPS = [f"g{number}" for number in range(5)]


def groups_asked(collection, query):
    plan = collection.database.command("explain", {"find": collection.name, "filter": query})["queryPlanner"]
    return sorted(group["shardName"] for group in plan["winningPlan"]["shards"])


def test_groups_are_listed_as_shards(client):
    assert sorted(ids(client.admin.command("listShards")["shards"])) == GROUPS
    assert sorted(ids(client.config.shards.find())) == GROUPS


def test_a_hashed_key_spreads_documents_over_every_group(sharded):
    sharded.insert_many({"_id": key} for key in range(1000))
    homes = locate(sharded, ({"_id": key} for key in range(1000)))
    assert sorted(Counter(homes)) == GROUPS
    assert min(Counter(homes).values()) > 100
    assert groups_asked(sharded, {"_id": 7}) == [homes[7]]
    assert groups_asked(sharded, {"_id": {"$in": [1, 2]}}) == sorted({homes[1], homes[2]})
    assert groups_asked(sharded, {"other": 7}) == GROUPS


def test_a_ranged_compound_key(client, db):
    stock = shard(db.stock, {"warehouse": 1, "item": 1})
    for warehouse, group in [("k", "g1"), ("r", "g2")]:
        client.admin.command("split", stock.full_name, middle={"warehouse": warehouse, "item": 0})
        client.admin.command("moveChunk", stock.full_name, find={"warehouse": warehouse, "item": 0}, to=group)
    client.admin.command("moveChunk", stock.full_name, find={"warehouse": "a", "item": 0}, to="g0")
    stock.insert_many({"warehouse": name, "item": item} for name in ["riga", "bergen", "oslo"] for item in range(5))

    assert locate(stock, ({"warehouse": name, "item": 1} for name in ["bergen", "oslo", "riga"])) == GROUPS[:3]
    assert groups_asked(stock, {"warehouse": "oslo"}) == ["g1"]
    assert groups_asked(stock, {"warehouse": {"$gt": "m"}}) == ["g1", "g2"]
    in_order = stock.find({"item": 2}, sort=[("warehouse", 1)])
    assert [found["warehouse"] for found in in_order] == ["bergen", "oslo", "riga"]


def test_writes_without_the_shard_key_find_their_document(db):
    stock = shard(db.stock, {"warehouse": "hashed"})
    stock.insert_many({"_id": key, "warehouse": key, "n": 0} for key in range(40))
    assert stock.update_one({"_id": 17}, {"$inc": {"n": 1}}).modified_count == 1
    assert stock.find_one_and_update({}, {"$inc": {"n": 1}}, sort=[("_id", -1)])["_id"] == 39
    assert stock.delete_one({"_id": 3}).deleted_count == 1
    assert sorted(ids(stock.find({"n": 1}))) == [17, 39]


def test_a_router_notices_what_another_has_changed(cluster, db):
    with cluster.router(0) as first, cluster.router(1) as second:
        here, there = first[db.name].things, second[db.name].things
        assert there.find_one() is None
        here.insert_one({"_id": "old"})
        assert ids(there.find()) == ["old"]
        here.drop()
        shard(here)
        there.insert_many({"_id": key} for key in range(50))
        assert [here.find_one(key) for key in range(50)] == [{"_id": key} for key in range(50)]
        assert here.count_documents({}) == 50


def test_sharding_again_must_name_the_same_key(sharded):
    shard(sharded)
    with fails(23):
        shard(sharded, {"other": 1})
