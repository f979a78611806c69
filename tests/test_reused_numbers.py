"""Stock drivers can send other statements under a number that they have used. Those are never acknowledged, and a true retry still is."""

import pytest
from bson import ObjectId
from harness import shard
from raw import Connection
from test_retries import Session

pytestmark = pytest.mark.waybill_only

OUTCOME_UNKNOWN = 900021


@pytest.fixture
def session(cluster, sharded):
    with Connection(cluster.ports[0]) as first, Connection(cluster.ports[1]) as second:
        yield Session(sharded, (first, second))


def assert_refused(reply):
    assert (reply["ok"], reply.get("code"), reply.get("errorLabels")) == (0, OUTCOME_UNKNOWN, None), reply


def update(name, query, change, **fields):
    return {"update": name, "updates": [{"q": query, "u": change}], **fields}


def filling_the_head(statement):
    """A driver cuts only a write that is large. The first 8 MiB of its copies are the same."""
    return {**statement, "q": {**statement["q"], "$comment": "x" * (8 << 20)}}


def contents(db):
    return {name: list(db[name].find().sort("_id")) for name in db.list_collection_names()}


def test_another_statement_under_a_used_number_is_neither_run_nor_acknowledged(db, session):
    name, (key, other_key, _) = session.collection.name, session.keys
    by_variable = [{"$set": {"n": "$$n"}}]
    pairs = [
        (session.increment(0), session.increment(1)),
        (session.increment(0), update(name, {"_id": key}, {"$inc": {"n": 2}})),
        (session.increment(0), {"delete": name, "deletes": [{"q": {"_id": key}, "limit": 1}]}),
        (update(name, {"n": {"$gte": 0}}, {"$inc": {"n": 1}}), update(name, {"n": {"$gte": 0}}, {"$inc": {"n": 2}})),
        (update(name, {"_id": key}, by_variable, let={"n": 1}), update(name, {"_id": key}, by_variable, let={"n": 2})),
        (update(name, {"_id": key}, {"$set": {"bays": [1, 2]}}), update(name, {"_id": key}, {"$set": {"bays": [2, 1]}})),
        (update("missing", {"_id": 1}, {"$inc": {"n": 1}}), {"insert": "missing", "documents": [{"_id": 1}]}),
        ({"insert": "shipments", "documents": [{"_id": 1}]}, {"insert": "invoices", "documents": [{"_id": 1}]}),
        ({"insert": name, "documents": [{"_id": "a"}, {"_id": "b"}]}, {"insert": name, "documents": [{"_id": "a"}, {"_id": "c"}]}),
        tuple({"findAndModify": name, "query": {"_id": it}, "remove": True} for it in (key, other_key)),
    ]
    for number, (first, second) in enumerate(pairs, start=1):
        answer, stored = session.retryable(first, number), contents(db)
        assert answer["ok"] == 1 and "writeErrors" not in answer, answer
        for router in range(2):
            assert_refused(session.retryable(second, number, router))
        again = session.retryable(first, number, router=1)
        assert (again["ok"], again.get("n"), again.get("value")) == (1, answer.get("n"), answer.get("value")), again
        assert contents(db) == stored


@pytest.mark.parametrize(("first", "second"), [(0, 1), (1, 0), (1, 2), (2, 1)])
def test_a_write_that_only_begins_like_the_last_is_refused(db, session, first, second):
    """No receipt but the first statement's is common to both. The rest of one copy is in another group, or absent."""
    name, (key, *others) = session.collection.name, session.keys

    def add_to(*keys):
        return {"update": name, "updates": [{"q": {"_id": it}, "u": {"$inc": {"n": 1}}} for it in keys]}

    copies = [add_to(key), add_to(key, others[0]), add_to(key, others[1], others[1])]
    assert session.retryable(copies[first])["nModified"] == first + 1
    stored = contents(db)
    assert_refused(session.retryable(copies[second], router=1))
    assert session.retryable(copies[first], router=1)["nModified"] == first + 1
    assert contents(db) == stored


@pytest.mark.parametrize("query", [{"_id": 1}, {"name": "one"}])
def test_a_receipt_keeps_its_digest_when_its_range_moves(client, db, session, query):
    """The copies have the same head and differ in length, so only the receipts can tell them apart."""
    pallets = shard(db.pallets)
    pallets.insert_one({"_id": 1, "name": "one", "n": 0})

    def add(*amounts):
        first, *rest = ({"q": query, "u": {"$inc": {"n": amount}}} for amount in amounts)
        return {"update": "pallets", "updates": [filling_the_head(first), *rest]}

    assert session.retryable(add(1, 10))["nModified"] == 2
    for group in ("g0", "g1"):
        client.admin.command("moveChunk", pallets.full_name, find={"_id": 1}, to=group)
        assert_refused(session.retryable(add(1, 100, 1000), router=1))
        assert session.retryable(add(1, 10))["nModified"] == 2
    assert pallets.find_one()["n"] == 11


def test_a_retry_matches_with_its_fields_in_another_order_and_cut_at_another_statement(session):
    name = session.collection.name

    def turned(value):
        if isinstance(value, dict):
            return {key: turned(value[key]) for key in reversed(value)}
        return [turned(item) for item in value] if isinstance(value, list) else value

    change = {"$inc": {"n": 1, "m": 1}, "$set": {"stops": [{"port": "Oslo", "at": {"day": 1, "hour": 2}}]}}
    updates = [{"q": {"_id": key, "n": {"$gte": 0, "$lt": 5}}, "u": change} for key in session.keys]
    updates[0] = filling_the_head(updates[0])
    assert session.retryable({"update": name, "updates": updates[:2]})["nModified"] == 2
    for count in (2, 1, 3):
        again = session.retryable({"update": name, "updates": turned(updates[:count]), "maxTimeMS": 60_000}, router=1)
        assert again["nModified"] == count, again
    assert session.balances() == [1, 1, 1]


@pytest.mark.parametrize("goes_on", [False, True])
def test_a_bulk_write_that_is_given_new_ids_for_its_retry_inserts_once(session, goes_on):
    """As Go's driver does. The copy that comes last may be the first that was sent, once its session has gone on."""
    invoices = session.collection

    def send(number, *documents):
        ops = [{"insert": 0, "document": document} for document in ({"_id": f"batch {number}"}, *documents)]
        command = {"bulkWrite": 1, "ops": ops, "nsInfo": [{"ns": invoices.full_name}], "ordered": False}
        return session.routers[0].command("admin", session.body(command, number))

    invoice = {"_id": ObjectId(), "invoice": 1}
    assert [send(1, invoice)["nInserted"] for _ in range(2)] == [2, 2]
    if goes_on:
        assert session.retryable(session.increment(0), number=2)["nModified"] == 1
    for more in range(12):
        assert send(1, *({"_id": ObjectId(), "invoice": 1} for _ in range(1 + more % 2)))["ok"] == 0
    assert invoices.count_documents({"invoice": 1}) == 1
