"""Follows the main job with a standby through elections, moves and a killed follower, then kills the whole source and promotes.

All the while a reader checks that the standby shows whole moves, at a time that never goes back. Afterwards stock must be conserved, invoices
must match moves, and a second client's writes must be there once if they were acknowledged before the printed time, with true statuses.
Last, the source's disks are started again, and what they held at that time must be what the standby holds, byte for byte.
"""

import argparse
import collections
import contextlib
import dataclasses
import datetime
import itertools
import json
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from bson import Int64, Timestamp
from pymongo import MongoClient
from pymongo.client_session import ClientSession
from pymongo.database import Database
from pymongo.errors import OperationFailure, PyMongoError

from drills.cluster import Cluster
from drills.launcher import WAYBILL, run, wait_for
from drills.point_in_time import DATABASE, digests, started, until_said
from drills.staging import PATIENCE_S, require, say

OUTCOME_UNKNOWN, TOO_OLD = 900021, 225
PROMOTION_MAX_S = 10
COUNTERS = 16


@dataclasses.dataclass
class Receipt:
    """One transaction of the second client's, which inserts a document under its key and counts it in another."""

    key: str
    session: dict
    number: int
    acknowledged: float | None = None


def check_moves(database: Database, session: ClientSession | None = None) -> int:
    """A move changes a pallet, two stock documents and an invoice. Returns how many there have been."""
    pallets = list(database.pallets.find({}, {"item": 1, "units": 1, "warehouse": 1, "revision": 1}, session=session))
    expected: collections.Counter = collections.Counter()
    for pallet in pallets:
        expected[pallet["item"], pallet["warehouse"]] += pallet["units"]
    stock = database.stock.find({"units": {"$ne": 0}}, {"item": 1, "units": 1, "warehouse": 1}, session=session)
    require({(it["item"], it["warehouse"]): it["units"] for it in stock} == expected, "stock does not match the pallets")
    lines: list[dict] = [{"$unwind": "$moves"}, {"$group": {"_id": "$moves.pallet", "count": {"$sum": 1}}}]
    invoiced = {it["_id"]: it["count"] for it in database.invoices.aggregate(lines, session=session)}
    require(invoiced == {it["_id"]: it["revision"] for it in pallets if it["revision"]}, "invoices do not match moves")
    return sum(invoiced.values())


class Drill:
    def __init__(self, source: Cluster, standby: Cluster, near: MongoClient, far: MongoClient, seed: int):
        self.source, self.standby, self.near, self.far, self.random = source, standby, near, far, random.Random(seed)
        self.seed, self.lives, self.receipts = seed, itertools.count(), list[Receipt]()
        self.source_is_lost, self.followers = threading.Event(), contextlib.ExitStack()
        self.follower = self.start_follower()

    def start_follower(self) -> subprocess.Popen:
        self.log = self.standby.scratch / f"follower-{next(self.lives)}.log"
        return self.followers.enter_context(started(self.log, "standby", "follow", "--from", self.source.uri, "--to", self.standby.uri))

    def catch_up(self) -> float:
        began = time.time()

        def has_caught_up() -> bool:
            require(self.follower.poll() is None and "copied again" not in self.log.read_text(), self.log.read_text()[-1000:])
            with contextlib.suppress(PyMongoError):
                return began + self.far.admin.command("standbyStatus").get("lagSeconds", 1e9) < time.time()
            return False

        wait_for(has_caught_up, "the standby to catch up", PATIENCE_S)
        return time.time() - began

    def kill(self, cluster: Cluster, name: str) -> None:
        victim = cluster.process(name) if name.startswith("router") else cluster.primary(name)
        cluster.kill(victim)
        time.sleep(self.random.uniform(1, 3))
        cluster.start(victim)
        cluster.wait_until_healthy(PATIENCE_S)

    def move_a_range(self, client: MongoClient) -> None:
        namespace = f"{DATABASE}.{self.random.choice(['invoices', 'pallets', 'stock'])}"
        chunk = self.random.choice(list(client.config.chunks.find({"ns": namespace})))
        to = self.random.choice([group["_id"] for group in client.config.shards.find() if group["_id"] != chunk["shard"]])
        client.admin.command("moveRange", namespace, min=chunk["min"], max=chunk["max"], toShard=to)

    def kill_the_follower(self) -> None:
        self.follower.kill()
        time.sleep(self.random.uniform(0, 3))
        self.follower = self.start_follower()

    def replace_a_paused_follower(self) -> None:
        paused = self.follower
        paused.send_signal(signal.SIGSTOP)
        self.follower = self.start_follower()
        self.catch_up()
        paused.send_signal(signal.SIGCONT)
        require(paused.wait(PATIENCE_S) == 1, "a follower that had been replaced did not give way")

    def faults(self) -> dict[str, Callable[[], None]]:
        def group(count: int) -> str:
            return f"g{self.random.randrange(count)}"

        return {
            "an election in the source": lambda: self.kill(self.source, group(3)),
            "an election in the source's catalog": lambda: self.kill(self.source, "catalog"),
            "a killed router of the source's": lambda: self.kill(self.source, f"router-{self.random.randrange(2)}"),
            "a move in the source": lambda: self.move_a_range(self.near),
            "an election in the standby": lambda: self.kill(self.standby, group(2)),
            "an election in the standby's catalog": lambda: self.kill(self.standby, "catalog"),
            "a killed router of the standby's": lambda: self.kill(self.standby, "router-0"),
            "a move in the standby": lambda: self.move_a_range(self.far),
            "a killed follower": self.kill_the_follower,
            "a paused follower": self.replace_a_paused_follower,
        }

    def read_the_standby(self) -> int:
        """Returns how many times it has read the whole of it."""
        readings, latest = 0, 0
        while not self.source_is_lost.is_set():
            with contextlib.suppress(PyMongoError), self.far.start_session(snapshot=True) as session:
                # A snapshot may be older than what another router has shown, so the order is checked by plain reads.
                counted = sum(counter["count"] for counter in self.far.probe.counters.find())
                require(counted >= latest, "the standby has gone back")
                check_moves(self.far[DATABASE], session)
                readings, latest = readings + 1, counted
        return readings

    def write_receipts(self, writer: int) -> None:
        with MongoClient[dict](self.source.uri, timeoutMS=5000) as client:
            for number in itertools.takewhile(lambda _: not self.source_is_lost.wait(0.01), itertools.count()):
                with contextlib.suppress(PyMongoError), client.start_session() as session:
                    session.start_transaction()
                    key, counter = f"{writer}-{number}", (writer + 4 * number) % COUNTERS
                    client.probe.receipts.insert_one({"_id": key, "counter": counter}, session=session)
                    client.probe.counters.update_one({"_id": counter}, {"$inc": {"count": 1}}, session=session)
                    receipt = Receipt(key, dict(session.session_id), session._transaction_id)
                    self.receipts.append(receipt)
                    session.commit_transaction()
                    receipt.acknowledged = time.time()

    @contextlib.contextmanager
    def watching(self, report: dict) -> Iterator[None]:
        with ThreadPoolExecutor(5) as pool:
            reader, writers = pool.submit(self.read_the_standby), [pool.submit(self.write_receipts, number) for number in range(4)]
            try:
                yield
            finally:
                self.source_is_lost.set()
            report["readings"] = reader.result()
            for writer in writers:
                writer.result()
        require(report["readings"] > 0, "the standby was never read")

    def promote(self) -> tuple[dict, float]:
        began = time.monotonic()
        printed = json.loads(run(WAYBILL, "standby", "promote", "--uri", self.standby.uri, "--json"))
        self.far.probe.first.insert_one({})
        return printed, round(time.monotonic() - began, 2)

    def audit_receipts(self, printed_time: float) -> dict:
        held = {document["_id"]: document["counter"] for document in self.far.probe.receipts.find()}
        counts = collections.Counter({it["_id"]: it["count"] for it in self.far.probe.counters.find()})
        require(counts == collections.Counter(held.values()), "the counters do not match the receipts")
        due = [it for it in self.receipts if it.acknowledged and it.acknowledged < printed_time]
        require(due and all(it.key in held for it in due), "a write from before the printed time is missing")
        lost = [it for it in self.receipts if it.key not in held]
        for receipt in lost + self.receipts[-300:] + self.random.sample(self.receipts, min(300, len(self.receipts))):
            try:
                status = self.far.admin.command("transactionStatus", sessionId=receipt.session, transactionNumber=Int64(receipt.number))
                answer = status["status"]
            except OperationFailure as error:
                answer = error.code
            require(answer == ("committed" if receipt.key in held else OUTCOME_UNKNOWN), f"{receipt} has the status {answer}")
        self.check_no_rerun(due[-1])
        return {"receipts_due": len(due), "receipts_lost": sum(1 for it in lost if it.acknowledged)}

    def check_no_rerun(self, receipt: Receipt) -> None:
        again = {"insert": "receipts", "documents": [{}], "txnNumber": Int64(receipt.number), "startTransaction": True, "autocommit": False}
        with MongoClient[dict](self.standby.uri) as client, client.start_session() as session:
            session.session_id["id"] = receipt.session["id"]  # type: ignore[index]
            try:
                client.probe.command(again, session=session)
                code = None
            except OperationFailure as error:
                code = error.code
        require(code == TOO_OLD, f"a transaction that the standby holds was answered {code} when it was begun again")

    def compare_with_the_source(self, cluster_time: Timestamp) -> None:
        self.source.up()
        with MongoClient[dict](self.source.uri) as client, client.start_session(snapshot=True) as session:
            session._snapshot_time = cluster_time  # type: ignore[assignment]
            require(digests(client[DATABASE], session) == digests(self.far[DATABASE]), "the standby is not the source at the printed time")

    def run(self, job: subprocess.Popen) -> dict:
        self.near.admin.command("shardCollection", "probe.receipts", key={"_id": "hashed"})
        self.near.probe.counters.insert_many({"_id": number, "count": 0} for number in range(COUNTERS))
        report: dict = {"seed": self.seed, "first_copy_s": round(self.catch_up(), 1)}
        faults, waits = list(self.faults().items()), []
        self.random.shuffle(faults)
        with self.watching(report):
            for name, fault in faults:
                fault()
                waits.append(self.catch_up())
                say(f"after {name}, it caught up in {waits[-1]:.1f} s")
            time.sleep(self.random.uniform(1, 3))
            require(job.poll() is None, "the main job has ended early")
            self.source.kill(*self.source.status())
            lost_at, fate = time.time(), self.random.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGCONT])
            job.kill()
            self.follower.send_signal(fate)
            say(f"killed the whole source, and sent the follower {fate.name}")
            printed, report["first_write_s"] = self.promote()
        self.follower.send_signal(signal.SIGCONT)
        printed_time = datetime.datetime.fromisoformat(printed["time"]).timestamp()
        report |= {"moves": check_moves(self.far[DATABASE]), **self.audit_receipts(printed_time)}
        self.compare_with_the_source(Timestamp(*printed["cluster_time"]))
        require(self.follower.wait(PATIENCE_S) != 0, "the follower went on after the promotion")
        require(check_moves(self.far[DATABASE]) == report["moves"], "the old source reached the standby after its promotion")
        require(report["first_write_s"] <= PROMOTION_MAX_S, f"the promotion took too long: {report}")
        return {"ok": True, **report, "faults": len(faults), "longest_catch_up_s": round(max(waits), 1), "lost_s": round(lost_at - printed_time, 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=28300, help="of the source's first router; the standby's is 10 above")
    parser.add_argument("--rate", type=int, default=1000)
    parser.add_argument("--docs", type=int, default=10_000)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    args = parser.parse_args()
    say(f"seed {args.seed}")
    with contextlib.ExitStack() as stack:
        source, standby = stack.enter_context(Cluster(args.port)), stack.enter_context(Cluster(args.port + 10, groups=2))
        near, far = (stack.enter_context(MongoClient[dict](cluster.uri)) for cluster in (source, standby))
        load = ["--uri", source.uri, "--rate", args.rate, "--docs", args.docs, "--seed", args.seed, "--database", DATABASE]
        log = source.scratch / "job.log"
        job = stack.enter_context(started(log, "bench", *load, "--seconds", 3000, "--keep"))
        until_said(job, log, "writes/s")
        drill = Drill(source, standby, near, far, args.seed)
        with drill.followers:
            print(json.dumps(drill.run(job)))


if __name__ == "__main__":
    main()
