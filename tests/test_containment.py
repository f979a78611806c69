"""One request, however large or faulty, costs its own client an error and nobody else anything."""

import pytest
from bson import Int64, MinKey
from harness import Cluster, locate, shard
from pymongo import MongoClient
from raw import Connection, new_session

pytestmark = pytest.mark.waybill_only


@pytest.fixture(scope="module")
def cluster():
    with Cluster.running(groups=2) as running:
        yield running


@pytest.fixture(scope="module")
def client(cluster):
    with MongoClient(cluster.uri, socketTimeoutMS=60_000) as connected:
        yield connected


def move_everything(collection):
    (owner,) = locate(collection, [{"_id": 0}])
    other = "g1" if owner == "g0" else "g0"
    collection.database.client.admin.command("moveRange", collection.full_name, min={"_id": MinKey()}, toShard=other)
    assert locate(collection, [{"_id": 0}]) == [other]


def test_a_batch_of_refusals_is_passed_on_in_pages_and_its_retry_gets_the_same_answer(cluster, db):
    db.create_collection("strict", validator={"kind": {"$in": [f"kind number {n}" for n in range(400)]}})
    strict = shard(db.strict, {"_id": 1})
    documents = [{"_id": n, "kind": "kind number 1" if n % 1000 == 999 else "none"} for n in range(100_000)]
    insert = {"insert": "strict", "documents": documents, "ordered": False, "lsid": new_session()}
    insert["txnNumber"] = Int64(1)
    with Connection(cluster.ports[0]) as router:
        first = router.command(db.name, insert)
        assert (first["n"], len(first["writeErrors"])) == (100, 99_900)
        assert first["writeErrors"][0]["errInfo"]["failingDocumentId"] == 0

        shard(db.other).insert_many({"_id": n} for n in range(10))
        db.command("collMod", "strict", validator={})
        move_everything(strict)
        again = router.command(db.name, insert)
    assert (again["n"], again["writeErrors"]) == (first["n"], first["writeErrors"])
    assert strict.count_documents({}) == 100


def test_upserted_ids_beyond_a_reply_are_refused_and_not_written(db):
    long_id = {"$concat": [{"$toString": "$n"}, "$$padding"]}
    updates = [{"q": {"n": n}, "u": [{"$set": {"_id": long_id}}], "upsert": True} for n in range(400)]
    operations = [{"update": 0, "filter": it["q"], "updateMods": it["u"], "upsert": True} for it in updates]
    db.long.create_index("n")
    reply = db.client.admin.command(
        "bulkWrite",
        ops=operations,
        nsInfo=[{"ns": db.long.full_name}],
        let={"padding": "x" * 60_000},
        errorsOnly=True,
    )
    assert reply["cursor"]["firstBatch"][0]["code"] == 10334
    assert reply["nUpserted"] == db.long.count_documents({}) == 280
