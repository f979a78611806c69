"""A primary that holds thousands of prepared transactions is killed, under the main job.

It is killed twice. The first time every hold is lifted with the blow, and the recovery is timed. The second time
nobody may settle anything, to show that the successor holds the locks and the votes by itself.
"""

import asyncio
import time

from drills import staging
from drills.cluster import Cluster
from drills.staging import DATABASE, MainJob, Transfer, connect, hold, lift, milliseconds_since, require, say

GROUP = "g0"
PROMISED_MS = 10_000


class Drill:
    def __init__(self, args):
        self.args = args

    async def __call__(self, cluster: Cluster, _: MainJob) -> dict:
        self.cluster = cluster
        self.routers = [connect(router) for router in cluster.routers()]
        self.coordinator, self.bystander = self.routers[:2]
        self.free_key = next((await staging.shard(self.bystander, "probes", 100 * self.args.groups))[GROUP])
        figures = await self.time_recovery()
        cluster.wait_until_healthy()
        return figures | await self.show_inheritance()

    async def time_recovery(self) -> dict:
        transfers, commits, primary = await self.stage("timed")
        killed = self.cluster.kill(primary)
        first_write = asyncio.create_task(self.first_write(killed))
        await self.lift_holds()
        await asyncio.gather(*commits)
        # A count waits for every prepared write that it might see.
        await self.bystander[DATABASE].timed.count_documents({})
        figures = {"prepared": primary.prepared, "all_settled_ms": milliseconds_since(killed), "first_write_ms": await first_write}
        await self.require_committed(transfers)
        self.cluster.start(primary)
        return figures

    async def show_inheritance(self) -> dict:
        transfers, commits, primary = await self.stage("inherited")
        self.cluster.kill(primary)
        await self.first_write(time.monotonic())
        successor = self.cluster.primary(GROUP)
        require(successor.prepared >= len(transfers), f"{successor.name} holds only {successor.prepared} prepared")

        documents = self.bystander[DATABASE].inherited
        keys = [key for transfer in transfers[:: max(1, len(transfers) // 100)] for key in transfer.keys]
        groups = (await self.bystander[DATABASE].command("locate", "inherited", keys=[{"_id": key} for key in keys]))["groups"]
        keys = [key for key, group in zip(keys, groups) if group == GROUP]
        writes = [asyncio.create_task(documents.update_one({"_id": key}, {"$push": {"marks": "later"}})) for key in keys]
        passed, _ = await asyncio.wait(writes, timeout=2)
        require(not passed, f"{len(passed)} conflicting writes passed {successor.name}'s inherited locks")
        say(f"{successor.name} holds {successor.prepared} prepared, and {len(writes)} conflicting writes wait")

        # With the coordinator still held, only the successor's own votes can settle these.
        await lift(self.bystander, "holdBeforeSettle")
        async with asyncio.timeout(staging.PATIENCE_S):
            await asyncio.gather(*writes)
        async for document in documents.find({"_id": {"$in": keys}}):
            require(document["marks"] == ["moved", "later"], f"a waiting write did not follow its transaction: {document}")
        await self.lift_holds()
        await asyncio.gather(*commits)
        await self.require_committed(transfers)
        self.cluster.start(primary)
        return {"inherited": successor.prepared, "conflicting_writes_that_waited": len(writes)}

    async def stage(self, collection: str):
        transfers = await Transfer.plan(self.bystander, collection, self.args.prepared, self.args.groups, through=GROUP)
        await hold(self.coordinator, "holdAfterVotes", collection)
        for router in self.routers:
            await hold(router, "holdBeforeSettle")
        await staging.in_parallel(lambda transfer: transfer.begin(self.coordinator), transfers)
        await (commits := staging.HeldCommits(self.coordinator)).send(transfers, "holdAfterVotes")
        primary = self.cluster.primary(GROUP)
        require(primary.prepared >= len(transfers), f"only {primary.prepared} were prepared")
        say(f"killing {primary.name}, which holds {primary.prepared} prepared transactions")
        return transfers, commits.waiting, primary

    async def lift_holds(self) -> None:
        await asyncio.gather(*(lift(router, "holdBeforeSettle") for router in self.routers))
        await lift(self.coordinator, "holdAfterVotes")

    async def first_write(self, killed: float) -> int:
        await self.bystander[DATABASE].probes.update_one({"_id": self.free_key}, {"$inc": {"writes": 1}}, upsert=True)
        elapsed_ms = milliseconds_since(killed)
        require(elapsed_ms <= PROMISED_MS, f"{GROUP} took no write for {elapsed_ms} ms")
        return elapsed_ms

    async def require_committed(self, transfers: list[Transfer]) -> None:
        outcomes = await staging.outcomes_in_data(self.bystander, transfers)
        require("aborted" not in outcomes, f"{outcomes.count('aborted')} acknowledged commits are missing")
        await staging.require_statuses(self.cluster.routers()[-1], transfers, outcomes)


if __name__ == "__main__":
    parser = staging.arguments(__doc__)
    parser.add_argument("--prepared", type=int, default=3000)
    options = parser.parse_args()
    staging.run_drill(Drill(options), options)
