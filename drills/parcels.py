"""A collection under writers who know what it must hold, and the manual's steps for changing its shard key.

The drill `reshard` and `tests/test_changing_a_shard_key.py` share it.
"""

import collections
import contextlib
import datetime
import random
import re
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pymongo
from pymongo.client_session import ClientSession
from pymongo.errors import OperationFailure

from drills.launcher import REPOSITORY
from drills.staging import require

Document = dict[str, Any]

PAGE = REPOSITORY / "docs/operate/changing-a-shard-key.md"
PAGES_URI = "mongodb://127.0.0.1:27017,127.0.0.1:27018/"
REFUSED_BY_VALIDATOR = 121
REGIONS = ["eu", "us", "za"]
VALIDATOR = {"scans": {"$gte": 0}}
# This customer has `LARGE_SHARE` of the parcels, and so of the traffic.
LARGE_CUSTOMER = 0
LARGE_SHARE = 0.6


def steps_of_the_page(uri: str, page: Path = PAGE) -> list[str]:
    """The code of each step. Only the cluster's address differs from the page."""
    return re.findall(r"^```python\n(.*?)^```", page.read_text().replace(PAGES_URI, uri), re.MULTILINE | re.DOTALL)


class Writer:
    """One client, which alone writes its parcels. It repeats a write only if it was refused for the switch."""

    def __init__(self, client: pymongo.MongoClient[Document], number: int, seed: int, count: int, padding: int) -> None:
        self.client, self.parcels = client, client.freight.parcels
        self.number, self.random, self.padding, self.made = number, random.Random(f"{seed} {number}"), padding, 0
        self.expected = {parcel["_id"]: parcel for parcel in (self.new_parcel() for _ in range(count))}
        self.ids = list(self.expected)
        self.done: collections.Counter[str] = collections.Counter()
        self.longest_refusal_s = 0.0

    def new_parcel(self) -> Document:
        self.made += 1
        return {
            "_id": f"{self.number}-{self.made}",
            "customer": self.any_customer(),
            "region": self.random.choice(REGIONS),
            "tracking": f"T{self.random.getrandbits(64):016x}",
            "scans": 0,
            "notes": self.random.randbytes(self.padding),
        }

    def any_customer(self) -> int:
        return LARGE_CUSTOMER if self.random.random() < LARGE_SHARE else self.random.randrange(1, 200)

    def run(self, over: threading.Event, pause_s: float) -> None:
        actions = [self.insert, self.scan, self.scan, self.scan, self.reassign, self.swap, self.delete, self.read]
        while not over.wait(pause_s):
            action = self.random.choice(actions)
            self.until_accepted(action)
            self.done[action.__name__] += 1

    def until_accepted(self, action: Callable[[], None]) -> None:
        began = time.monotonic()
        while True:
            try:
                return action()
            except OperationFailure as error:
                if error.code != REFUSED_BY_VALIDATOR:
                    raise
                time.sleep(0.005)
                self.longest_refusal_s = max(self.longest_refusal_s, time.monotonic() - began)
                require(self.longest_refusal_s < 120, "writes are still refused")

    def any_parcel(self) -> Document:
        return self.expected[self.random.choice(self.ids)]

    def update(self, parcel: Document, change: Document, session: ClientSession | None = None) -> None:
        result = self.parcels.update_one({"_id": parcel["_id"], "customer": parcel["customer"]}, change, session=session)
        require(result.matched_count == 1, f"an update did not find {parcel['_id']}")

    def insert(self) -> None:
        parcel = self.new_parcel()
        self.parcels.insert_one(parcel)
        self.expected[parcel["_id"]] = parcel
        self.ids.append(parcel["_id"])

    def scan(self) -> None:
        parcel = self.any_parcel()
        self.update(parcel, {"$inc": {"scans": 1}})
        parcel["scans"] += 1

    def reassign(self) -> None:
        """Changes a field of the old shard key, and one of the new."""
        parcel, fields = self.any_parcel(), {"customer": self.any_customer(), "region": self.random.choice(REGIONS)}
        self.update(parcel, {"$set": fields})
        parcel.update(fields)

    def swap(self) -> None:
        """Two parcels exchange their unique values, which a copy cannot follow one document at a time."""
        one, other = (self.expected[key] for key in self.random.sample(self.ids, 2))

        def exchange(session: ClientSession) -> None:
            self.update(one, {"$set": {"tracking": f"spare {self.number}"}}, session)
            self.update(other, {"$set": {"tracking": one["tracking"]}}, session)
            self.update(one, {"$set": {"tracking": other["tracking"]}}, session)

        with self.client.start_session() as session:
            session.with_transaction(exchange)
        one["tracking"], other["tracking"] = other["tracking"], one["tracking"]

    def delete(self) -> None:
        place = self.random.randrange(len(self.ids))
        key = self.ids[place]
        result = self.parcels.delete_one({"_id": key, "customer": self.expected[key]["customer"]})
        require(result.deleted_count == 1, f"a delete did not find {key}")
        del self.ids[place], self.expected[key]

    def read(self) -> None:
        parcel = self.any_parcel()
        found = self.parcels.find_one({"tracking": parcel["tracking"]})
        require(found == parcel, f"a read of {parcel['_id']} gave {found}")


class Parcels:
    """`freight.parcels`, sharded by customer, with a validator, a unique index and expiry."""

    def __init__(self, client: pymongo.MongoClient[Document], seed: int, count: int, writers: int, padding: int) -> None:
        self.client, self.collection = client, client.freight.parcels
        self.writers = [Writer(client, number, seed, count // writers, padding) for number in range(writers)]
        client.admin.command("addShardToZone", "g1", zone="eu")
        client.freight.create_collection("parcels", validator=VALIDATOR)
        client.admin.command("shardCollection", self.collection.full_name, key={"customer": 1})
        for writer in self.writers:
            self.collection.insert_many(writer.expected.values(), ordered=False)
        self.collection.create_index("tracking", unique=True)
        self.collection.create_index("deliveredAt", expireAfterSeconds=3600)

    @contextlib.contextmanager
    def written(self, pause_s: float) -> Iterator[None]:
        """Any error of a writer is raised on leaving."""
        over = threading.Event()
        with ThreadPoolExecutor(len(self.writers)) as pool:
            running = [pool.submit(writer.run, over, pause_s) for writer in self.writers]
            try:
                yield
            finally:
                over.set()
                for writer in running:
                    writer.result()

    def done(self) -> collections.Counter[str]:
        return sum((writer.done.copy() for writer in self.writers), collections.Counter())

    def audit(self) -> int:
        """Every document is as its writer was told, and there is no other. Returns how many there are."""
        expected = {key: parcel for writer in self.writers for key, parcel in writer.expected.items()}
        found = list(self.collection.find())
        wrong = [parcel["_id"] for parcel in found if expected.get(parcel["_id"]) != parcel]
        require(not wrong, f"{len(wrong)} parcels are stale or were deleted, such as {wrong[:3]}")
        ids = {parcel["_id"] for parcel in found}
        require(len(found) == len(ids) == len(expected), f"{len(found)} parcels with {len(ids)} ids, not {len(expected)}")
        return len(found)

    def audit_new_definition(self) -> None:
        """The page's key and zone are in force, and so are the old validator, unique index and expiry."""
        described = self.client.config.collections.find_one({"_id": self.collection.full_name}) or {}
        require(described.get("key") == {"region": 1, "tracking": 1}, f"the collection is {described}")
        keys = [{"region": "eu", "tracking": tracking} for tracking in ("", "T8", "z")]
        owners = self.client.freight.command("locate", self.collection.name, keys=keys)["groups"]
        require(set(owners) == {"g1"}, f"the zone's keys are in {owners}")
        require(self.client.config.tags.count_documents({"ns": self.collection.full_name}) == 1, "the zone is gone")
        require(self.collection.options().get("validator") == VALIDATOR, f"the options are {self.collection.options()}")
        expiry = self.collection.index_information()["deliveredAt_1"].get("expireAfterSeconds")
        require(expiry == 3600, f"documents expire after {expiry}")
        writer = self.writers[0]
        for fault, code in [({"scans": -1}, REFUSED_BY_VALIDATOR), ({"tracking": writer.any_parcel()["tracking"]}, 11000)]:
            reply = self.client.freight.command("insert", self.collection.name, documents=[writer.new_parcel() | fault])
            require([error["code"] for error in reply.get("writeErrors", [])] == [code], f"{fault} was answered {reply}")

    def insert_expired(self) -> str:
        parcel = self.writers[0].new_parcel() | {"deliveredAt": datetime.datetime(2020, 1, 1, tzinfo=datetime.UTC)}
        self.collection.insert_one(parcel)
        return str(parcel["_id"])
