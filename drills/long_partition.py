"""A primary is cut off from its peers for 90 seconds while writes still reach it, under the main job.

It happens twice. The first time the log still reaches back, and the old primary rolls back. The second time gigabytes
are written during the cut, so its rollback point is gone and it must resync beside the live traffic.

A router that could reach the successor would rightly send it the unanswered writes again. So the burst goes through a
router of its own, which is cut off with the primary and killed before the cut ends. A fleet has no such router.
"""

import asyncio
import contextlib
import itertools
import os
import statistics
import time

import pymongo
from pymongo.asynchronous.collection import AsyncCollection

from drills import staging
from drills.cluster import Cluster, Process
from drills.fleet import LeadMoved
from drills.launcher import wait_for
from drills.staging import DATABASE, MainJob, connect, require, say

BALLAST_DOCUMENT_BYTES = 16 << 10
BURST_BATCH = 100
# On a fleet only this keeps the burst from the successor, and an election that ends sooner fails the drill.
BURST_LIMIT_S = 0.45
CALM_S = 10


class Drill:
    def __init__(self, args):
        self.args = args

    async def __call__(self, cluster: Cluster, job: MainJob) -> dict:
        require(not (why := cluster.firewall.why_unavailable()), f"this drill cuts the network: {why}")
        self.cluster, self.client = cluster, connect(cluster.routers()[0])
        self.database = self.client[DATABASE]
        await self.database.ballast.insert_one({"_id": "first"})
        # The collection is not sharded, so all that is written to it goes to this one group.
        self.group = (await self.database.command("locate", "ballast", keys=[{"_id": 0}]))["groups"][0]
        self.keys = (await staging.shard(self.client, "burst", (self.args.burst * 3 + 200) * self.args.groups))[self.group]

        before, after, _ = await self.cut_off(ballast_bytes=0)
        rolled_back_ops = after.rolled_back_ops - before.rolled_back_ops
        require(after.resyncs == before.resyncs, f"{after.name} resynced although the log was intact")
        require(rolled_back_ops >= self.args.burst * 2 // 3, f"{after.name} rolled back only {rolled_back_ops} operations")

        before, after, healed = await self.cut_off(ballast_bytes=self.args.ballast_mib << 20)
        caught_up = time.time()
        require(after.resyncs > before.resyncs, f"{after.name} caught up without a resync")
        resynced_bytes = self.cluster.store_bytes(after)
        require(resynced_bytes >= self.args.ballast_mib << 20, f"{after.name} holds only {resynced_bytes} bytes")

        # The member that was cut off must not show the dropped writes when it leads again either.
        # On a fleet, that would be many more restarts to ask for.
        if not self.args.hosts:
            await self.make_primary(after.name)
        await self.require_burst_invisible()
        timeline = job.finish()["timeline"]
        calm, during = seconds_between(timeline, healed - CALM_S, healed), seconds_between(timeline, healed, caught_up)
        return {
            "cut_s": self.args.cut_s,
            "rolled_back_ops": rolled_back_ops,
            "resyncs": after.resyncs - before.resyncs,
            "dropped_by_resync_ops": after.rolled_back_ops - before.rolled_back_ops,
            "resynced_bytes": resynced_bytes,
            "resync_s": round(caught_up - healed, 1),
            "throughput_kept": round(mean(during, "writes") / mean(calm, "writes"), 3),
            "txn_p99_ms_before": round(mean(calm, "txn_p99_ms"), 1),
            "txn_p99_ms_during": round(mean(during, "txn_p99_ms"), 1),
        }

    async def cut_off(self, ballast_bytes: int) -> tuple[Process, Process, float]:
        """Returns the primary before the cut and once it has caught up, and when the cut ended."""
        keys = list(itertools.islice(self.keys, self.args.burst))
        batches = [[{"_id": key} for key in keys[at : at + BURST_BATCH]] for at in range(0, len(keys), BURST_BATCH)]
        while True:
            try:
                return await self.cut_primary_off(batches, ballast_bytes)
            except LeadMoved:
                say("the primary handed over before it was cut off, and nothing was sent")

    async def cut_primary_off(self, batches: list[list[dict]], ballast_bytes: int) -> tuple[Process, Process, float]:
        self.cluster.wait_until_healthy()
        primary = self.cluster.primary(self.group)
        own_router = None if self.args.hosts else self.cluster.routers()[-1]
        burst = (connect(own_router) if own_router else self.client)[DATABASE].burst
        # Opens the connections that the burst will need.
        await asyncio.gather(*(burst.find_one() for _ in batches))
        say(f"cutting {primary.name} off for {self.args.cut_s} s")
        with self.cluster.firewall.cut([primary, own_router] if own_router else [primary], self.cluster.backups(self.group)):
            ends = time.monotonic() + self.args.cut_s
            if own_router:
                await asyncio.gather(self.send_burst(burst, batches), self.probe(burst, primary, ends))
                await burst.database.client.close()
                self.cluster.kill(own_router)
            else:
                await self.send_burst(burst, batches)
            await self.add_ballast(ballast_bytes)
            ends = max(ends, time.monotonic() + CALM_S)
            while time.monotonic() < ends:
                await self.require_burst_invisible()
                await asyncio.sleep(0.5)
        healed = time.time()
        if own_router:
            self.cluster.start(own_router)

        def rejoined():
            member, leader = self.cluster.process(primary.name), self.cluster.primary(self.group)
            changed = (member.rolled_back_ops, member.resyncs) != (primary.rolled_back_ops, primary.resyncs)
            return member if changed and member.state == "backup" and member.term == leader.term else None

        after = wait_for(rejoined, f"{primary.name} to catch up", 1200, every_s=0.5)
        say(f"{after.name} is back: {after.rolled_back_ops} operations rolled back and {after.resyncs} resyncs in all")
        await self.require_burst_invisible()
        return primary, after, healed

    async def send_burst(self, burst: AsyncCollection, batches: list[list[dict]]) -> None:
        acknowledged = await asyncio.gather(*(insert_briefly(burst, batch) for batch in batches))
        require(not any(acknowledged), "a primary without a majority acknowledged a write")
        await self.require_burst_invisible()

    async def probe(self, burst: AsyncCollection, primary: Process, ends: float) -> None:
        """Asks the cut-off primary for the burst for as long as it believes that it leads. It need not answer."""
        while time.monotonic() < ends:
            with contextlib.suppress(pymongo.errors.PyMongoError), pymongo.timeout(BURST_LIMIT_S):
                await require_empty(burst)
            if (await asyncio.to_thread(self.cluster.process, primary.name)).state != "primary":
                return

    async def require_burst_invisible(self) -> None:
        await require_empty(self.database.burst)

    async def add_ballast(self, size: int) -> None:
        async def add_mebibyte(_):
            batch = [{"noise": os.urandom(BALLAST_DOCUMENT_BYTES)} for _ in range((1 << 20) // BALLAST_DOCUMENT_BYTES)]
            await self.database.ballast.insert_many(batch)

        await staging.in_parallel(add_mebibyte, list(range(size >> 20)), width=2)

    async def make_primary(self, name: str) -> None:
        for _ in range(30):
            self.cluster.wait_until_healthy()
            if (primary := self.cluster.primary(self.group)).name == name:
                return
            self.cluster.terminate(primary)
            self.cluster.start(primary)
        require(False, f"{name} never became primary again")


async def insert_briefly(burst: AsyncCollection, documents: list[dict]) -> bool:
    try:
        with pymongo.timeout(BURST_LIMIT_S):
            await burst.insert_many(documents, ordered=False)
    except pymongo.errors.PyMongoError:
        return False
    return True


async def require_empty(burst: AsyncCollection) -> None:
    visible = await burst.count_documents({})
    require(visible == 0, f"{visible} writes that no majority stored are visible")


def seconds_between(timeline: list[dict], start: float, end: float) -> list[dict]:
    return [second for second in timeline if start - 1 < second["unix_ms"] / 1000 < end]


def mean(seconds: list[dict], key: str) -> float:
    return statistics.mean(second[key] for second in seconds if second[key] is not None)


if __name__ == "__main__":
    parser = staging.arguments(__doc__)
    parser.add_argument("--cut-s", type=int, default=90)
    parser.add_argument("--burst", type=int, default=3000, help="writes sent to the primary after the cut")
    parser.add_argument("--ballast-mib", type=int, default=2048, help="written during the second cut")
    parser.add_argument("--log-retention-mib", type=int, default=512)
    options = parser.parse_args()
    staging.run_drill(Drill(options), options, spare_routers=1, log_retention_mib=options.log_retention_mib)
