"""Random commands of every kind that changes what a cluster holds. Many are refused; that is no concern here.

Each works within a few databases and a few names, so that they keep meeting what the others have left.
"""

import datetime
import random

import bson
from bson import Decimal128, Int64, MaxKey, MinKey, Regex
from harness import as_a_tool
from pymongo import ReturnDocument
from pymongo.errors import OperationFailure
from tools import RAW, awkward_documents, contents

DATABASES = ["left", "rîght"]
NAMES = ["a", "b", "c", "d.e", "system.odd", "ü ber/x", "n" * 200]
PATHS = ["k", "j", "k.x", "t", "t.0", "at", "_id", "_id.x", "v"]
ODD_NAMES = ["", "$d", "a.b", "0", "ü", "$ref", "_id"]
SCALARS = [0, 1, 2, 1.0, Int64(2), -0.0, Decimal128("1.0"), float("nan"), 1e300, "a", "b", None, True, MinKey(), MaxKey()]
LATER = datetime.datetime(2200, 1, 1)
AWKWARD = [bson.decode(document.raw, RAW)["v"] for document in awkward_documents() if b"\x09v\0" not in document.raw[:20]]
KINDS = {}


def kind(weight):
    def register(method):
        KINDS[method] = weight
        return method

    return register


def nested(levels):
    return {"a": nested(levels - 1)} if levels else 1


class Commotion:
    def __init__(self, client, seed):
        self.client, self.dice, self.steps = client, random.Random(seed), 0
        self.groups = [group["_id"] for group in client.admin.command("listShards")["shards"]]

    def step(self):
        [method] = self.dice.choices(list(KINDS), list(KINDS.values()))
        self.steps += 1
        try:
            collection = self.collection()
            # Only a tool can make it now, but clusters may hold one.
            if collection.name.startswith("system.") and not collection.database.list_collection_names(filter={"name": collection.name}):
                as_a_tool(collection.database, {"create": collection.name})
            method(self, collection)
        except OperationFailure as error:
            assert error.code != 1, f"{method.__name__} met an internal error: {error}"

    def one_of(self, *choices):
        return self.dice.choice(choices)

    def some_of(self, chance, **options):
        return {name: value for name, value in options.items() if self.dice.random() < chance}

    def collection(self):
        return self.client[self.one_of(DATABASES[0], *DATABASES)][self.one_of(*NAMES[:3], *NAMES)].with_options(RAW)

    def scalar(self):
        return self.one_of(*SCALARS) if self.dice.random() < 0.3 else self.dice.randrange(1000)

    def value(self):
        if self.dice.random() < 0.85:
            return self.scalar()
        lists = [[], [self.scalar(), self.scalar()], [{"x": self.scalar()}], [[1]]]
        objects = [{"x": self.scalar()}, {self.one_of(*ODD_NAMES): 1}, nested(self.dice.randrange(175, 182))]
        return self.one_of(*lists, *objects, self.one_of(*AWKWARD), Regex("a"))

    def id(self):
        return self.value() if self.dice.random() < 0.2 else self.dice.randrange(200)

    def document(self):
        fields = self.some_of(0.7, k=self.value(), j=self.value(), t=self.value(), at=LATER)
        odd = {self.one_of(*ODD_NAMES[:-1]): self.value()} if self.dice.random() < 0.1 else {}
        return {"_id": self.id(), **fields, **odd}

    def filter(self):
        return self.one_of({}, {"_id": self.id()}, {"k": self.scalar()}, {"_id": self.id(), "k": self.scalar()})

    def key(self, directions):
        return {path: self.one_of(*directions) for path in self.dice.sample(PATHS[:2] * 3 + PATHS, self.one_of(1, 1, 2))}

    def update(self):
        path = self.one_of(*PATHS, ".".join("p" * self.dice.randrange(177, 183)))
        return self.one_of(
            {"$set": {path: self.value()}},
            {"$unset": {path: 1}},
            {"$inc": {path: 1}},
            {"$max": {path: self.value()}},
            {"$currentDate": {path: {"$type": "timestamp"}}},
            {"$rename": {self.one_of(*PATHS): path}},
            {self.one_of("$push", "$addToSet"): {path: {"$each": self.one_of([], [self.value()])}}},
            [{"$set": {self.one_of(*PATHS): self.one_of("$$ROOT", ["$k"], "$j")}}],
            [{"$replaceWith": {"$setField": {"field": {"$literal": self.one_of(*ODD_NAMES)}, "input": "$$ROOT", "value": 1}}}],
        )

    def rules(self):
        validator = self.one_of({}, {"j": {"$gt": 500}}, {"$jsonSchema": {"required": ["k"]}}, {"t": {"$ne": self.value()}})
        level, action = self.one_of("off", "moderate", "strict"), self.one_of("warn", "error")
        return self.some_of(0.5, validator=validator, validationLevel=level, validationAction=action)

    def shard_key_value(self, collection):
        entry = self.client.config.collections.find_one({"_id": collection.full_name})
        return {path: self.value() for path in (entry["key"] if entry else ["k"])}

    @kind(30)
    def insert(self, collection):
        documents = [self.document() for _ in range(self.one_of(1, 5, 30))]
        unchecked = self.one_of(False, True)
        collection.database.command("insert", collection.name, documents=documents, ordered=False, bypassDocumentValidation=unchecked)

    @kind(0.3)
    def insert_large(self, collection):
        large = self.one_of({"v": "x" * ((16 << 20) - 200)}, {"k": list(range(70_000)), "j": 1}, {"_id": "i" * 60_000})
        collection.insert_one({"_id": self.dice.randrange(200), **large})

    @kind(20)
    def change(self, collection):
        write = self.one_of(collection.update_one, collection.update_many)
        write(self.filter(), self.update(), upsert=self.one_of(False, True))

    @kind(4)
    def replace(self, collection):
        replacement = {name: value for name, value in self.document().items() if name in PATHS[:6]}
        collection.find_one_and_replace(self.filter(), replacement, upsert=True, return_document=ReturnDocument.AFTER)

    @kind(3)
    def delete(self, collection):
        collection.delete_many(self.one_of({"_id": self.id()}, {"j": {"$lt": 100}}))

    @kind(4)
    def transaction(self, collection):
        """It stays open while something else is done to its collection."""
        with self.client.start_session() as session, session.start_transaction():
            collection.insert_one({**self.document(), "_id": self.dice.random()}, session=session)
            self.collection().insert_one({"_id": self.dice.random(), "k": self.value()}, session=session)
            self.one_of(self.shard, self.create_index, self.modify, self.rename, self.split)(collection)

    @kind(2)
    def create(self, collection):
        collection.database.command("create", collection.name, **self.rules())

    @kind(2)
    def modify(self, collection):
        collection.database.command("collMod", collection.name, **self.rules())

    @kind(8)
    def create_index(self, collection):
        options = self.some_of(
            0.2,
            unique=True,
            sparse=True,
            hidden=True,
            expireAfterSeconds=self.one_of(0, 1.5, 2**31 - 1),
            partialFilterExpression={"j": {"$gt": self.scalar()}},
        )
        key = {"at": 1} if "expireAfterSeconds" in options else self.key([1, 1, 1.0, -1, "hashed"])
        name = self.one_of("k_1", "j_1", "k_hashed", "_id_hashed", *(f"index {number}" for number in range(9)))
        collection.database.command("createIndexes", collection.name, indexes=[{"key": key, "name": name, **options}])

    @kind(4)
    def change_index(self, collection):
        name = self.one_of("*", *(index["name"] for index in collection.list_indexes()))
        if self.dice.random() < 0.6:
            as_a_tool(collection.database, {"dropIndexes": collection.name, "index": name})
        else:
            change = self.one_of({"hidden": True}, {"hidden": False}, {"expireAfterSeconds": 2**31 - 1})
            collection.database.command("collMod", collection.name, index={"name": name, **change})

    @kind(6)
    def shard(self, collection):
        key = self.key([1, 1, "hashed"])
        self.client.admin.command("shardCollection", collection.full_name, key=key, **self.some_of(0.1, unique=True))

    @kind(4)
    def split(self, collection):
        self.client.admin.command("split", collection.full_name, middle=self.shard_key_value(collection))

    @kind(4)
    def move(self, collection):
        key, group = self.shard_key_value(collection), self.one_of(*self.groups)
        if self.client.config.collections.find_one({"_id": collection.full_name}):
            self.client.admin.command("moveChunk", collection.full_name, find=key, to=group)
        else:
            self.client.admin.command("moveCollection", collection.full_name, toShard=group)

    @kind(3)
    def rename(self, collection):
        to = self.collection().full_name
        self.client.admin.command("renameCollection", collection.full_name, to=to, dropTarget=self.one_of(False, True))

    @kind(2)
    def drop(self, collection):
        collection.drop()

    @kind(0.1)
    def drop_database(self, collection):
        self.client.drop_database(collection.database.name)

    @kind(4)
    def aggregate(self, collection):
        target = self.collection()
        into = {"db": target.database.name, "coll": target.name}
        shape = self.one_of({"$match": {}}, {"$set": {"k": ["$k"]}}, {"$set": {"v": "$$ROOT"}}, {"$group": {"_id": "$k"}})
        collection.aggregate([shape, self.one_of({"$out": into}, {"$merge": {"into": into}})])

    @kind(4)
    def view(self, collection):
        number = self.dice.randrange(24)
        name = self.one_of(collection.name, *[f"view {number}"] * 9)
        source = self.one_of(collection.name, f"view {self.dice.randrange(24)}", *[f"view {number + 1}"] * 4)
        pipeline = self.one_of([], [{"$match": {"k": {"$eq": self.value()}}}], [{"$unionWith": "a"}])
        collection.database.command(self.one_of("create", "create", "collMod"), name, viewOn=source, pipeline=pipeline)

    @kind(1)
    def user(self, collection):
        name, roles = self.one_of("ann", "b.ö@b"), self.one_of([], ["read"], [{"role": "root", "db": "admin"}])
        if self.dice.random() < 0.2:
            collection.database.command("dropUser", name)
        else:
            verb = self.one_of("createUser", "updateUser")
            collection.database.command(verb, name, pwd="s3cret", roles=roles, customData={"v": self.value()})


def state(client):
    """All that a backup must keep, byte for byte, under a name for each part."""
    parts = {}
    for database in set(client.list_database_names()) - {"config"}:
        db = client.get_database(database, RAW)
        for entry in db.command("listCollections", cursor={"batchSize": 10_000}, codec_options=RAW)["cursor"]["firstBatch"]:
            collection = db[entry["name"]]
            parts[collection.full_name, "options"] = bytes(entry["options"].raw)
            if entry["type"] != "view":
                indexes = db.command("listIndexes", collection.name, codec_options=RAW)["cursor"]["firstBatch"]
                parts[collection.full_name, "indexes"] = [bytes(index.raw) for index in indexes]
                parts[collection.full_name, "documents"] = contents(collection)
    for entry in client.config.collections.find():
        parts[entry["_id"], "shard key"] = list(entry["key"].items())
    for user in client.admin.command("usersInfo", {"forAllDBs": True}, showCredentials=True, codec_options=RAW)["users"]:
        parts[user["_id"], "user"] = bson.encode({name: value for name, value in user.items() if name != "userId"})
    return parts
