"""Random indexes, values and queries: a global index must give what a plain scan of the same collection gives."""

import os
import random
import re

import pytest
from bson import Decimal128, Int64, MaxKey, MinKey
from harness import Cluster, eventually, shard
from pymongo import MongoClient
from pymongo.errors import OperationFailure

pytestmark = pytest.mark.waybill_only

ROUNDS = int(os.environ.get("GLOBAL_INDEX_ROUNDS", 8))
NUMBERS = [0, -0.0, 1, 1.0, Int64(1), Decimal128("1.00"), 1.5, 2, 2**53 + 1, float(2**53), float("nan")]
SCALARS = [*NUMBERS, "", "a", "a\0", "a\0b", "ab", b"a", True, None, MinKey(), MaxKey(), {}, {"x": 1}, {"0": 1}]
IRREGULAR = [[], [1], [1, 2], [None, "a"], [[1]], [{"x": 1}, {"x": 2}], "a" * 3000]
SHARD_KEYS = [{"_id": "hashed"}, {"s": "hashed"}, {"s.x": "hashed", "b": 1}]
OPTIONS = [{}, {}, {"sparse": True}, {"partialFilterExpression": {"c": {"$gt": 0}}}]


@pytest.fixture(scope="module")
def client():
    with Cluster.running(groups=9) as cluster, MongoClient(cluster.uri) as connected:
        yield connected


class Draws(random.Random):
    def __init__(self, seed):
        super().__init__(seed)
        self.lead = self.choice(["a", "a", "a.x", "a.0"])
        self.shard_key = self.choice(SHARD_KEYS)
        first, second = self.choice([(1, 1), (1, -1), (-1, 1), (-1, -1), ("hashed", 1), (1, "hashed")])
        self.index = [(self.lead, first), ("b", second), ("c", 1)][: self.randint(1, 3)]
        # A few values lead, so that each has enough entries for a page to be cut off.
        self.leading = self.sample(SCALARS, 4)
        self.irregular_share = self.choice([0, 0, 0.01])

    def value(self, usual=SCALARS):
        return self.choice(IRREGULAR if self.random() < self.irregular_share else usual)

    def document(self):
        lead = self.value(self.choice([self.leading, SCALARS]))
        nested = {"a": lead, "a.x": {"x": lead}, "a.0": {"0": lead}}[self.lead]
        fields = {"a": self.value([nested]), "b": self.value(), "c": self.randrange(3), "s": {"x": self.randrange(99)}}
        return {name: value for name, value in fields.items() if self.random() < 0.93}

    def query(self):
        one, other = (self.choice(self.choice([self.leading, self.leading, SCALARS, IRREGULAR])) for _ in range(2))
        conditions = [{"$eq": one}] * 6 + [{"$in": [one, other]}, {"$all": [one, other]}, {"$gte": one, "$lte": one}]
        conditions += [{"$elemMatch": {"$eq": one}}, {"$in": [one, re.compile("^a")]}]
        leads = [{self.lead: condition} for condition in conditions]
        leads += [{"$or": [{self.lead: {"$eq": one}}, {self.lead: {"$eq": other}, "c": 1}]}]
        leads += [{"$expr": {"$eq": [f"${self.lead}", {"$literal": one}]}}]
        bound = {self.choice(["$gt", "$gte", "$lt", "$lte", "$ne", "$eq"]): self.choice(SCALARS)}
        rest = [{}, {}, {"b": bound}, {"b": {"$in": self.sample(SCALARS, 5)}}, {"b": {"$exists": False}}]
        return self.choice(leads) | self.choice(rest) | self.choice([{}, {"c": {"$gt": 0}}, {"c": 2}])

    def sort(self):
        """Ends with `_id`, so that there is one right answer."""
        sign, fields = self.choice([1, -1]), self.index[self.randint(0, 1) :]
        return [(name, sign * (1 if order == "hashed" else order)) for name, order in fields] + [("_id", sign)]


def write(collection, draws, count):
    for _ in range(count):
        try:
            collection.replace_one({"_id": draws.randrange(150)}, draws.document(), upsert=True)
        except OperationFailure as error:
            # A shard key, and a hashed field, cannot be an array.
            assert "array" in str(error).lower()


@pytest.mark.parametrize("seed", range(ROUNDS))
def test_a_global_index_of_any_shape_agrees_with_a_scan(client, db, seed):
    draws = Draws(seed)
    collection = shard(db.things, draws.shard_key)
    collection.create_index(draws.index, name="tested", **draws.choice(OPTIONS))
    write(collection, draws, 100)
    db.command("collMod", collection.name, index={"name": "tested", "global": True})
    statistics = [{"$indexStats": {}}, {"$match": {"name": "tested", "global": "ready"}}]
    eventually(lambda: list(collection.aggregate(statistics)), "the index is ready")
    was_used = False
    for _ in range(150):
        write(collection, draws, 1)
        query, options = draws.query(), {"projection": ["_id"]}
        if draws.random() < 0.6:
            options |= {"sort": draws.sort(), "limit": draws.randint(1, 5), "skip": draws.choice([0, 0, 2])}
        found, scanned = (
            [document["_id"] for document in collection.find(query, hint=hint, **options)]
            for hint in (None, [("$natural", 1)])
        )
        assert (found == scanned) if "sort" in options else (sorted(found) == sorted(scanned)), (query, options)
        if not was_used:
            was_used = "globalIndex" in collection.find(query, **options).explain()["queryPlanner"]["winningPlan"]
    # A lookup allows for arrays, and a number in a path then gives no bounds.
    assert was_used or draws.irregular_share or draws.lead == "a.0"
