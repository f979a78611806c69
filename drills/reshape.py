"""Grows a cluster from 3 groups to 6 and shrinks it to 4, under the main job and random kills.

It passes if the main job sees no error and its audit is clean, every collection is within 10% of even at six groups
and at four, and transactions of the removed groups keep their status. With --calm nothing is killed, so that the
figures show what moves alone cost.
"""

import asyncio
import collections
import random
import re
import statistics
import threading
import time

import pymongo
from bson import Int64
from bson.raw_bson import RawBSONDocument

from drills import staging
from drills.cluster import Cluster
from drills.launcher import run, wait_for
from drills.staging import DATABASE, MainJob, require, say

REMOVED = ["g0", "g4"]
UNEVEN_MAX = 0.10
PROBES = 2000


class Drill:
    def __init__(self, args):
        self.args = args
        self.random = random.Random(args.seed)
        self.events = []
        self.phases = {}
        self.probe_times = []
        self.kills = collections.Counter()
        self.over = threading.Event()
        self.killing = threading.Lock()

    async def __call__(self, cluster: Cluster, job: MainJob) -> dict:
        self.cluster, self.client = cluster, pymongo.MongoClient(cluster.uri)
        self.probes = self.client[DATABASE].probes
        self.client.admin.command("shardCollection", self.probes.full_name, key={"_id": "hashed"})
        self.probes.insert_many({"_id": key, "n": 0, "pad": "x" * 1000} for key in range(PROBES))
        self.wait_until_balanced()
        self.began = time.time()
        background = [asyncio.to_thread(task) for task in ([self.probe] if self.args.calm else [self.probe, self.kill])]
        uneven, *_ = await asyncio.gather(asyncio.to_thread(self.reshape), *background)
        cluster.wait_until_healthy()
        written = sum(document["n"] for document in self.probes.find({}, {"n": 1}))
        require(written == len(self.probe_times), f"{len(self.probe_times)} probes were acknowledged, and {written} kept")
        return {"seed": self.args.seed, "kills": dict(self.kills), "uneven": uneven, **self.figures(job.finish())}

    def reshape(self) -> dict:
        try:
            self.phase("three groups", lambda: time.sleep(self.args.baseline))
            self.phase("growing", self.grow)
            uneven = {"six groups": self.unevenness(6)}
            committed = self.commit_in_every_group()
            self.phase("shrinking", self.shrink)
            self.phase("four groups", lambda: time.sleep(self.args.baseline))
            for identity in committed:
                ask = lambda: self.admin({"transactionStatus": 1, **identity})["status"]
                status = wait_for(lambda: (status := ask()) != "pending" and status, "a status", 30)
                require(status == "committed", f"{identity} had committed, and is now {status}")
            return uneven | {"four groups": self.unevenness(4)}
        finally:
            self.over.set()

    def grow(self) -> None:
        for _ in range(3):
            self.note(f"added {self.command('add-group').strip()}")
        self.wait_until_balanced()

    def shrink(self) -> None:
        for group in REMOVED:
            self.admin({"removeShard": group})
        for group in REMOVED:
            wait_for(lambda: self.admin({"removeShard": group})["state"] == "completed", f"{group} to drain", 1800, 0.5)
            with self.killing:
                self.command("remove-group", group)
            self.note(f"removed {group}")
        self.wait_until_balanced()

    def phase(self, name: str, action) -> None:
        self.note(name)
        began = time.time()
        action()
        self.phases[name] = (began, time.time())

    def note(self, event: str) -> None:
        self.events.append([round(time.time() - self.began, 1), event])
        say(event)

    def command(self, verb: str, *arguments) -> str:
        return run(self.cluster.binary, "cluster", verb, "--dir", self.cluster.directory, *arguments)

    def admin(self, command: dict) -> dict:
        """Drivers do not repeat these by themselves when a router dies."""
        for _ in range(10):
            try:
                return self.client.admin.command(command)
            except pymongo.errors.AutoReconnect:
                time.sleep(0.1)
        return self.client.admin.command(command)

    def wait_until_balanced(self) -> None:
        wait_for(lambda: self.admin({"balancerStatus": 1})["balanced"], "the balancer to finish", 1800, 0.5)

    def kill(self) -> None:
        """One process at a time, and most often one that a move depends on."""
        while not self.over.wait(self.random.uniform(1, 2 * self.args.kill_every - 1)):
            with self.killing:
                moving = {move[end] for move in self.admin({"balancerStatus": 1})["moves"] for end in ("from", "to")}
                processes = [process for process in self.cluster.status() if process.state != "recovering"]
                primaries = [process for process in processes if process.state == "primary"]
                victims = {
                    "donor or recipient": [process for process in primaries if process.group in moving],
                    "catalog": [process for process in primaries if process.group == "catalog"],
                    "router": [process for process in processes if process.kind == "router"],
                    "any": [process for process in processes if process.pid],
                }
                kind = self.random.choice([kind for kind in ["donor or recipient", *victims] if victims[kind]])
                victim = self.random.choice(victims[kind])
                self.cluster.kill(victim)
                self.kills[kind] += 1
                self.note(f"killed {victim.name}")
                time.sleep(self.random.uniform(0, 2))
                self.cluster.start(victim)
                self.cluster.wait_until_healthy()

    def probe(self) -> None:
        """One write after another, to keys all over a collection that moves too. A pause in any range holds it up."""
        while not self.over.is_set():
            began = time.time()
            self.probes.update_one({"_id": len(self.probe_times) % PROBES}, {"$inc": {"n": 1}})
            self.probe_times.append((began, (time.time() - began) * 1000))

    def commit_in_every_group(self) -> list[dict]:
        identities = []
        for key in range(60):
            with self.client.start_session() as session:
                session.with_transaction(lambda _: self.probes.update_one({"_id": key}, {"$inc": {"t": 1}}, session=session))
                identities.append({"sessionId": session.session_id, "transactionNumber": Int64(session._transaction_id)})
        return identities

    def unevenness(self, groups: int) -> dict:
        """How far the worst group is from the mean. It weighs what clients can read, and trusts no count of the servers'."""
        totals, worst = collections.Counter(), {}
        for collection in list(self.client.config.collections.find()):
            database, name = collection["_id"].split(".", 1)
            (field,) = collection["key"]
            by_key = wait_for(lambda: self.weigh(database, name, field), "a scan that outlives its router", 600)
            located = self.client[database].command("locate", name, keys=[{field: key} for key in by_key])["groups"]
            sizes = collections.Counter()
            for group, size in zip(located, by_key.values()):
                sizes[group] += size
            totals += sizes
            worst[name] = distance_from_even(sizes, groups)
        worst["all"] = distance_from_even(totals, groups)
        require(max(worst.values()) <= UNEVEN_MAX, f"with {groups} groups, the data is uneven: {worst}")
        return worst

    def weigh(self, database: str, name: str, field: str) -> collections.Counter | None:
        raw = self.client.codec_options.with_options(document_class=RawBSONDocument)
        by_key = collections.Counter()
        try:
            for document in self.client[database].get_collection(name, codec_options=raw).find():
                by_key[document[field]] += len(document.raw)
        except (pymongo.errors.AutoReconnect, pymongo.errors.CursorNotFound):
            return None
        return by_key

    def figures(self, report: dict) -> dict:
        logs = "".join(log.read_text() for log in self.cluster.directory.glob("logs/router-*.log"))
        pauses = sorted(map(int, re.findall(r"a move has finished.*paused_ms=(\d+)", logs)))
        phases = {}
        for name, (began, ended) in self.phases.items():
            seconds = [second for second in report["timeline"] if began <= second["unix_ms"] / 1000 < ended - 1]
            p99s = [second["txn_p99_ms"] for second in seconds if second["txn_p99_ms"]]
            probes = [took for at, took in self.probe_times if began <= at < ended]
            due = max(1, sum(second["txns_due"] for second in seconds))
            phases[name] = {
                "seconds": round(ended - began, 1),
                "txn_p99_ms_median_second": round(statistics.median(p99s), 1),
                "txn_p99_ms_worst_second": round(max(p99s), 1),
                "txns_over_25_ms": round(sum(second["txns_over_25_ms"] for second in seconds) / due, 5),
                "slowest_probe_ms": round(max(probes, default=0), 1),
            }
        return {
            "moves": len(pauses),
            "moves_called_off": logs.count("a move was called off"),
            "pause_ms": {"median": statistics.median(pauses), "worst": pauses[-1]},
            "phases": phases,
            "timeline": self.events,
        }


def distance_from_even(sizes: collections.Counter, groups: int) -> float:
    mean = sum(sizes.values()) / groups
    held = [*sizes.values(), *[0] * (groups - len(sizes))]
    return round(max(abs(size - mean) for size in held) / mean, 3)


if __name__ == "__main__":
    parser = staging.arguments(__doc__)
    parser.set_defaults(groups=3)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 32))
    parser.add_argument("--calm", action="store_true", help="kill nothing")
    parser.add_argument("--kill-every", type=float, default=4, help="seconds, on average")
    parser.add_argument("--baseline", type=float, default=20, help="seconds of measurement before and after")
    options = parser.parse_args()
    staging.run_drill(Drill(options), options)
