"""Upgrades a cluster a process at a time under the main job, takes it back, upgrades it again, and finalises it with a kill at each step.

The old build is `$WAYBILL`. The new one is `--new`, or else this source with the feature `next-format`.
"""

import asyncio
import contextlib
import functools
import os
import shutil
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from bson import MaxKey, MinKey
from pymongo import AsyncMongoClient

from drills import staging
from drills.cluster import Cluster, Process
from drills.launcher import REPOSITORY, WAYBILL, ClusterError, run, wait_for
from drills.staging import DATABASE, Broken, HeldCommits, MainJob, Transfer, connect, require, say

COMMITS = 30
MOVED_DOCUMENTS = 3000
STAND_IN = REPOSITORY / "target/next-format/quick/waybill"
FINALIZE_STEPS = ["holdFinalizeMarked", "holdFinalizeBegun", "holdFinalizeLogged"]


def build_of(process: Process) -> str:
    return os.readlink(f"/proc/{process.pid}/exe")


def directory_of(node: Process) -> Path:
    assert node.data_dir
    return Path(node.data_dir)


def formats_of(node: Process) -> set[str]:
    return {file.name for file in directory_of(node).glob("store/format.*")}


def contents_of(node: Process) -> dict[Path, tuple[int, int]]:
    return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in directory_of(node).rglob("*")}


class Upgrade:
    def __init__(self, cluster: Cluster, new: str, groups: int):
        self.cluster, self.old, self.new = cluster, os.path.realpath(WAYBILL), os.path.realpath(new)
        self.groups = ["catalog", *(f"g{number}" for number in range(groups))]
        self.transfers: list[Transfer] = []
        self.last_event: dict[str, Any] = {}

    def spare(self) -> Process:
        return self.cluster.routers()[-1]

    def nodes(self) -> list[Process]:
        return [process for process in self.cluster.status() if process.group]

    def operate(self, build: str, verb: str, *arguments: str) -> None:
        run(build, "cluster", verb, "--dir", self.cluster.directory, *arguments)

    def restart(self, build: str, processes: list[Process]) -> None:
        self.operate(build, "restart", *(process.name for process in processes))

    def require_refusal(self, words: str, build: str, verb: str) -> None:
        def state() -> dict[str, tuple]:
            return {process.name: (process.pid, process.group and formats_of(process)) for process in self.cluster.status()}

        before = state()
        try:
            self.operate(build, verb)
        except ClusterError as error:
            require(words in str(error), f"{verb} was refused for another reason: {error}")
        else:
            raise Broken(f"{verb} was not refused")
        require(before.items() <= state().items(), f"a refused {verb} had an effect")

    def lead_with(self, build: str) -> None:
        """Leaves each primary only a member of that build to hand over to."""
        for group in self.groups:
            self.cluster.wait_until_healthy()
            primary = self.cluster.primary(group)
            if (other := build_of(primary)) != build:
                rivals = [it for it in self.cluster.members(group) if it.name != primary.name and build_of(it) == other]
                self.cluster.terminate(*rivals)
                while build_of(self.cluster.primary(group)) != build:
                    self.operate(build, "step-down", group)
                for rival in rivals:
                    self.operate(other, "start", rival.name)
        self.cluster.wait_until_healthy()

    @contextlib.asynccontextmanager
    async def in_flight(self, name: str) -> AsyncIterator[None]:
        """Holds prepared transactions, a move and a cursor for the length of the block. All must then finish."""
        say(name.replace("_", " "))
        async with contextlib.AsyncExitStack() as stack:
            routers = [await stack.enter_async_context(connect(router)) for router in self.cluster.routers()]
            client, held = routers[-1], HeldCommits(routers[-1])
            stock, lowest, highest = client[DATABASE][f"{name}_stock"], {"_id": MinKey()}, {"_id": MaxKey()}
            documents = [{"_id": key, "pad": "x" * 400} for key in range(MOVED_DOCUMENTS)]
            await client.admin.command("shardCollection", stock.full_name, key={"_id": 1})
            await client.admin.command("moveRange", stock.full_name, toShard="g0", min=lowest, max=highest)
            await stock.insert_many(documents)
            cursor = stock.find(sort=[("_id", -1)], batch_size=10)
            read = await cursor.to_list(10)
            transfers = await Transfer.plan(client, name, COMMITS, len(self.groups) - 1)
            for router in routers:
                await staging.hold(router, "holdBeforeSettle")
                await staging.hold(router, "holdMoveCopying", stock.name)
            move = asyncio.create_task(client.admin.command("moveRange", stock.full_name, toShard="g1", min=lowest, max=highest))
            await staging.until_parked(client, "holdMoveCopying", 1)
            await staging.hold(client, "holdAfterVotes", name)
            await asyncio.gather(*(transfer.begin(client) for transfer in transfers))
            await held.send(transfers, "holdAfterVotes")

            yield

            prepared = sum(self.cluster.primary(group).prepared or 0 for group in self.groups)
            require(prepared >= 2 * COMMITS, f"only {prepared} prepares were still held")
            for router in reversed(routers):
                for point in ("holdAfterVotes", "holdMoveCopying"):
                    await staging.lift(router, point)
            await asyncio.wait_for(asyncio.gather(move, *held.waiting), staging.PATIENCE_S)
            for router in routers:
                await staging.lift(router, "holdBeforeSettle")
            located = await client[DATABASE].command("locate", stock.name, keys=[{"_id": 0}])
            require(located["groups"] == ["g1"] and await stock.find().sort("_id").to_list() == documents, "the move lost its way")
            require(read + await cursor.to_list() == documents[::-1], "a cursor lost its place")
            self.transfers += transfers
            for router in routers:
                await self.pass_token(router)

    async def pass_token(self, router: AsyncMongoClient) -> None:
        """Resumes a change stream where the last router left it, which may have had the other build."""
        marks, last = router[DATABASE].marks, self.last_event
        async with await marks.watch(resume_after=last.get("_id")) as stream:
            if not last:
                await marks.insert_one({"_id": 0})
            self.last_event = await asyncio.wait_for(stream.next(), staging.PATIENCE_S)
        due = last["documentKey"]["_id"] + 1 if last else 0
        require(self.last_event["documentKey"] == {"_id": due}, f"a stream resumed at {self.last_event}, and not at mark {due}")
        await marks.insert_one({"_id": due + 1})

    async def versions(self) -> dict[str, Any]:
        async with connect(self.spare()) as client:
            return await client.admin.command("clusterVersion")

    async def mix_builds(self) -> None:
        before = await self.versions()
        self.restart(self.new, [self.cluster.routers()[0], self.spare(), *(node for node in self.nodes() if node.name.endswith("-a"))])
        self.require_refusal("does not speak format", self.new, "finalize")
        self.lead_with(self.old)
        for name, build in ("the_new_build_takes_over", self.new), ("the_old_build_takes_over", self.old):
            async with self.in_flight(name):
                self.lead_with(build)
            require((await self.versions())["groups"] == before["groups"], "a gate is open in a mixed cluster")

    async def there_and_back(self) -> None:
        async with self.in_flight("every_node_is_upgraded"):
            self.restart(self.new, self.nodes())
        self.require_refusal("a router that is linked", self.new, "finalize")
        self.restart(self.new, self.cluster.routers()[1:-1])
        async with self.in_flight("every_node_goes_back"):
            self.restart(self.old, self.nodes())
        self.restart(self.old, self.cluster.routers())

    async def finalize_with_kills(self) -> None:
        before = await self.versions()
        for step in FINALIZE_STEPS:
            say(f"killing the router and two primaries at {step}")
            async with connect(self.spare()) as client:
                await staging.hold(client, step)
                finalizing = asyncio.create_task(client.admin.command("finalizeUpgrade", before["newest"]))
                await staging.until_parked(client, step, 1)
                self.cluster.kill(*(killed := [self.spare(), self.cluster.primary("catalog"), self.cluster.primary("g0")]))
                await asyncio.gather(finalizing, return_exceptions=True)
            for process in killed:
                self.operate(self.new, "start", process.name)
            self.cluster.wait_until_healthy()
            require((await self.versions())["version"] == before["version"], f"the cluster's version rose before {step}")
            self.require_refusal("could not start", self.old, "restart")
        async with self.in_flight("the_upgrade_is_finalised"):
            self.operate(self.new, "finalize")
            self.operate(self.new, "finalize")
        after = await self.versions()
        require({after["version"], *(it["version"] for it in after["groups"])} == {before["version"] + 1}, f"not finalised: {after}")

    def old_build_returns(self, old_disk: Path) -> None:
        say("the old build returns")
        node, router = self.cluster.process("g1-c"), self.spare()
        self.cluster.terminate(node, router)
        marked, before = formats_of(node), contents_of(node)
        self.start_in_vain(node, "nothing was changed")
        require(contents_of(node) == before, "the old build touched a finalised directory")
        self.start_in_vain(router, "run builds of Waybill that agree")
        self.operate(self.new, "start", router.name)

        shutil.rmtree(directory_of(node))
        shutil.move(old_disk, directory_of(node))
        self.start_in_vain(node, "run builds of Waybill that agree")
        for disk in "old", "empty":
            if disk == "empty":
                self.cluster.terminate(self.cluster.process(node.name))
                shutil.rmtree(directory_of(node))
            self.operate(self.new, "start", node.name)
            self.cluster.wait_until_healthy()
            require(max(formats_of(node)) == max(marked), f"a member caught up on an {disk} disk without marking it")

    def add_group(self) -> None:
        say("a group is added, first with the old build")
        # On an empty directory the old build requires the format before its own, so it takes no link from a new router.
        self.require_refusal("no primary answered", self.old, "add-group")
        added = [node for node in self.nodes() if node.group not in self.groups]
        for node in added:
            log = (self.cluster.directory / f"logs/{node.name}.log").read_text()
            require("finalise one upgrade before the next" in log, f"{node.name} does not say why it is refused")
        # The new build marks their directories, and then the old one can be asked.
        for build in self.new, self.old:
            self.cluster.terminate(*(self.cluster.process(node.name) for node in added))
            for node in added:
                self.operate(build, "start", node.name)
            self.cluster.wait_until_healthy()
        self.require_refusal("does not speak format", self.old, "add-group")
        self.restart(self.new, added)
        self.operate(self.new, "add-group")
        require(len({max(formats_of(node)) for node in self.nodes()}) == 1, "the new group has not followed the cluster's version")

    def start_in_vain(self, process: Process, words: str) -> None:
        log = self.cluster.directory / f"logs/{process.name}.log"
        said = log.read_text().count(words)
        # `start` fails if the process exits at once. The log must give the reason either way.
        with contextlib.suppress(ClusterError):
            self.operate(self.old, "start", process.name)
        wait_for(lambda: log.read_text().count(words) > said, f"the old build of {process.name} to say {words!r}", 30)
        require((refused := self.cluster.process(process.name)).state not in ("primary", "backup"), f"{process.name} has joined")
        self.cluster.kill(refused)


async def drill(new: str, groups: int, cluster: Cluster, _: MainJob) -> dict[str, Any]:
    upgrade = Upgrade(cluster, new, groups)
    async with connect(upgrade.spare()) as client:
        await client.admin.command("balancerStop")
    await upgrade.mix_builds()
    await upgrade.there_and_back()
    cluster.terminate(node := cluster.process("g1-c"))
    old_disk = shutil.copytree(directory_of(node), cluster.scratch / "old-disk")
    cluster.start(node)
    cluster.wait_until_healthy()
    say("every process is upgraded")
    upgrade.restart(upgrade.new, cluster.status())
    await upgrade.finalize_with_kills()
    upgrade.old_build_returns(old_disk)
    upgrade.add_group()
    async with connect(upgrade.spare()) as client:
        outcomes = await staging.outcomes_in_data(client, upgrade.transfers)
    require(set(outcomes) == {"committed"}, "an acknowledged commit is missing")
    await staging.require_statuses(upgrade.spare(), upgrade.transfers, outcomes)
    versions = await upgrade.versions()
    require(new != str(STAND_IN) or all(it.get("surveys") for it in versions["groups"]), f"a gate stayed shut: {versions}")
    return {"held_commits": len(outcomes), "version": versions["version"], "groups": versions["groups"]}


def main() -> None:
    parser = staging.arguments(__doc__)
    parser.add_argument("--new", metavar="BINARY", help="of the next format")
    parser.set_defaults(groups=2, routers=2, rate=300)
    args = parser.parse_args()
    if not args.new:
        build = ["build", "--locked", "--profile=quick", "--package=waybill", "--features=next-format", f"--target-dir={STAND_IN.parents[1]}"]
        subprocess.run(["scripts/cargo", *build], cwd=REPOSITORY, check=True)
    staging.run_drill(functools.partial(drill, args.new or str(STAND_IN), args.groups), args, spare_routers=1, cache_mib=64)


if __name__ == "__main__":
    main()
