"""Features in pairs: every two of a kind of collection, an index, a write, a transaction and an event meet in some case.
Each write meets each kind both in a transaction and outside one.

Each case checks that every command ends, that a write has just the effect that a model gives it, that one which is refused has none,
that unique keys hold, and that a move changes no answer. PAIRS_SEEDS, as FIRST-LAST, chooses other cases.
"""

import datetime
import itertools
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, shard
from pymongo import DeleteOne, InsertOne, UpdateOne
from pymongo.errors import BulkWriteError, OperationFailure
from tools import waybill

COUNT, RACERS = 1100, 8
GROUPS = ["g0", "g1", "g2"]
LATER = datetime.datetime(2200, 1, 1)
CASELESS, SIMPLE = {"locale": "en", "strength": 2}, {"locale": "simple"}
DUPLICATE = 11000
# The options of each, and its shard key.
KINDS = {
    "plain": ({}, None),
    "hashed": ({}, {"k": "hashed"}),
    "collated": ({"collation": CASELESS}, None),
    "collated_ranges": ({"collation": CASELESS}, {"k": 1}),
    "zoned": ({}, {"k": 1}),
    "capped": ({"capped": True, "size": 1 << 24}, None),
    "clustered": ({"clusteredIndex": {"key": {"_id": 1}, "unique": True}}, {"k": 1}),
    "series": ({"timeseries": {"timeField": "at", "metaField": "k"}}, None),
}
INDEXES = {
    "unique": {"key": {"k": 1, "u": 1}, "unique": True, "collation": SIMPLE},
    "spanning": {"key": {"u": 1, "serial": 1}, "unique": True},
    "prepared": {"key": {"k": 1, "u": 1}, "collation": SIMPLE},
    "ttl": {"key": {"due": 1}, "expireAfterSeconds": 0},
    "global": {"key": {"n": 1}, "global": True, "collation": SIMPLE},
    "text": {"key": {"note": "text"}, "collation": SIMPLE},
    "sphere": {"key": {"place": "2dsphere"}},
}
WRITES, EVENTS = {}, {}


def among(table):
    return lambda function: table.setdefault(function.__name__, function)


def marked(n):
    """A value for each field that some index has."""
    return {"n": n, "note": f"word{n}", "place": [n, n]}


def key(number):
    return f"k{number:04}"


def document(number, **fields):
    return {"_id": f"d{number}", "k": key(number), "serial": number, "u": 0, "at": LATER, "due": LATER, **marked(0), **fields}


def named(number):
    return {"_id": f"d{number}", "k": key(number)}


def code_of(error):
    return error.details["writeErrors"][0]["code"] if isinstance(error, BulkWriteError) else error.code


class Case:
    """Writes go through one router. Events go through the other, so that the first one's route is stale."""

    def __init__(self, things, others, kind, index, is_transaction):
        self.things, self.others, self.admin = things, others, others.database.client.admin
        self.kind, self.index, self.is_transaction = kind, index, is_transaction
        self.model = {it["_id"]: it for it in map(document, range(COUNT))}

    def prepare(self):
        (options, shard_key), name = KINDS[self.kind], self.things.full_name
        self.things.database.command("create", self.things.name, **options)
        if self.kind == "zoned":
            self.admin.command("updateZoneKeyRange", name, min={"k": key(0)}, max={"k": key(500)}, zone="eu")
        if shard_key == {"k": 1}:
            self.admin.command("shardCollection", name, key=shard_key, collation=SIMPLE)
            self.admin.command("split", name, middle={"k": key(700)})
            self.admin.command("moveChunk", name, find={"k": key(700)}, to="g2")
        elif shard_key:
            shard(self.others, shard_key)
        self.things.insert_many(self.model.values())
        self.things.database.command("createIndexes", self.things.name, indexes=[{"name": "own", **INDEXES[self.index]}])
        if self.index == "prepared":
            self.others.database.command("collMod", self.things.name, index={"name": "own", "prepareUnique": True})

    def run(self, write):
        if not self.is_transaction:
            return write(None)
        with self.things.database.client.start_session() as session:
            return session.with_transaction(write)

    def refuses_duplicate(self, write):
        if self.index in ("unique", "spanning", "prepared"):
            with pytest.raises(OperationFailure) as caught:
                self.run(write)
            assert code_of(caught.value) == DUPLICATE, caught.value

    def expect(self, numbers, **fields):
        for number in numbers:
            self.model[f"d{number}"] = self.model.get(f"d{number}", document(number)) | fields

    def check(self):
        for number in range(0, COUNT, 200) if self.index == "spanning" else []:
            self.refuses_duplicate(lambda it, number=number: self.things.insert_one({**self.model["d1"], "_id": "y", "k": key(number)}, session=it))
        for things in (self.things, self.others):
            found = list(things.find())
            assert len(found) == len(self.model) == things.count_documents({})
            assert [it for it in found if it != self.model.get(it["_id"])] == []
            for n in (0, 1):
                filters = [{"n": n}, {"place": {"$geoWithin": {"$centerSphere": [[n, n], 0.001]}}}, {"n": n, "k": {"$gte": "k"}, "due": LATER}]
                for filter in filters + [{"$text": {"$search": f"word{n}"}}] * (self.index == "text"):
                    assert sorted(it["_id"] for it in things.find(filter, {"_id": 1})) == sorted(id for id, it in self.model.items() if it["n"] == n), filter


@among(WRITES)
def racing_upserts(case):
    numbers, barrier = [*range(-8, 0), *range(COUNT, COUNT + 8)], threading.Barrier(RACERS, timeout=100)
    # Outside a transaction, the shard key is enough to make one of them insert.
    goes_by_key = KINDS[case.kind][1] and not case.is_transaction

    def upsert(number, session):
        filter = {"k": key(number)} if goes_by_key else named(number)
        rest = {name: value for name, value in document(number, **marked(1)).items() if name not in filter}
        if goes_by_key:
            rest["_id"] = rest["u"] = f"d{number}.{threading.get_ident()}"
        return case.things.update_one(filter, {"$inc": {"hits": 1}, "$setOnInsert": rest}, upsert=True, session=session).upserted_id

    def race(_):
        for number in numbers:
            barrier.wait()
            if made := case.run(lambda session, number=number: upsert(number, session)):
                case.model[made] = document(number, _id=made, u=made if goes_by_key else 0, hits=RACERS, **marked(1))

    with ThreadPoolExecutor(RACERS) as pool:
        list(pool.map(race, range(RACERS)))
    case.refuses_duplicate(lambda it: case.things.update_one({"_id": "x", "k": key(1)}, {"$set": {"u": 0, "serial": 1, "at": LATER}}, upsert=True, session=it))


@among(WRITES)
def update_many(case):
    assert case.run(lambda it: case.things.update_many({"k": {"$gte": key(9)}}, {"$set": marked(1), "$inc": {"u": 1}}, session=it)).modified_count == COUNT - 9
    case.expect(range(9, COUNT), u=1, **marked(1))


@among(WRITES)
def delete_many(case):
    assert case.run(lambda it: case.things.delete_many({"k": {"$gte": key(9)}}, session=it)).deleted_count == COUNT - 9
    case.model = {f"d{number}": document(number) for number in range(9)}


@among(WRITES)
def find_and_modify(case):
    for number in range(COUNT - 1, COUNT - 9, -1):
        assert case.run(lambda it: case.things.find_one_and_update({"n": 0}, {"$set": marked(1)}, sort={"k": -1}, session=it)) == document(number)
        case.expect([number], **marked(1))
    case.model["x"] = document(1, _id="x", u=1)
    case.things.insert_one(case.model["x"])
    case.refuses_duplicate(lambda it: case.things.find_one_and_update({"_id": "x", "k": key(1)}, {"$inc": {"u": -1}}, session=it))
    case.refuses_duplicate(lambda it: case.things.update_one({"_id": "x", "k": key(1)}, {"$inc": {"u": -1}}, session=it))


@among(WRITES)
def batch(case):
    new, changed = range(COUNT, 2 * COUNT), range(1, COUNT, 20)
    writes = [InsertOne(document(number)) for number in new] + [UpdateOne(named(number), {"$set": marked(1)}) for number in changed]
    case.run(lambda it: case.things.bulk_write([*writes, DeleteOne(named(0))], session=it))
    case.expect(new)
    case.expect(changed, **marked(1))
    del case.model["d0"]
    case.refuses_duplicate(lambda it: case.things.insert_many([document(number, _id=f"x{number}") for number in range(1, COUNT)], ordered=False, session=it))


@among(WRITES)
def merge(case):
    def merged(documents):
        source.drop()
        source.insert_many(documents)
        source.aggregate([{"$merge": case.things.name}])

    source, numbers = case.things.database.source, range(500, 500 + COUNT)
    merged(document(number, **marked(1)) for number in numbers)
    case.expect(numbers, **marked(1))
    case.refuses_duplicate(lambda _: merged([document(1, _id="x")]))


@among(WRITES)
def new_shard_key(case):
    for number in range(8):
        fields = {"k": key(9000 + number), **marked(1)}
        assert case.run(lambda it, number=number, fields=fields: case.things.update_one(named(number), {"$set": fields}, session=it)).modified_count == 1
        case.expect([number], **fields)
    case.refuses_duplicate(lambda it: case.things.update_one(named(9), {"$set": {"k": key(900), "serial": 900}}, session=it))


@among(EVENTS)
def move(case):
    shard_key, name = KINDS[case.kind][1], case.things.full_name
    [owner] = case.others.database.command("locate", case.things.name, keys=[named(9)])["groups"]
    other = "g1" if owner == "g0" else "g0"
    case.admin.command({"moveChunk": name, "find": {"k": key(9)}, "to": other} if shard_key else {"moveCollection": name, "toShard": other})


@among(EVENTS)
def coll_mod(case):
    case.others.database.command("collMod", case.things.name, changeStreamPreAndPostImages={"enabled": True})
    if case.kind != "series":
        case.others.database.command("collMod", case.things.name, validator={"n": {"$ne": 2}})


@among(EVENTS)
def rename(case):
    case.others.rename("away")
    case.others.database.away.rename(case.things.name)


@among(EVENTS)
def election(case):
    for group in GROUPS:
        case.admin.command("stepDownPrimary", group)


def refine(case):
    key = KINDS[case.kind][1] | {"serial": 1}
    case.others.create_index(list(key.items()), collation=SIMPLE)
    case.admin.command("refineCollectionShardKey", case.things.full_name, key=key)


def is_offered(kind, index, write, is_transaction, _event):
    return not (is_transaction and (write == "merge" or kind == "capped") or kind == "zoned" and index == "global")


def cases(seed):
    def pairs(case):
        kind, _, write, is_transaction, _ = case
        return {*itertools.combinations(enumerate(case), 2), (kind, write, is_transaction)}

    offered = {case: pairs(case) for case in itertools.product(KINDS, INDEXES, WRITES, [False, True], EVENTS) if is_offered(*case)}
    order, unmet = random.Random(seed).sample(list(offered), len(offered)), set().union(*offered.values())
    while unmet:
        best = max(order, key=lambda case: len(offered[case] & unmet))
        unmet -= offered[best]
        yield best


def chosen_cases():
    first, last = map(int, os.environ.get("PAIRS_SEEDS", "1-1").split("-"))
    return list(dict.fromkeys(case for seed in range(first, last + 1) for case in cases(seed)))


def refined_cases():
    """Each write meets each sharded kind. The indexes that are left out begin with the shorter key, and rule a refinement out."""
    indexes = itertools.cycle(index for index in INDEXES if index not in ("unique", "prepared"))
    kinds = [kind for kind, (_, shard_key) in KINDS.items() if shard_key]
    for (row, write), (column, kind) in itertools.product(enumerate(WRITES), enumerate(kinds)):
        index, is_transaction = next(indexes), (row + column) % 2 == 1 and write != "merge"
        yield kind, index if is_offered(kind, index, write, is_transaction, None) else "spanning", write, is_transaction


@pytest.fixture(scope="module")
def cluster():
    with Cluster.running(groups=len(GROUPS)) as running, running.router(0) as client:
        client.admin.command("balancerStop")
        for group in GROUPS[:2]:
            client.admin.command("addShardToZone", group, zone="eu")
        yield running


@pytest.fixture(scope="module")
def client(cluster):
    with cluster.router(0, socketTimeoutMS=90_000) as connected:
        yield connected


@pytest.mark.parametrize("kind, index, write, is_transaction, event", chosen_cases())
def test_features_keep_their_promises_together(cluster, db, kind, index, write, is_transaction, event):
    with cluster.router(1, socketTimeoutMS=90_000) as other, ThreadPoolExecutor() as pool:
        case = Case(db.things, other[db.name].things, kind, index, is_transaction)
        case.prepare()
        happening = pool.submit(EVENTS[event], case)
        if event == "rename":
            # A write between the two would make another collection.
            happening.result()
        WRITES[write](case)
        happening.result()
        case.check()
        move(case)
        case.check()
        assert db.command("validate", "things")["valid"]


@pytest.mark.parametrize("kind, index", list(zip(KINDS, itertools.cycle(INDEXES))))
def test_every_kind_comes_back_from_a_backup_that_builds_on_another(cluster, db, kind, index, tmp_path):
    with cluster.router(1, socketTimeoutMS=90_000) as other:
        case = Case(db.things, other[db.name].things, kind, index, is_transaction=False)
        case.prepare()
        back_up = ["backup", "--uri", cluster.uri, "--slice-bytes", 16 << 10, "--out"]
        waybill(*back_up, tmp_path / "first")
        batch(case)
        waybill(*back_up, tmp_path / "second", "--since", tmp_path / "first")
        waybill("restore", "--uri", cluster.uri, "--from", tmp_path / "second", "--collection", f"{db.name}.*", "--drop")
        case.check()
        assert db.command("validate", "things")["valid"]


@pytest.mark.parametrize("kind, index, write, is_transaction", list(refined_cases()))
def test_every_write_keeps_its_promises_while_its_shard_key_is_refined(cluster, db, kind, index, write, is_transaction):
    with cluster.router(1, socketTimeoutMS=90_000) as other, ThreadPoolExecutor() as pool:
        case = Case(db.things, other[db.name].things, kind, index, is_transaction)
        case.prepare()
        refining = pool.submit(refine, case)
        WRITES[write](case)
        refining.result()
        case.check()
        move(case)
        case.check()
        assert db.command("validate", "things")["valid"]
