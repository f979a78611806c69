"""What the three staged drills share: the main job beside them, and transactions held at a chosen stage of commit."""

import argparse
import asyncio
import contextlib
import dataclasses
import itertools
import json
import resource
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path

import pymongo
from bson import Int64

from benchmarks.fleet import host_names
from drills.cluster import Cluster, Process
from drills.fleet import Fleet
from drills.launcher import wait_for

WRITES_PER_GROUP_S = 1167
DATABASE = "drill"
# Longer than any promise allows, so that reaching it is a failure and not a slow machine.
PATIENCE_S = 120


class Broken(Exception):
    """A promise did not hold, or the drill could not stage what it set out to."""


def require(condition: object, what: str) -> None:
    if not condition:
        raise Broken(what)


def say(message: str) -> None:
    print(f"{time.strftime('%H:%M:%S')} {message}", file=sys.stderr, flush=True)


def milliseconds_since(start: float) -> int:
    return round((time.monotonic() - start) * 1000)


def arguments(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--port", type=int, default=27500, help="of the first router")
    parser.add_argument("--groups", type=int, default=5)
    parser.add_argument("--rate", type=int, help=f"of the main job [default: {WRITES_PER_GROUP_S} writes/s a group]")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for the new cluster")
    fleet = parser.add_argument_group("against a running fleet, laid out and loaded by benchmarks/fleet.py")
    fleet.add_argument("--hosts", type=host_names, metavar="HOST,...")
    fleet.add_argument("--routers", type=int, default=3)
    fleet.add_argument("--report", type=Path, help="where the main job's first generator will leave its report")
    fleet.add_argument("--remote", help="takes a {step} of fleet.py on a {host}, which has that {index}; or do so by hand")
    return parser


def run_drill(
    drill: Callable[[Cluster, "MainJob"], Awaitable[dict]], args: argparse.Namespace, spare_routers: int = 0, **settings
) -> None:
    """Runs `drill` on a new cluster or a fleet under the main job, audits, and prints the figures as JSON.

    A new cluster's last routers are the `spare_routers`, which the main job does not use.
    """
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    try:
        with fleet_under_load(args) if args.hosts else cluster_under_load(args, spare_routers, settings) as (cluster, job):
            figures = asyncio.run(drill(cluster, job))
            say(f"before the audit: {json.dumps(figures)}")
            report = job.finish()
    except Broken as error:
        print(json.dumps({"ok": False, "broken": str(error)}))
        sys.exit(1)
    main_job = {key: report[key] for key in ("writes_per_s", "txn_p99_ms", "longest_gap_ms", "failures", "wrong_answers")}
    print(json.dumps({"ok": True, **figures, "main_job": main_job}))


@contextlib.contextmanager
def cluster_under_load(args: argparse.Namespace, spare_routers: int, settings: dict) -> Iterator[tuple[Cluster, "MainJob"]]:
    settings = {"test_commands": True, **settings, **dict(setting.split("=", 1) for setting in args.set)}
    with Cluster(args.port, args.groups, args.routers + spare_routers, settings) as cluster:
        try:
            with MainJob(cluster, cluster.routers()[: args.routers], args.rate or WRITES_PER_GROUP_S * args.groups) as job:
                yield cluster, job
        except Exception:
            logs = cluster.scratch.with_name(f"{cluster.scratch.name}-logs")
            cluster.save_logs(logs)
            say(f"the servers' logs are in {logs}")
            raise


@contextlib.contextmanager
def fleet_under_load(args: argparse.Namespace) -> Iterator[tuple[Fleet, "FleetJob"]]:
    require(args.report and args.report.exists() and not args.report.read_text(), "--report must be that of a running job")
    fleet = Fleet(args, args.remote)
    fleet.wait_until_healthy()
    yield fleet, FleetJob(args.report)


class FleetJob:
    """The main job as `fleet.py load` runs it, for a length that was chosen then."""

    def __init__(self, report: Path):
        self._report, self._needed_until = report, None

    def finish(self) -> dict:
        self._needed_until = self._needed_until or time.time()
        say("waiting for the main job to end")
        wait_for(lambda: self._report.read_text().endswith("\n"), "the main job's report", 7200, every_s=1)
        report = json.loads(self._report.read_text())
        require(report["started_unix_ms"] / 1000 + report["seconds"] >= self._needed_until, "the main job ended too soon")
        require(not report["wrong_answers"] and not report["audit"].get("error"), f"the main job's audit: {report['audit']}")
        require(report["failures"] == 0, f"the main job saw errors: {report['errors']}")
        return report


class MainJob:
    """`waybill bench` at a fixed rate, through `routers`, until `finish`."""

    def __init__(self, cluster: Cluster, routers: list[Process], rate: int):
        uri = f"mongodb://{','.join(f'127.0.0.1:{router.port}' for router in routers)}/"
        self._progress = cluster.scratch / "bench.log"
        self._output = cluster.scratch / "bench.json"
        self._argv = [cluster.binary, "bench", "--uri", uri, "--rate", str(rate), "--seconds", "3000", "--json"]
        self._report = None

    def __enter__(self) -> "MainJob":
        with self._progress.open("w") as progress, self._output.open("w") as output:
            self._process = subprocess.Popen(self._argv, stdin=subprocess.DEVNULL, stdout=output, stderr=progress)
        # The first seconds pay for connections and cold caches.
        wait_for(lambda: self._progress.read_text().count("writes/s") >= 5 or self._process.poll(), "the main job", 600)
        require(self._process.poll() is None, f"the main job ended early: {self._progress.read_text()[-1000:]}")
        say("the main job is running")
        return self

    def __exit__(self, *_) -> None:
        self._process.kill()
        self._process.wait()

    def finish(self) -> dict:
        if self._report is None:
            say("auditing the main job")
            self._process.send_signal(signal.SIGINT)
            code = self._process.wait(timeout=1800)
            require(code == 0, f"the main job's audit: {self._output.read_text()[:2000]} {self._progress.read_text()[-1000:]}")
            self._report = json.loads(self._output.read_text())
            require(self._report["failures"] == 0, f"the main job saw errors: {self._report['errors']}")
        return self._report


def connect(router: Process, **options) -> pymongo.AsyncMongoClient:
    """A client of one router alone, with a connection for each of thousands of commits."""
    return pymongo.AsyncMongoClient(router.host or "127.0.0.1", router.port, maxPoolSize=None, maxConnecting=64, **options)


async def hold(client: pymongo.AsyncMongoClient, point: str, collection: str | None = None) -> None:
    data = {"namespace": f"{DATABASE}.{collection}"} if collection else {}
    await client.admin.command("configureFailPoint", point, mode="alwaysOn", data=data)


async def lift(client: pymongo.AsyncMongoClient, point: str) -> None:
    await client.admin.command("configureFailPoint", point, mode="off")


async def until_parked(client: pymongo.AsyncMongoClient, point: str, count: int) -> None:
    async with asyncio.timeout(PATIENCE_S):
        while (await client.admin.command("serverStatus"))["parked"][point] < count:
            await asyncio.sleep(0.1)


async def in_parallel(work: Callable, items: list, width: int = 64) -> list:
    slots = asyncio.Semaphore(width)

    async def one(item):
        async with slots:
            return await work(item)

    return await asyncio.gather(*map(one, items))


async def shard(client: pymongo.AsyncMongoClient, collection: str, keys: int) -> dict[str, Iterator[int]]:
    """Spreads a new collection, and returns for each group the `_id`s below `keys` that it owns."""
    await client.admin.command("shardCollection", f"{DATABASE}.{collection}", key={"_id": "hashed"})
    owned = defaultdict(list)
    for start in range(0, keys, 10_000):
        ids = range(start, min(start + 10_000, keys))
        located = await client[DATABASE].command("locate", collection, keys=[{"_id": key} for key in ids])
        for key, group in zip(ids, located["groups"], strict=True):
            owned[group].append(key)
    return {group: iter(ids) for group, ids in sorted(owned.items())}


@dataclasses.dataclass
class Transfer:
    """One transaction that marks a document in each of two groups."""

    collection: str
    keys: tuple[int, int]
    session: pymongo.asynchronous.client_session.AsyncClientSession | None = None
    id: dict | None = None

    @classmethod
    async def plan(cls, client, collection: str, count: int, groups: int, through: str | None = None) -> list["Transfer"]:
        """Makes the documents for `count` transfers that share none. All involve the group `through`, if given."""
        owned = await shard(client, collection, (count * 2 + 200) * groups)
        pairs = [pair for pair in itertools.permutations(owned, 2) if through in (None, *pair)]
        transfers = [cls(collection, (next(owned[a]), next(owned[b]))) for a, b in itertools.islice(itertools.cycle(pairs), count)]
        await client[DATABASE][collection].insert_many(
            [{"_id": key, "marks": []} for transfer in transfers for key in transfer.keys], ordered=False
        )
        return transfers

    async def begin(self, client: pymongo.AsyncMongoClient) -> None:
        self.session = client.start_session()
        await self.session.start_transaction()
        for key in self.keys:
            await client[DATABASE][self.collection].update_one({"_id": key}, {"$push": {"marks": "moved"}}, session=self.session)
        self.id = {"sessionId": self.session.session_id, "transactionNumber": Int64(self.session._transaction_id)}

    def commit(self) -> asyncio.Task:
        return asyncio.create_task(self.session.commit_transaction())

    async def status(self, client: pymongo.AsyncMongoClient) -> str:
        return (await client.admin.command({"transactionStatus": 1, **self.id}))["status"]


class HeldCommits:
    """Commits that a router has parked. They stay parked when their clients hang up, which the earlier ones do if there
    would otherwise be more connections than a process may usually have."""

    CONNECTIONS_MAX = 10_000

    def __init__(self, client: pymongo.AsyncMongoClient):
        self.client, self.count, self.waiting = client, 0, []

    async def send(self, transfers: list[Transfer], point: str) -> None:
        for start in range(0, len(transfers), self.CONNECTIONS_MAX):
            wave = transfers[start : start + self.CONNECTIONS_MAX]
            if len(self.waiting) + len(wave) > self.CONNECTIONS_MAX:
                await self.hang_up()
            self.waiting += [transfer.commit() for transfer in wave]
            await until_parked(self.client, point, start + len(wave))
        self.count += len(transfers)

    async def hang_up(self) -> None:
        require(not any(commit.done() for commit in self.waiting), "a held commit was answered")
        for commit in self.waiting:
            commit.cancel()
        await asyncio.gather(*self.waiting, return_exceptions=True)
        self.waiting = []


async def outcomes_in_data(client: pymongo.AsyncMongoClient, transfers: list[Transfer]) -> list[str]:
    """What the documents say became of each transfer. Reading them waits for any that is still prepared."""
    marks = {}
    for collection in {transfer.collection for transfer in transfers}:
        async for document in client[DATABASE][collection].find():
            marks[collection, document["_id"]] = document["marks"].count("moved")
    halves = [[marks[transfer.collection, key] for key in transfer.keys] for transfer in transfers]
    torn = [transfer.keys for transfer, half in zip(transfers, halves) if half not in ([0, 0], [1, 1])]
    require(not torn, f"{len(torn)} transactions are half applied or applied twice, such as {torn[:3]}")
    return ["committed" if half == [1, 1] else "aborted" for half in halves]


async def require_statuses(router: Process, transfers: list[Transfer], expected: list[str]) -> None:
    async with connect(router) as client:
        statuses = await in_parallel(lambda transfer: transfer.status(client), transfers)
    wrong = [(transfer.id, said) for transfer, said, data in zip(transfers, statuses, expected) if said != data]
    require(not wrong, f"{router.name} gave {len(wrong)} statuses that disagree with the data, such as {wrong[:3]}")
