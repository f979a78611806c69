"""An ordered batch gets MongoDB's answers, although some of its writes have to be sent again. Its reply always fits."""

import json
from pathlib import Path

import pytest
from differential import batches
from harness import shard

CASES = [json.loads(line) for line in (Path(__file__).parent / "differential/cases/ordered_batches.jsonl").open()]


def run(pallets, case, in_transaction):
    with pallets.database.client.start_session() as session:
        if in_transaction:
            session.start_transaction()
        results = batches.results(pallets, case["writes"], session)
        is_undone = in_transaction and isinstance(results[-1], dict)
        if in_transaction and not is_undone:
            session.commit_transaction()
    assert (results, batches.pallets(pallets)) == (case["results"], batches.PALLETS if is_undone else case["pallets"]), case


@pytest.mark.parametrize("in_transaction", [True, False])
@pytest.mark.parametrize("setback", ["long search", "stale route"])
def test_writes_take_effect_in_order(cluster, db, setback, in_transaction):
    with cluster.router(0) as client, cluster.router(1) as other:
        pallets, namespace = client[db.name].pallets, f"{db.name}.pallets"
        other.admin.command("shardCollection", namespace, key={"site": 1})
        for site in range(1, batches.SITES):
            other.admin.command("split", namespace, middle={"site": site})
        for site in range(batches.SITES):
            other.admin.command("moveChunk", namespace, find={"site": site}, to=f"g{site}")
        pallets.insert_one(batches.FIXTURE)
        if setback == "long search":
            pallets.insert_many({"_id": -1 - number, "site": 0} for number in range(3000))
        for number, case in enumerate(CASES):
            batches.reset(pallets)
            if setback == "stale route":
                other.admin.command("moveChunk", namespace, find={"site": 0}, to=f"g{3 + number % 2}")
            run(pallets, case, in_transaction)


@pytest.mark.waybill_only
def test_upserted_ids_from_many_groups_stop_short_of_the_largest_message(db):
    things, long_id = shard(db.things, {"n": "hashed"}), {"$concat": [{"$toString": "$n"}, "$$padding"]}
    updates = [{"q": {"n": n}, "u": [{"$set": {"_id": long_id}}], "upsert": True} for n in range(850)]
    reply = db.command("update", "things", updates=updates, let={"padding": "x" * 60_000}, ordered=False)
    assert {error["code"] for error in reply["writeErrors"]} == {10334}
    assert len(reply["upserted"]) == 850 - len(reply["writeErrors"]) == things.count_documents({}) > 700
