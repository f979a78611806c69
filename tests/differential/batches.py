"""Ordered batches that change shard keys, and MongoDB's answers to them, for tests/test_ordered_batches.py to replay.

    cd tests; python3 -m differential.batches mongodb://127.0.0.1:27017 differential/cases/ordered_batches.jsonl

MongoDB answers for a collection that is not sharded, so its writes run one by one. No filter can match two pallets unless
it is for `updateMany`, so each batch has one right answer.
"""

import argparse
import json
import random

import pymongo

SITES = 3
PALLETS = [{"_id": lot, "lot": lot, "site": lot % SITES, "log": []} for lot in range(3)]
# It never moves, so that an insert of its `_id` meets it in any layout.
FIXTURE = {"_id": "fixture", "site": 1}


def batch(dice):
    lots, writes = [pallet["lot"] for pallet in PALLETS], []
    for place in range(dice.randint(2, 7)):
        site, lot, new = dice.randrange(SITES), dice.choice(lots), 100 + place
        query = dice.choice([{"site": site, "lot": lot}] * 4 + [{"site": site, "_id": lot}, {"lot": lot}])
        stamp = {"$push": {"log": place}}
        move = {**stamp, "$set": {"site": dice.randrange(SITES)}}
        kinds = [
            (5, {"update": 0, "filter": query, "updateMods": stamp}),
            (4, {"update": 0, "filter": {"site": lot % SITES, "_id": lot}, "updateMods": move}),
            (2, {"update": 0, "filter": query, "updateMods": move}),
            (3, {"delete": 0, "filter": query}),
            (1, {"update": 0, "filter": {"site": site, "lot": {"$in": lots[:]}}, "updateMods": move, "multi": True}),
            (1, {"update": 0, "filter": {"site": site, "_id": new, "lot": new}, "updateMods": move, "upsert": True}),
            (1, {"insert": 0, "document": {"_id": new, "lot": new, "site": site, "log": []}}),
            (0.5, {"update": 0, "filter": query, "updateMods": {"$inc": {"log": 1}}}),
            (0.5, {"insert": 0, "document": FIXTURE}),
        ]
        [write] = dice.choices([write for _, write in kinds], [weight for weight, _ in kinds])
        writes.append(write)
        lots += [new] * (write.get("upsert") or write.get("document", {}).get("_id") == new)
    return writes


def reset(collection):
    collection.delete_many({"log": {"$exists": True}})
    collection.insert_many(PALLETS)


def results(collection, writes, session=None):
    """For each write that ran, its count or its error's code."""
    command = {"bulkWrite": 1, "ops": writes, "nsInfo": [{"ns": collection.full_name}]}
    entries = collection.database.client.admin.command(command, session=session)["cursor"]["firstBatch"]
    return [entry["n"] if entry["ok"] else {"error": entry["code"]} for entry in entries]


def pallets(collection):
    return list(collection.find({"log": {"$exists": True}}, sort=[("_id", 1)]))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("uri")
    parser.add_argument("file")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cases", type=int, default=80)
    options = parser.parse_args()
    dice = random.Random(options.seed)
    with pymongo.MongoClient(options.uri) as client, open(options.file, "w") as file:
        collection = client.ordered_batches.pallets
        collection.insert_one(FIXTURE)
        for writes in (batch(dice) for _ in range(options.cases)):
            reset(collection)
            case = {"writes": writes, "results": results(collection, writes), "pallets": pallets(collection)}
            print(json.dumps(case, separators=(",", ":")), file=file)
        client.drop_database(collection.database)


if __name__ == "__main__":
    main()
