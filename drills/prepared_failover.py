"""A primary that holds thousands of prepared transactions is killed, under the main job.

It is killed four times. The first time every hold is lifted with the blow, and the recovery is timed. The second time
nobody may settle anything, to show that the successor holds the locks and the votes by itself. The third time all the
transactions increment one document, which a crowd then asks to read. The fourth time they are large, and the group
holds as many as it will.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable

from pymongo.errors import PyMongoError

from drills import staging
from drills.cluster import Cluster, Process
from drills.staging import DATABASE, MainJob, Transfer, connect, hold, lift, milliseconds_since, require, say

GROUP = "g0"
PROMISED_MS = 10_000
SCANS_IN_A_LARGE_TRANSACTION = 800
# Of large transactions, which are not all left open at once.
WAVE = 50


class Drill:
    def __init__(self, args):
        self.args = args

    async def __call__(self, cluster: Cluster, _: MainJob) -> dict:
        self.cluster = cluster
        self.routers = [connect(router) for router in cluster.routers()]
        self.coordinator, self.bystander = self.routers[:2]
        self.free_key = next((await staging.shard(self.bystander, "probes", 100 * self.args.groups))[GROUP])
        figures = {}
        for shape in (self.time_recovery, self.show_inheritance, self.crowd_a_hot_document, self.fill_with_large_transactions):
            cluster.wait_until_healthy()
            figures |= await shape()
        return figures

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

    async def crowd_a_hot_document(self) -> dict:
        hub = {"_id": next((await staging.shard(self.bystander, "hubs", 100 * self.args.groups))[GROUP])}
        hubs, add_one = self.coordinator[DATABASE].hubs, {"$inc": {"crates": 1}}
        await hubs.insert_one({**hub, "crates": -1})

        async def share_the_hub(transfers: list[Transfer]) -> None:
            # Meeting this later write is what makes each of their increments a share.
            await hubs.update_one(hub, add_one)
            await staging.in_parallel(lambda transfer: hubs.update_one(hub, add_one, session=transfer.session), transfers)

        transfers, commits, primary = await self.stage("hot", share_the_hub)
        readers = [router[DATABASE].hubs for router in self.routers]
        reads = asyncio.gather(*(readers[number % len(readers)].find_one(hub) for number in range(self.args.readers)))
        async with asyncio.timeout(staging.PATIENCE_S):
            while await self.finds_under_way() < self.args.readers:
                await asyncio.sleep(0.5)
        gap_ms, settled_ms = await self.kill_and_watch(primary, asyncio.gather(reads, *commits))
        seen = {document["crates"] for document in await reads}
        require(seen == {len(transfers)}, f"reads that waited for {len(transfers)} increments saw {sorted(seen)[:5]}")
        await self.require_committed(transfers)
        self.cluster.start(primary)
        return {"hot_readers": self.args.readers, "hot_longest_gap_ms": gap_ms, "hot_all_settled_ms": settled_ms}

    async def finds_under_way(self) -> int:
        replies = [await router.admin.command({"currentOp": 1, "ns": f"{DATABASE}.hubs", "command.find": "hubs"}) for router in self.routers]
        return len({operation["opid"] for reply in replies for operation in reply["inprog"]})

    async def fill_with_large_transactions(self) -> dict:
        scans = self.coordinator[DATABASE].scans
        await self.bystander.admin.command("shardCollection", scans.full_name, key={"site": "hashed"})
        sites = await self.bystander[DATABASE].command("locate", "scans", keys=[{"site": it} for it in range(100 * self.args.groups)])
        site = sites["groups"].index(GROUP)

        async def begin(transfer: Transfer) -> None:
            await transfer.begin(self.coordinator)
            documents = [{"site": site, "of": transfer.keys[0]} for _ in range(SCANS_IN_A_LARGE_TRANSACTION)]
            await scans.insert_many(documents, session=transfer.session)

        transfers, commits = await self.plan_and_hold("large"), []
        for start in range(0, len(transfers), WAVE):
            await staging.in_parallel(begin, transfers[start : start + WAVE])
            commits += [transfer.commit() for transfer in transfers[start : start + WAVE]]
            await staging.until_parked(self.coordinator, "holdAfterVotes", len(commits))
        primary = self.cluster.primary(GROUP)
        say(f"killing {primary.name}, which holds {primary.prepared} of {len(transfers)} large transactions prepared")
        replies = asyncio.gather(*commits, return_exceptions=True)

        async def count_scans() -> int:
            await replies
            return await self.bystander[DATABASE].scans.count_documents({})

        gap_ms, settled_ms = await self.kill_and_watch(primary, stored := asyncio.create_task(count_scans()))
        errors = [error for error in await replies if error]
        is_transient = lambda error: isinstance(error, PyMongoError) and error.has_error_label("TransientTransactionError")
        require(all(map(is_transient, errors)), f"a commit past the bound was not told to try again: {set(map(str, errors))}")
        outcomes = await staging.outcomes_in_data(self.bystander, transfers)
        require(outcomes == ["aborted" if error else "committed" for error in await replies], "the data disagree with the replies")
        committed = outcomes.count("committed")
        require(committed and await stored == committed * SCANS_IN_A_LARGE_TRANSACTION, f"{committed} commits left {await stored} scans")
        await staging.require_statuses(self.cluster.routers()[-1], transfers, outcomes)
        self.cluster.start(primary)
        return {"large_prepared": committed, "large_longest_gap_ms": gap_ms, "large_all_settled_ms": settled_ms}

    async def kill_and_watch(self, primary: Process, settled: asyncio.Future) -> tuple[int, int]:
        """Returns the longest wait for a write to another document, and how long `settled` took."""
        last = killed = self.cluster.kill(primary)
        lifted, gaps_ms = asyncio.create_task(self.lift_holds()), []
        async with asyncio.timeout(staging.PATIENCE_S):
            while not (gaps_ms and settled.done()):
                gaps_ms.append(await self.first_write(last))
                last = time.monotonic()
                await asyncio.wait([settled], timeout=0.02)
        await lifted
        await settled
        return max(gaps_ms), milliseconds_since(killed)

    async def plan_and_hold(self, collection: str) -> list[Transfer]:
        transfers = await Transfer.plan(self.bystander, collection, self.args.prepared, self.args.groups, through=GROUP)
        await hold(self.coordinator, "holdAfterVotes", collection)
        for router in self.routers:
            await hold(router, "holdBeforeSettle")
        return transfers

    async def stage(self, collection: str, write_more: Callable[[list[Transfer]], Awaitable] | None = None):
        transfers = await self.plan_and_hold(collection)
        await staging.in_parallel(lambda transfer: transfer.begin(self.coordinator), transfers)
        if write_more:
            await write_more(transfers)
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
    parser.add_argument("--readers", type=int, default=7000, help="of the hot document")
    options = parser.parse_args()
    staging.run_drill(Drill(options), options)
