"""Times failovers under the main job: from each kind of blow to a primary, until its group's next commit.

It also times how long a paused or cut-off router keeps its locks, and checks that another group never stalls.
"""

import asyncio
import contextlib
import os
import signal
import statistics
import time

from drills import staging
from drills.cluster import Cluster, Process
from drills.staging import DATABASE, MainJob, connect, milliseconds_since, require, say

GROUP, OTHER_GROUP = "g0", "g1"
PROMISED_MS = 10_000


class Drill:
    def __init__(self, args):
        self.args = args

    async def __call__(self, cluster: Cluster, _: MainJob) -> dict:
        require(not (why := cluster.firewall.why_unavailable()), f"this drill cuts the network: {why}")
        self.cluster = cluster
        client = connect(cluster.routers()[0])
        self.probes = client[DATABASE].probes
        owned = await staging.shard(client, "probes", 100 * self.args.groups)
        self.keys = {group: next(owned[group]) for group in (GROUP, OTHER_GROUP)}
        figures = {}
        for blow in (self.kill, self.terminate, self.pause, self.cut):
            gaps, other_gaps = zip(*[await self.primary_trial(blow) for _ in range(self.args.trials)])
            require(max(gaps) <= PROMISED_MS, f"{GROUP} took no write for {max(gaps)} ms")
            figures[blow.__name__] = summary(gaps) | {"other_group_worst_ms": max(other_gaps)}
            say(f"{blow.__name__}: {figures[blow.__name__]}")
        for blow in (self.pause, self.cut):
            figures[f"router_{blow.__name__}"] = summary([await self.router_trial(blow) for _ in range(3)])
        return figures

    async def primary_trial(self, blow) -> tuple[int, int]:
        self.cluster.wait_until_healthy()
        primary = self.cluster.primary(GROUP)
        with blow(primary):
            write = asyncio.create_task(self.write(GROUP))
            other_gaps = []
            while not write.done():
                other_gaps.append(await self.write(OTHER_GROUP))
            gap = await write
            if blow == self.terminate:
                gap = max(gap, await self.slowest_write_until_gone(primary))
            await asyncio.sleep(self.args.hold_s)
        await asyncio.sleep(1)
        return gap, max(other_gaps)

    async def router_trial(self, blow) -> int:
        victim = self.cluster.routers()[-1]
        async with connect(victim) as client, client.start_session() as session:
            await session.start_transaction()
            await client[DATABASE].probes.update_one({"_id": self.keys[GROUP]}, {"$set": {"half": True}}, session=session)
            with blow(victim):
                held_ms = await self.write(GROUP)
        await asyncio.sleep(2)
        return held_ms

    async def write(self, group: str) -> int:
        started = time.monotonic()
        await self.probes.update_one({"_id": self.keys[group]}, {"$inc": {"writes": 1}}, upsert=True)
        return milliseconds_since(started)

    async def slowest_write_until_gone(self, process: Process) -> int:
        """A primary that is asked to stop serves on for a moment, so the first write may come before the gap."""
        slowest = await self.write(GROUP)
        while process.is_running():
            slowest = max(slowest, await self.write(GROUP))
        return max(slowest, await self.write(GROUP))

    def kill(self, process: Process):
        return self.stopped(process, signal.SIGKILL)

    def terminate(self, process: Process):
        return self.stopped(process, signal.SIGTERM)

    @contextlib.contextmanager
    def stopped(self, process: Process, how: signal.Signals):
        """Does not wait for the process to go, since that time is part of the gap."""
        os.kill(process.pid, how)
        yield
        self.cluster.kill(process)
        self.cluster.start(process)

    def pause(self, process: Process):
        return self.cluster.paused(process)

    def cut(self, process: Process):
        return self.cluster.firewall.cut([process], [other for other in self.cluster.status() if other.name != process.name])


def summary(times_ms) -> dict:
    return {"trials": len(times_ms), "median_ms": statistics.median(times_ms), "worst_ms": max(times_ms)}


if __name__ == "__main__":
    parser = staging.arguments(__doc__)
    parser.add_argument("--trials", type=int, default=20)
    parser.add_argument("--hold-s", type=float, default=0, help="before a blow is undone; a quick return teaches patience")
    options = parser.parse_args()
    staging.run_drill(Drill(options), options)
