"""Unique indexes without the shard key: the answers of a collection that is not sharded, whatever happens to the cluster.

SPANNING_ORACLE_URI names a MongoDB server to compare random writes with, in place of an unsharded collection here.
SPANNING_SEEDS runs more of those, and SPANNING_FAULTS records a longer history.
"""

import contextlib
import datetime
import itertools
import os
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest
from harness import TRANSIENT, Cluster, eventually, fails, ids, locate, shard
from pymongo import DeleteMany, DeleteOne, InsertOne, MongoClient, ReplaceOne, UpdateOne
from pymongo.client_session import ClientSession
from pymongo.collection import Collection
from pymongo.database import Database
from pymongo.errors import BulkWriteError, OperationFailure, PyMongoError
from test_runbooks import losing
from tools import waybill

pytestmark = pytest.mark.waybill_only

DUPLICATE = 11000
CASELESS = {"locale": "en", "strength": 2}
BY_CUSTOMER = {"customer": "hashed"}
FORMS: dict[str, dict[str, Any]] = {
    "plain": {"keys": [("a", 1)]},
    "descending_compound": {"keys": [("a", -1), ("b.c", 1)]},
    "sparse": {"keys": [("a", 1)], "sparse": True},
    "partial": {"keys": [("a", 1)], "partialFilterExpression": {"live": True}},
    "collated": {"keys": [("a", 1)], "collation": CASELESS},
    "local": {"keys": [("a", 1)], "global": False},
}
VALUES = [1, 1.0, 2, 3, 4, "x", "X", "y", None, [], [1, 5], [5, 6], [[1]], [7, 7], {"n": 1}, "long" * 3000]


def await_entries(collection: Collection) -> None:
    eventually(lambda: any(it["global"] == "ready" for it in collection.aggregate([{"$indexStats": {}}])), "its entries are ready")


def one_customer_per_group(collection: Collection) -> list[int]:
    return list(dict(zip(locate(collection, ({"customer": it} for it in range(100))), range(100), strict=True)).values())


def parcels_in(db: Database, **options: Any) -> Collection:
    parcels = shard(db.parcels, BY_CUSTOMER)
    parcels.create_index("tracking", unique=True, **options)
    return parcels


@pytest.fixture
def parcels(db: Database) -> Collection:
    return parcels_in(db)


def is_refused(write: Callable[[], object]) -> bool:
    try:
        write()
    except OperationFailure as error:
        assert error.code == DUPLICATE, error
        return True
    return False


def assert_all_held(parcels: Collection, values: range) -> None:
    with pytest.raises(BulkWriteError) as caught:
        parcels.insert_many(({"customer": f"new {it}", "tracking": it} for it in values), ordered=False)
    assert [it["code"] for it in caught.value.details["writeErrors"]] == [DUPLICATE] * len(values)


def first_duplicate(parcels: Collection, earlier: list[Any], rows: list[dict[str, Any]]) -> Any:
    def write(session: ClientSession) -> None:
        parcels.bulk_write(earlier, session=session)
        parcels.insert_many([dict(row) for row in rows], session=session)

    with parcels.database.client.start_session() as session, pytest.raises(BulkWriteError) as caught:
        session.with_transaction(write)
    [failure] = caught.value.details["writeErrors"]
    return failure["index"], failure["keyValue"]["tracking"], caught.value.details["nInserted"]


def test_a_transactions_batch_blames_its_first_duplicate_whatever_it_wrote_in_the_group_of_a_later_one(parcels: Collection) -> None:
    here, there, *_ = one_customer_per_group(parcels)
    parcels.insert_many({"customer": here, "tracking": tracking} for tracking in ("stored", "freed"))
    earlier = [InsertOne({"customer": here, "tracking": "taken"}), DeleteOne({"customer": here, "tracking": "freed"})]
    last = {"customer": here, "tracking": "stored"}
    assert first_duplicate(parcels, earlier, [{"customer": there, "tracking": "taken"}, last]) == (0, "taken", 0)
    assert first_duplicate(parcels, earlier, [{"customer": there, "tracking": "freed"}, last]) == (1, "stored", 1)
    assert sorted(parcels.distinct("tracking")) == ["freed", "stored"]
    assert parcels.delete_many({}).deleted_count == 2


@pytest.mark.parametrize("in_transaction", [False, True])
@pytest.mark.parametrize(
    "query, step, hint",
    [({"tracking": {"$gt": 3}}, -1, "tracking_1"), ({"tracking": {"$gt": 3}}, -1, None), ({}, -1, None), ({}, 1, "late_-1"), ({}, 1, None)],
)
def test_an_update_many_passes_keys_on_as_one_group_would(parcels: Collection, query: Any, step: int, hint: Any, in_transaction: bool) -> None:
    def outcome(collection: Collection) -> Any:
        collection.create_index([("late", -1)])
        collection.insert_many({"_id": it, "customer": it, "tracking": it, "late": it} for it in range(12) if it != 3)

        def shift(session: ClientSession) -> None:
            collection.update_many(query, {"$inc": {"tracking": step}}, hint=hint, session=session)

        with collection.database.client.start_session() as session:
            refused = is_refused(lambda: session.with_transaction(shift) if in_transaction else shift(session))
        return refused, list(collection.find(sort=[("_id", 1)]))

    whole = parcels.database.whole
    whole.create_index("tracking", unique=True)
    assert outcome(parcels) == outcome(whole)


@pytest.mark.parametrize("in_transaction", [False, True])
@pytest.mark.parametrize("kind", ["collated index", "collated command", "multikey", "multikey in its bounds"])
def test_an_update_many_passes_keys_on_by_an_index_that_gives_no_sort(db: Database, kind: str, in_transaction: bool) -> None:
    stops, caseless = shard(db.stops, BY_CUSTOMER), {"collation": {"locale": "en", "strength": 2}}
    stops.create_index([("stop", 1), ("route", 1)], unique=True, name="place", **(caseless if kind == "collated index" else {}))
    stops.create_index("times")
    route = ["a", "b"] if kind == "multikey" else "a"
    stops.insert_many({"_id": -it, "customer": it, "route": route, "stop": it, "times": [-it, it]} for it in range(20) if it != 3)
    field, hint = ("times", "times_1") if kind == "multikey in its bounds" else ("stop", "place")

    def shift(session: ClientSession) -> int:
        options = caseless if kind == "collated command" else {}
        return stops.update_many({field: {"$gt": 3}}, {"$inc": {"stop": -1}}, hint=hint, session=session, **options).modified_count

    with db.client.start_session() as session:
        assert (session.with_transaction(shift) if in_transaction else shift(session)) == 16
    assert sorted(it["stop"] for it in stops.find()) == list(range(19))


def test_an_idle_router_orders_its_writes_by_an_index_that_it_has_not_heard_of(cluster: Cluster, db: Database) -> None:
    with cluster.router(0) as busy, cluster.router(1) as idle:
        shifted, batched = (shard(idle[db.name][name], BY_CUSTOMER) for name in ("shifted", "batched"))
        here, there, *_ = one_customer_per_group(batched)
        for parcels in (shifted, batched):
            parcels.insert_many({"_id": it, "customer": it, "tracking": it} for it in range(12))
            busy[db.name][parcels.name].create_index("tracking", unique=True)
        assert shifted.update_many({}, {"$inc": {"tracking": -1}}).modified_count == 12
        rows = [{"customer": customer, "tracking": "twice"} for customer in (here, there)]
        with idle.start_session() as session, pytest.raises(BulkWriteError) as caught:
            session.with_transaction(lambda it: batched.insert_many(rows, session=it))
        assert caught.value.details["writeErrors"][0]["index"] == 1


def draw_fields(dice: random.Random) -> dict[str, Any]:
    fields = {"a": dice.choice(VALUES), "b": {"c": dice.randrange(2)}, "live": dice.random() < 0.7}
    return {name: value for name, value in fields.items() if dice.random() < 0.85}


def draw_write(dice: random.Random, new_ids: Iterator[int], customers: dict[int, int]) -> Any:
    """An `_id` is never used again, since only one group would check it."""
    customer, fields, kind = dice.randrange(12), draw_fields(dice), dice.randrange(10)
    if kind < 3 or not customers:
        return InsertOne({"_id": next(new_ids), "customer": customer, **fields})
    if kind == 3:
        return UpdateOne({"_id": next(new_ids), "customer": customer}, {"$set": {"n": 0, **fields}}, upsert=True)
    chosen = dice.choice(sorted(customers))
    named = dice.choice([{"_id": chosen}, {"_id": chosen, "customer": customers[chosen]}])
    return dice.choice(
        [
            UpdateOne(named, {"$set": {"n": 1, **fields}}),
            UpdateOne(named, {"$set": {"customer": customer}}),
            UpdateOne(named, {"$unset": {"a": 1}}),
            ReplaceOne(named, {"customer": dice.choice([customer, customers[chosen]]), **fields}),
            DeleteOne(named),
            DeleteMany({"customer": customers[chosen]}),
        ]
    )


def answer(collection: Collection, batches: list[list[Any]], in_transaction: bool, shows_values: bool) -> Any:
    def run(session: ClientSession | None) -> Any:
        return [collection.bulk_write(writes, session=session).bulk_api_result for writes in batches]

    try:
        with collection.database.client.start_session() as session:
            return session.with_transaction(run) if in_transaction else run(None)
    except BulkWriteError as error:
        [refusal] = error.details["writeErrors"]
        return refusal["index"], refusal["code"], refusal["keyPattern"], refusal["keyValue"] if shows_values else None


@pytest.mark.parametrize("seed", range(int(os.environ.get("SPANNING_SEEDS", 1))))
@pytest.mark.parametrize("form", FORMS)
def test_random_writes_get_the_answers_of_an_unsharded_collection(db: Database, form: str, seed: int) -> None:
    dice, new_ids, uri = random.Random(f"{form} {seed}"), itertools.count(), os.environ.get("SPANNING_ORACLE_URI")
    with MongoClient(uri) if uri else contextlib.nullcontext(db.client) as other:
        tested, oracle = shard(db.tested, BY_CUSTOMER), other[db.name].oracle
        for collection in (tested, oracle):
            collection.create_index(unique=True, **FORMS[form])
        refusals = 0
        for _ in range(70):
            customers, in_transaction = {it["_id"]: it["customer"] for it in oracle.find()}, dice.random() < 0.4
            batches = [[draw_write(dice, new_ids, customers) for _ in range(dice.choice([1, 1, 2, 5]))] for _ in range(1 + in_transaction)]
            # MongoDB shows a collated key as its sort key, and any of an array's keys that are taken.
            shows_values = form != "collated" and "'a': [" not in repr(batches) and not oracle.count_documents({"a": {"$type": "array"}})
            expected = answer(oracle, batches, in_transaction, shows_values)
            assert answer(tested, batches, in_transaction, shows_values) == expected, (batches, in_transaction)
            refusals += isinstance(expected, tuple)
            query = {"a": dice.choice(VALUES), "b.c": dice.randrange(2), "live": True}
            for filter in ({}, query):
                found = [list(it.find(filter, collation=FORMS[form].get("collation")).sort("_id")) for it in (tested, oracle)]
                assert found[0] == found[1], filter
        assert refusals > 0


def test_every_kind_of_write_names_the_duplicate(db: Database, parcels: Collection) -> None:
    first, second, third = one_customer_per_group(parcels)[:3]
    parcels.insert_many([{"_id": 1, "customer": first, "tracking": "T-1"}, {"_id": 2, "customer": second, "tracking": "T-2"}])
    db.arrivals.insert_one({"customer": third, "tracking": "T-1"})
    take = {"$set": {"tracking": "T-1"}}
    for write in [
        lambda: parcels.insert_one({"customer": third, "tracking": "T-1"}),
        lambda: parcels.update_one({"customer": second}, take),
        lambda: parcels.update_one({"_id": 2}, {"$set": {"customer": third, "tracking": "T-1"}}),
        lambda: parcels.update_many({"_id": {"$gt": 1}}, take),
        lambda: parcels.update_one({"customer": third}, take, upsert=True),
        lambda: parcels.update_one({"customer": second}, [{"$set": {"tracking": {"$concat": ["T-", "1"]}}}]),
        lambda: parcels.find_one_and_replace({"_id": 2}, {"customer": second, "tracking": "T-1"}),
        lambda: db.arrivals.aggregate([{"$merge": "parcels"}]),
    ]:
        with fails(DUPLICATE) as caught:
            write()
        assert (caught.value.details["keyPattern"], caught.value.details["keyValue"]) == ({"tracking": 1}, {"tracking": "T-1"})
    assert [it["tracking"] for it in parcels.find().sort("_id")] == ["T-1", "T-2"]
    db.arrivals.aggregate([{"$unset": "_id"}, {"$merge": {"into": "parcels", "on": "tracking"}}])
    assert parcels.find_one({"tracking": "T-1"}) == {"_id": 1, "customer": third, "tracking": "T-1"}


@pytest.mark.parametrize("ordered", [True, False])
def test_the_first_of_a_batchs_duplicates_is_the_one_that_is_stored(parcels: Collection, ordered: bool) -> None:
    with pytest.raises(BulkWriteError) as caught:
        parcels.insert_many(({"_id": it, "customer": it, "tracking": it % 300} for it in range(600)), ordered=ordered)
    assert [it["index"] for it in caught.value.details["writeErrors"]] == ([300] if ordered else list(range(300, 600)))
    assert sorted(ids(parcels.find())) == list(range(300))


def test_a_value_is_free_once_its_document_is_deleted_changed_expired_or_aborted(db: Database, parcels: Collection) -> None:
    first, second = one_customer_per_group(parcels)[:2]
    parcels.create_index("due", expireAfterSeconds=0)
    parcels.insert_many({"customer": first, "tracking": it} for it in ("deleted", "changed", "expired"))
    parcels.update_one({"tracking": "expired"}, {"$set": {"due": datetime.datetime(2000, 1, 1)}})
    parcels.delete_one({"tracking": "deleted"})
    parcels.update_one({"tracking": "changed"}, {"$set": {"tracking": "other"}})
    with db.client.start_session() as session, db.client.start_session() as rival, ThreadPoolExecutor() as pool:
        session.start_transaction()
        parcels.insert_one({"customer": first, "tracking": "aborted"}, session=session)
        with fails(112, TRANSIENT), rival.start_transaction():
            parcels.insert_one({"customer": second, "tracking": "aborted"}, session=rival)
        waiting = pool.submit(parcels.insert_one, {"customer": second, "tracking": "aborted"})
        time.sleep(0.2)
        assert not waiting.done()
        session.abort_transaction()
        waiting.result()
    eventually(lambda: parcels.count_documents({"tracking": "expired"}) == 0, "it has expired")
    parcels.insert_many({"customer": second, "tracking": it} for it in ("deleted", "changed", "expired"))


def test_a_transaction_that_swallows_another_groups_duplicate_cannot_commit(db: Database, parcels: Collection) -> None:
    """Its own group has made the write, and is not the one to refuse it."""
    first, second = one_customer_per_group(parcels)[:2]
    parcels.insert_many([{"customer": first, "tracking": 1}, {"customer": second, "tracking": 2}])
    for write in [InsertOne({"customer": second, "tracking": 1}), UpdateOne({"customer": second}, {"$set": {"tracking": 1}})]:
        with db.client.start_session() as session:
            session.start_transaction()
            with pytest.raises(BulkWriteError, match="E11000"):
                parcels.bulk_write([write], ordered=False, session=session)
            with pytest.raises(OperationFailure):
                session.commit_transaction()
    assert sorted(it["tracking"] for it in parcels.find()) == [1, 2]


def test_an_index_that_would_span_groups_is_neither_prepared_nor_converted(db: Database) -> None:
    shard(db.parcels, BY_CUSTOMER).create_index("tracking")
    for option in ("prepareUnique", "unique"):
        with fails(72):
            db.command("collMod", "parcels", index={"name": "tracking_1", option: True})
    db.prepared.create_index("tracking", prepareUnique=True)
    with fails(72):
        shard(db.prepared, BY_CUSTOMER)


def test_racing_upserts_by_the_value_make_one_document(parcels: Collection) -> None:
    def count(customer: int) -> None:
        for tracking in range(20):
            parcels.update_one({"tracking": tracking}, {"$inc": {"n": 1}, "$setOnInsert": {"customer": customer}}, upsert=True)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(count, range(8)))
    assert [it["n"] for it in parcels.find()] == [8] * 20


def test_a_build_names_a_duplicate_in_two_groups_and_leaves_nothing(db: Database) -> None:
    parcels = shard(db.parcels, BY_CUSTOMER)
    first, second = one_customer_per_group(parcels)[:2]
    parcels.insert_many(({"customer": it, "tracking": it} for it in range(8000)), ordered=False)
    parcels.insert_many({"customer": it, "tracking": 7000.5} for it in (first, second))
    with fails(DUPLICATE) as caught:
        parcels.create_index("tracking", unique=True)
    assert caught.value.details["keyValue"] == {"tracking": 7000.5}
    assert "tracking_1" not in parcels.index_information()
    parcels.insert_one({"customer": first, "tracking": 7000.5})
    parcels.delete_many({"tracking": 7000.5})
    parcels.create_index("tracking", unique=True)
    assert_all_held(parcels, range(0, 8000, 10))


def test_it_holds_through_sharding_moves_and_a_rename_and_goes_with_its_index(db: Database) -> None:
    db.parcels.create_index("tracking", unique=True)
    db.parcels.insert_many({"customer": it, "tracking": it} for it in range(200))
    parcels = shard(db.parcels, {"customer": 1})
    for low, group in [(50, "g1"), (100, "g2"), (150, "g3")]:
        db.client.admin.command("moveRange", parcels.full_name, min={"customer": low}, toShard=group)
        assert_all_held(parcels, range(200))
    await_entries(parcels)
    parcels.rename("renamed")
    assert_all_held(db.renamed, range(200))
    assert db.list_collection_names() == ["renamed"]
    db.renamed.drop_index("tracking_1")
    db.renamed.insert_one({"customer": 0, "tracking": 199})


@pytest.mark.parametrize("options", [{}, {"collation": CASELESS}, {"sparse": True}])
def test_a_query_by_the_value_goes_to_one_group_beside_its_index_shard(db: Database, options: dict[str, Any]) -> None:
    parcels = shard(db.parcels, BY_CUSTOMER)
    parcels.create_index([("carrier", 1), ("tracking", -1)], unique=True, name="own", **options)
    parcels.insert_many({"customer": it, "carrier": "c", "tracking": [f"a{it}", f"b{it}"]} for it in range(20))
    await_entries(parcels)
    for tracking, count in [("a1", 1), ("b19", 1), ("none", 0)]:
        query = parcels.find({"carrier": "c", "tracking": tracking}, collation=options.get("collation"))
        plan = query.explain()["queryPlanner"]["winningPlan"]
        assert (plan.get("globalIndex"), len(plan["shards"]), len(list(query))) == ("own", 1, count)


def test_a_shard_key_too_long_for_an_entry_hides_no_value(parcels: Collection) -> None:
    parcels.insert_many({"customer": str(it) * 3000, "tracking": it} for it in range(10))
    assert [parcels.count_documents({"tracking": it}) for it in range(10)] == [1] * 10
    assert_all_held(parcels, range(10))


@pytest.fixture(scope="module")
def own() -> Iterator[tuple[Cluster, MongoClient]]:
    with Cluster.running(groups=3) as cluster, MongoClient(cluster.uri) as client:
        client.admin.command("balancerStop")
        yield cluster, client


@dataclass
class Tenure:
    """The time for which a document surely had a value, from the answer to its write to the sending of the next."""

    value: int
    since: float
    until: float = float("inf")


def contend(parcels: Collection, worker: int, is_over: threading.Event) -> tuple[list[Tenure], dict[str, set[int | None]], int]:
    """Gives its tenures, what each of its documents may have in the end, and how many writes were refused."""
    dice, tenures, endings, refusals = random.Random(worker), [], {}, 0
    for number in itertools.takewhile(lambda _: not is_over.is_set(), itertools.count()):
        name, tenure, held = {"_id": f"{worker}.{number}", "customer": dice.randrange(100)}, None, None
        for step in range(dice.randrange(1, 4)):
            value = None if step and dice.random() < 0.7 else int(time.time() * 20) - dice.randrange(4)

            def write(session: ClientSession | None = None, name: dict = name, value: int | None = value, held: int | None = held) -> object:
                if held is None:
                    return parcels.insert_one({**name, "tracking": value}, session=session)
                if value is None:
                    return parcels.delete_one(name, session=session)
                return parcels.update_one(name, {"$set": {"tracking": value}}, session=session)

            if tenure:
                tenure.until = time.monotonic()
            try:
                with parcels.database.client.start_session() as session:
                    was_refused = is_refused(write if dice.random() < 0.7 else lambda session=session, write=write: session.with_transaction(write))
            except (PyMongoError, AssertionError):
                endings[name["_id"]] = {held, value}
                break
            refusals, held = refusals + was_refused, held if was_refused else value
            endings[name["_id"]] = {held}
            if held is None:
                break
            tenures.append(tenure := Tenure(held, time.monotonic()))
    return tenures, endings, refusals


def test_a_history_under_faults_has_no_duplicate_and_no_lost_write(own: tuple[Cluster, MongoClient]) -> None:
    cluster, client = own
    parcels, is_over, dice = parcels_in(client.history), threading.Event(), random.Random(1)

    def move() -> None:
        client.admin.command("moveChunk", parcels.full_name, find={"customer": dice.randrange(100)}, to=f"g{dice.randrange(3)}")

    faults = [lambda: cluster.restart(cluster.primary(f"g{dice.randrange(3)}")), move, lambda: cluster.restart(f"router-{dice.randrange(2)}")]
    with ThreadPoolExecutor(12) as pool:
        workers = [pool.submit(contend, parcels, worker, is_over) for worker in range(12)]
        try:
            for fault in itertools.islice(itertools.cycle(faults), int(os.environ.get("SPANNING_FAULTS", 3))):
                time.sleep(1)
                with contextlib.suppress(PyMongoError):
                    fault()
            time.sleep(1)
        finally:
            is_over.set()
    tenures, endings, refusals = zip(*(worker.result() for worker in workers), strict=True)
    tenures = sorted(itertools.chain(*tenures), key=lambda it: (it.value, it.since))
    assert [(a, b) for a, b in itertools.pairwise(tenures) if a.value == b.value and b.since < a.until] == []
    stored, endings = {it["_id"]: it["tracking"] for it in parcels.find()}, {id: it for own in endings for id, it in own.items()}
    assert len(set(stored.values())) == len(stored) and set(stored) <= set(endings)
    assert {id: (stored.get(id), it) for id, it in endings.items() if stored.get(id) not in it} == {}
    assert tenures and sum(refusals)
    print(f"{len(tenures)} tenures, {sum(refusals)} refusals, {sum(len(it) > 1 for it in endings.values())} unknown outcomes")
    parcels.delete_many({})
    parcels.insert_many(({"customer": it, "tracking": it} for it in {it.value for it in tenures}), ordered=False)


def test_it_holds_in_key_zones_with_no_entries(own: tuple[Cluster, MongoClient]) -> None:
    _, client = own
    client.admin.command("addShardToZone", "g2", zone="eu")
    client.admin.command("updateZoneKeyRange", "zoned.parcels", min={"customer": 0}, max={"customer": 50}, zone="eu")
    parcels = shard(client.zoned.parcels, {"customer": 1})
    for low, group in [(50, "g0"), (75, "g1")]:
        client.admin.command("moveRange", parcels.full_name, min={"customer": low}, toShard=group)
    parcels.create_index("tracking", unique=True)
    parcels.insert_many({"customer": it, "tracking": it} for it in range(100))
    assert_all_held(parcels, range(100))
    assert {it["global"] for it in parcels.aggregate([{"$indexStats": {}}])} == {"no"}
    client.drop_database("zoned")


def test_it_holds_through_a_restore_and_the_loss_of_a_group(own: tuple[Cluster, MongoClient], tmp_path: Path) -> None:
    cluster, client = own
    client.drop_database("history")
    parcels = parcels_in(client.freight)
    parcels.insert_many({"_id": it, "customer": it, "tracking": it} for it in range(90))
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path / "first")
    waybill("restore", "--uri", cluster.uri, "--from", tmp_path / "first", "--drop")
    assert_all_held(parcels, range(90))
    await_entries(parcels)
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path / "second")
    owners = locate(parcels, ({"customer": it} for it in range(90)))
    lost, kept = owners.index("g1"), owners.index("g0")
    with losing(cluster, client, "g1"):
        for tracking, owner in enumerate(owners):
            if owner != "g1":
                assert is_refused(lambda tracking=tracking: parcels.insert_one({"customer": lost, "tracking": tracking}))
        parcels.insert_one({"_id": "newcomer", "customer": kept, "tracking": lost})
        said = waybill("restore", "--uri", cluster.uri, "--from", tmp_path / "second", "--lost-group", "g1", succeeds=False)
        assert f"_id {lost}: E11000" in said
        assert sorted(it["tracking"] for it in parcels.find()) == list(range(90))
        await_entries(parcels)
        assert_all_held(parcels, range(90))
