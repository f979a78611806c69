"""An operator who never rests, so that whatever fault strikes finds some change half done."""

import contextlib
import itertools
import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pymongo
from pymongo.errors import PyMongoError

from .. import schema
from ..record import OK, Change, Operation, Record

# An operator who hangs up leaves the change to be finished, or undone, by the cluster.
TIMEOUTS_S = [0.02, 1, 5, 5, 5, 20]
# Each collection, as often as it should be drawn, with its shard key and how many values that takes.
SHARDED = [("lists", "key", 10_000)] * 4 + [
    ("roaming", "site", schema.SITES),
    ("roaming", "site", schema.SITES),
    ("pallets", "site", schema.SITES),
    ("stock", "key", schema.STOCKS),
    ("rota", "key", schema.DRIVERS),
    ("berths", "key", schema.BERTHS),
]


@contextlib.contextmanager
def applied(record: Record, seed: int, uri: str, groups: list[str]) -> Iterator[None]:
    """Keeps two operators moving data and one changing collections, for the length of a `with` block."""
    stop = threading.Event()

    def run(number: int, step: Callable[[Operator], None]) -> None:
        with pymongo.MongoClient(uri, localThresholdMS=1000, heartbeatFrequencyMS=1000) as driver:
            operator = Operator(driver, record, random.Random(f"{seed}/operator/{number}"), groups)
            while not stop.wait(operator.random.uniform(0, 0.3)):
                step(operator)

    with ThreadPoolExecutor() as pool:
        running = [pool.submit(run, *each) for each in enumerate([Operator.move, Operator.move, Operator.alter])]
        try:
            yield
        finally:
            stop.set()
        for operator in running:
            operator.result()


class Operator:
    def __init__(self, driver: pymongo.MongoClient, record: Record, draw: random.Random, groups: list[str]):
        self.admin, self.database = driver.admin, driver[schema.DATABASE]
        self.record, self.random, self.groups = record, draw, groups
        self.batches = itertools.count()

    def move(self) -> None:
        self.random.choice([self.move_range] * 12 + [self.split] * 3 + [self.move_whole] * 3 + [self.abort_move])()

    def alter(self) -> None:
        self.random.choice([self.rotate_inbox, self.empty_bin, self.empty_bin, self.shard, self.shard, self.index])()
        time.sleep(0.4)

    def move_range(self, name: str | None = None) -> None:
        name, key, values = self.random.choice([each for each in SHARDED if name in (None, each[0])])
        with self._change("move", name) as namespace:
            self.admin.command("moveChunk", namespace, find={key: self.random.randrange(values)}, to=self._group())

    def split(self) -> None:
        name, key, values = self.random.choice(SHARDED)
        with self._change("split", name) as namespace:
            self.admin.command("split", namespace, find={key: self.random.randrange(values)})

    def move_whole(self) -> None:
        with self._change("move_whole", self._small_collection()) as namespace:
            self.admin.command("moveCollection", namespace, toShard=self._group())

    def abort_move(self) -> None:
        with self._change("abort_move", self.random.choice(SHARDED)[0]) as namespace:
            self.admin.command("abortMove", namespace)

    def shard(self) -> None:
        with self._change("shard", self._small_collection()) as namespace:
            self.admin.command("shardCollection", namespace, key={"key": self.random.choice([1, "hashed"])})

    def index(self) -> None:
        if self.random.random() < 0.3:
            with self._change("drop_index", "lists"):
                self.database.lists.drop_index(schema.LATE_INDEX)
        with self._change("build_index", "lists"):
            self.database.lists.create_index(schema.LATE_INDEX)

    def rotate_inbox(self) -> None:
        with self._change("rename", schema.INBOX):
            self.database[schema.INBOX].rename(f"{schema.INBOX}{next(self.batches)}")

    def empty_bin(self) -> None:
        look = Operation("look", time.monotonic())
        with contextlib.suppress(PyMongoError), pymongo.timeout(2):
            look.letters = {schema.BIN: schema.read_letters(self.database[schema.BIN])}
            look.outcome, look.end = OK, time.monotonic()
            self.record.operations.append(look)
        with self._change("drop", schema.BIN):
            self.database[schema.BIN].drop()

    def _small_collection(self) -> str:
        """One of those that clients are writing to just now."""
        newest = int(time.monotonic() - self.record.load[0]) + 3
        return self.random.choice([schema.INBOX, schema.BIN, f"list-{newest}", f"list-{max(1, newest - 10)}"])

    def _group(self) -> str:
        return self.random.choice([group for group in self.groups if group != "catalog"])

    @contextlib.contextmanager
    def _change(self, kind: str, name: str) -> Iterator[str]:
        change = Change(kind, name, time.monotonic())
        try:
            with pymongo.timeout(self.random.choice(TIMEOUTS_S)):
                yield f"{schema.DATABASE}.{name}"
        except PyMongoError as error:
            change.error = f"{getattr(error, 'code', '')}: {str(error)[:200]}"
        change.end = time.monotonic()
        self.record.changes.append(change)
