#!/usr/bin/env python3
"""Times writes and reads of keys that have a long past, at two lengths of past.

    benchmarks/reused_keys.py target/release/waybill [--rounds 10000 100000] [--only lock queue]

Each workload runs in a collection for each length. Its operations are then timed at once, after history has expired,
and on a new primary. A cost that does not grow with the past is the same in both columns.
"""

import argparse
import datetime
import os
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import pymongo
from pymongo import DeleteOne, InsertOne, UpdateOne
from pymongo.client_session import ClientSession
from pymongo.collection import Collection

sys.path.append(str(Path(__file__).resolve().parents[1]))
from drills.launcher import Launcher

Write = InsertOne[Any] | UpdateOne | DeleteOne
ROUNDS_PER_BATCH = 500
SAMPLES = 15
# A primary removes this many deleted documents in a second, at least.
REMOVALS_PER_S = 10_000
LONG_AGO = datetime.datetime(2000, 1, 1, tzinfo=datetime.UTC)


@dataclass
class Workload:
    """`round` gives the writes of one reuse, and `query` finds what they touch."""

    round: Callable[[int], list[Write]]
    query: dict[str, Any]
    index: list[tuple[str, int]] = field(default_factory=list)
    index_options: dict[str, Any] = field(default_factory=dict)
    options: dict[str, Any] = field(default_factory=dict)
    is_sharded: bool = False


def lock(_: int) -> list[Write]:
    return [InsertOne({"_id": "dock", "v": 1}), DeleteOne({"_id": "dock"})]


def held_lock(_: int) -> list[Write]:
    return lock(0)[::-1]


def counter(_: int) -> list[Write]:
    return [UpdateOne({"_id": 0}, {"$inc": {"n": 1}})]


def queue(number: int) -> list[Write]:
    taking = UpdateOne({"v": 1}, {"$set": {"v": 2}})
    return [InsertOne({"v": 1, "at": number}), taking, DeleteOne({"v": 2})]


def toggle(_: int) -> list[Write]:
    return [UpdateOne({"_id": 0}, {"$set": {"v": value}}) for value in (1, -1)]


def passing(_: int) -> list[Write]:
    return [InsertOne({"v": 1}), DeleteOne({"v": 1})]


def passing_at_random(_: int) -> list[Write]:
    return [InsertOne({"_id": os.urandom(8).hex(), "v": 1}), DeleteOne({"v": 1})]


def passing_by_id(number: int) -> list[Write]:
    return [InsertOne({"_id": -1 - number, "v": 1}), DeleteOne({"_id": -1 - number})]


def appending(_: int) -> list[Write]:
    return [InsertOne({"v": 1, "at": LONG_AGO})]


BY_VALUE, UNIQUE = [("v", 1)], {"unique": True}
WORKLOADS = {
    "lock": Workload(lock, {"_id": "dock"}),
    "held-lock": Workload(held_lock, {"_id": "dock"}),
    "unique-lock": Workload(lock, {"v": 1}, BY_VALUE, UNIQUE),
    "counter": Workload(counter, {"_id": 0}),
    "queue": Workload(queue, {"v": 1}, [("v", 1), ("at", 1)]),
    "value": Workload(toggle, {"v": 1}, BY_VALUE),
    "unique-value": Workload(toggle, {"v": 1}, BY_VALUE, UNIQUE),
    "passing": Workload(passing, {"v": 1}, BY_VALUE, UNIQUE),
    "passing-at-random": Workload(passing_at_random, {"v": 1}, BY_VALUE, UNIQUE),
    "expiry": Workload(appending, {"at": LONG_AGO}, [("at", 1)], {"expireAfterSeconds": 1}),
    "capped": Workload(appending, {"v": 1}, options={"capped": True, "size": 1 << 20, "max": 10}),
    "global-value": Workload(toggle, {"v": 1}, BY_VALUE, {"global": True}, is_sharded=True),
    "global-passing": Workload(passing_by_id, {"v": 1}, BY_VALUE, {"global": True}, is_sharded=True),
}


class Subject:
    """One workload in one collection."""

    def __init__(self, client: pymongo.MongoClient[Any], name: str, rounds: int) -> None:
        self.workload, self.rounds = WORKLOADS[name], 0
        self.collection: Collection[Any] = client.worn.create_collection(f"{name}-{rounds}", **self.workload.options)
        if self.workload.is_sharded:
            client.admin.command("shardCollection", self.collection.full_name, key={"_id": "hashed"})
        if self.workload.index:
            self.collection.create_index(self.workload.index, **self.workload.index_options)
        self.collection.insert_many([{"_id": 0, "v": -1}, {"_id": "zone", "v": -2}])
        while self.rounds < rounds:
            self.write(ROUNDS_PER_BATCH)

    def write(self, rounds: int = 1, session: ClientSession | None = None) -> None:
        writes = [write for number in range(self.rounds, self.rounds + rounds) for write in self.workload.round(number)]
        self.rounds += rounds
        self.collection.bulk_write(writes, ordered=True, session=session)

    def write_in_transaction(self) -> None:
        with self.collection.database.client.start_session() as session:
            session.with_transaction(lambda session: self.write(1, session))

    def operations(self) -> dict[str, Callable[[], object]]:
        reads = {
            "query": lambda: self.collection.find_one(self.workload.query),
            "scan": lambda: list(self.collection.find().limit(20)),
            "scan backwards": lambda: list(self.collection.find().sort("_id", -1).limit(20)),
        }
        return {**reads, "write": self.write, **({} if self.workload.options else {"transaction": self.write_in_transaction})}


def timed(operation: Callable[[], object]) -> str:
    times = []
    for _ in range(SAMPLES):
        began = time.perf_counter()
        operation()
        times.append((time.perf_counter() - began) * 1000)
    return f"{times[0]:9.1f} /{statistics.median(times):7.1f}"


def report(when: str, subjects: dict[str, list[Subject]]) -> None:
    print(f"{when}; ms for the first / the median of {SAMPLES}")
    for name, worn in subjects.items():
        for operation in worn[0].operations():
            print(f"  {name:18}{operation:15}", *(timed(it.operations()[operation]) for it in worn), flush=True)


def measure(cluster: Launcher, names: list[str], lengths: list[int]) -> None:
    client: pymongo.MongoClient[Any] = pymongo.MongoClient(cluster.report()["uri"])
    # Each write waits for the one before, so one collection at a time would take an hour.
    with ThreadPoolExecutor(len(names) * len(lengths)) as threads:
        wearing = {name: [threads.submit(Subject, client, name, rounds) for rounds in lengths] for name in names}
    subjects = {name: [it.result() for it in worn] for name, worn in wearing.items()}
    report("At once", subjects)

    client.admin.command("changeSettings", {"history_s": 5})
    time.sleep(15 + len(names) * sum(lengths) / REMOVALS_PER_S / 4)
    report("After history has expired", subjects)

    for group in ("g0", "g1"):
        primary = cluster.find_primary(group)
        assert primary, f"{group} has lost its primary"
        os.kill(primary["pid"], signal.SIGKILL)
    time.sleep(3)
    report("On a new primary", subjects)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("waybill")
    parser.add_argument("--port", type=int, default=7000)
    parser.add_argument("--rounds", type=int, nargs="+", default=[10_000, 100_000])
    parser.add_argument("--only", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Launcher(args.waybill, Path(directory, "cluster"))
        try:
            cluster.launch(args.port, 2, {"history_s": 3600})
            measure(cluster, args.only, args.rounds)
        finally:
            cluster.down()


if __name__ == "__main__":
    main()
