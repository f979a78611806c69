"""Records what clients are told while a cluster is struck, reshaped and archived, and holds every restore against that record.

Each write leaves a *mark*, so its status can be told from the data: `committed` needs the mark, and `aborted` forbids it. Sessions
skip numbers, so that ledgers have many blocks. After each step of the story, a snapshot is read. Each is then restored from the
archive into a new cluster, and so is each backup. Those must have just what the snapshot had, and true statuses.

    python -m drills.restored_history --story "churn drain churn backup"
    python -m drills.restored_history --old OLD --story "churn roll churn unroll roll finalize churn"
"""

import argparse
import collections
import contextlib
import dataclasses
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import bson
from bson import Binary, Int64, MaxKey, MinKey, Timestamp
from pymongo import MongoClient
from pymongo.client_session import ClientSession
from pymongo.errors import OperationFailure, PyMongoError

from drills.cluster import Cluster, Process
from drills.launcher import REPOSITORY, WAYBILL, ClusterError, poll, run, wait_for
from drills.staging import require, say

sys.path.insert(0, str(REPOSITORY / "tests"))
import aging

NAMES = ["marks", "crates", "names", "drafts", "finals", "totals"]
SITES, CRATES, WRITERS, SESSIONS_EACH = 40, 30, 4, 12
GAPS = [1, 1, 1, 2, 90, 510, 513, 700, 17_000]
OUTCOME_UNKNOWN = 900_021
PATIENCE_S = 120
Client = MongoClient[dict[str, Any]]
Contents = dict[str, list[bytes]]


@dataclasses.dataclass
class Write:
    session: Binary
    number: int
    # `committed`, `aborted`, or nothing if the client never learnt.
    told: str | None = None
    began: float = dataclasses.field(default_factory=time.time)
    ended: float = float("inf")

    @property
    def mark(self) -> str:
        return f"{uuid.UUID(bytes=self.session).hex[:12]}-{self.number}"


@dataclasses.dataclass
class Moment:
    step: str
    source: list[object]
    began: float
    ended: float
    # A backup picks its own time.
    contents: Contents | None = None
    may_be_refused: bool = False


def contents_of(client: Client, session: ClientSession | None = None) -> Contents:
    return {name: sorted(map(bson.encode, client.shop[name].find(session=session))) for name in NAMES}


def patiently(action: Callable[[], Any], what: str) -> Any:
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return action()
        except (PyMongoError, ClusterError) as error:
            require(time.monotonic() < deadline, f"{what} went on failing: {error}")
            time.sleep(0.3)


def write_until(done: threading.Event, client: Client, dice: random.Random, record: list[Write]) -> None:
    sessions = [client.start_session() for _ in range(SESSIONS_EACH)]
    while not done.wait(0.01):
        session = dice.choice(sessions)
        identity, counter = session.session_id["id"], session._server_session
        counter._transaction_id += dice.choice(GAPS) - 1
        write = Write(identity, counter._transaction_id + 1)
        record.append(write)
        try:
            if dice.random() < 0.4:
                client.shop.marks.insert_one({"_id": write.mark}, session=session)
                write.told = "committed"
            else:
                transact(client, session, dice, write)
        except PyMongoError as error:
            write.told = "aborted" if error.has_error_label("TransientTransactionError") else None
            if session.in_transaction:
                session.abort_transaction()
                write.told = "aborted"
        write.ended = time.time()


def transact(client: Client, session: ClientSession, dice: random.Random, write: Write) -> None:
    """Crates share `_id`s and change their shard keys. Names are equal by their collation."""
    shop, site = client.shop, dice.randrange(SITES)
    session.start_transaction()
    shop.marks.insert_one({"_id": write.mark}, session=session)
    for _ in range(dice.randrange(3)):
        crate = {"_id": dice.randrange(CRATES)}
        found = shop.crates.find_one({**crate, "site": {"$gte": dice.randrange(SITES)}}, session=session)
        key, roll = {**crate, "site": found["site"] if found else site}, dice.random()
        if not found:
            shop.crates.insert_one({**key, "by": [write.mark]}, session=session)
        elif roll < 0.4:
            shop.crates.update_one(key, {"$push": {"by": {"$each": [write.mark], "$slice": -3}}, "$inc": {"n": 1}}, session=session)
        elif roll < 0.75:
            shop.crates.update_one(key, {"$set": {"site": site}, "$inc": {"trips": 1}}, session=session)
        elif roll < 0.85:
            shop.crates.replace_one(key, {**key, "by": [write.mark]}, session=session)
        else:
            shop.crates.delete_one(key, session=session)
    name, roll = {"_id": dice.choice("aAbBcCdDeE") + dice.choice("xXyY")}, dice.random()
    if roll < 0.1:
        shop.names.delete_one(name, session=session)
    elif roll < 0.3:
        shop.names.update_one(name, {"$inc": {"n": 1}}, upsert=True, session=session)
    elif roll < 0.5:
        shop[dice.choice(["drafts", "finals"])].update_one({"_id": site}, {"$inc": {"n": 1}}, upsert=True, session=session)
    if dice.random() < 0.1:
        session.abort_transaction()
        write.told = "aborted"
    else:
        session.commit_transaction()
        write.told = "committed"


def status_of(client: Client, session: Binary, number: int) -> str:
    def ask() -> str:
        try:
            return client.admin.command("transactionStatus", sessionId={"id": session}, transactionNumber=Int64(number))["status"]
        except OperationFailure as error:
            if error.code != OUTCOME_UNKNOWN:
                raise
            return "unknown"

    return patiently(ask, "a status")


def rows_packed_by(node: Process) -> int:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{node.http}/metrics", timeout=30) as reply:
        return sum(int(float(it)) for it in re.findall(r"^waybill_ledger_rows_packed_total\S* (\S+)", reply.read().decode(), re.M))


class Archivers:
    """A supervisor of three machines, which it kills, pauses and runs twice."""

    def __init__(self, cluster: Cluster, dice: random.Random):
        self.cluster, self.dice, self.place, self.key = cluster, dice, cluster.scratch / "archive", cluster.scratch / "key"
        self.key.write_text(dice.randbytes(32).hex())
        self.log, self.flags = cluster.scratch / "archivers.log", list[object]()
        self.source: list[object] = ["--from", self.place, "--key-file", self.key]
        self.running: dict[int, subprocess.Popen] = {}
        self.is_away, self.lock = False, threading.RLock()

    def start(self, part: int) -> subprocess.Popen:
        words = [self.cluster.binary, "backup", "--uri", self.cluster.uri, "--follow", "--out", self.place, "--key-file", self.key]
        words += ["--every-s", 1, "--base-every-hours", 0.004, "--part", f"{part}/3", *self.flags]
        with self.log.open("a") as log:
            return subprocess.Popen(list(map(str, words)), stdout=log, stderr=log)

    def supervise(self) -> None:
        with self.lock:
            for part in () if self.is_away else (1, 2, 3):
                if part not in self.running or self.running[part].poll() is not None:
                    self.running[part] = self.start(part)

    def stop(self) -> None:
        with self.lock:
            while self.running:
                process = self.running.popitem()[1]
                process.kill()
                process.wait()

    def strike_until(self, done: threading.Event) -> None:
        while not done.wait(self.dice.uniform(1, 4)):
            with self.lock:
                self.supervise()
                if self.is_away:
                    continue
                part = self.dice.choice([1, 2, 2, 3, 3])
                victim, is_paused = self.running[part], self.dice.random() < 0.6
                victim.send_signal(signal.SIGSTOP if is_paused else signal.SIGKILL)
                twin = self.start(part)
                done.wait(3)
                victim.send_signal(signal.SIGCONT)
                self.slow_the_lead(4)
                twin.kill()
                twin.wait()
                self.supervise()

    def slow_the_lead(self, seconds: float) -> None:
        """It would otherwise copy so few changes before any other machine had looked."""
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            for what, pause in (signal.SIGSTOP, 0.08), (signal.SIGCONT, 0.003):
                self.running[1].send_signal(what)
                time.sleep(pause)

    def stretches(self) -> list[tuple[Timestamp, Timestamp]]:
        listed = ""
        with contextlib.suppress(ClusterError):  # It may have no base yet.
            listed = run(WAYBILL, "restore", *self.source, "--list-times")
        found = re.findall(r"cluster times (\d+),(\d+) to (\d+),(\d+)", listed)
        return [(Timestamp(int(a), int(b)), Timestamp(int(c), int(d))) for a, b, c, d in found]

    def wait_to_reach(self, moment: Timestamp) -> None:
        def has_reached() -> bool:
            self.supervise()
            return any(last >= moment for _, last in self.stretches())

        require(poll(has_reached, PATIENCE_S, 0.5), f"the archive is stuck: {self.log.read_text()[-2000:]}")


class Story:
    def __init__(self, cluster: Cluster, client: Client, seed: int, stack: contextlib.ExitStack):
        self.cluster, self.client, self.dice, self.stack = cluster, client, random.Random(seed), stack
        self.old, self.archivers = cluster.binary, Archivers(cluster, random.Random(seed))
        self.record, self.moments = list[Write](), list[Moment]()
        # When a group was wiped, and when its documents were back.
        self.loss: tuple[float, float] | None = None
        self.by_hand: set[str] = set()
        self.step = "start"
        self.aged: list[Write] = []

    def groups(self) -> list[str]:
        return [it["_id"] for it in patiently(lambda: self.client.admin.command("listShards"), "listShards")["shards"]]

    def lay_out(self) -> None:
        admin = self.client.admin
        admin.command("balancerStop")
        admin.command("shardCollection", "shop.marks", key={"_id": "hashed"})
        admin.command("shardCollection", "shop.crates", key={"site": 1})
        self.client.shop.create_collection("names", collation={"locale": "en", "strength": 2})
        edges = [MinKey(), *range(10, SITES, 10), MaxKey()]
        for (low, high), group in zip(itertools.pairwise(edges), itertools.cycle(self.groups())):
            admin.command("moveRange", "shop.crates", min={"site": low}, max={"site": high}, toShard=group)

    def take_snapshot(self) -> Timestamp:
        def read() -> Timestamp:
            began = time.time()
            with self.client.start_session(snapshot=True) as session:
                contents = contents_of(self.client, session)
                at = session._snapshot_time
            assert at
            source = [*self.archivers.source, "--to-time", f"{at.time},{at.inc}"]
            self.moments.append(Moment(self.step, source, began, time.time(), contents))
            return at

        return patiently(read, "a snapshot")

    def strike(self, group: str | None = None) -> None:
        group = group or self.dice.choice(sorted({"catalog", "router", *self.groups()} - self.by_hand))
        victim = self.dice.choice(self.cluster.routers()) if group == "router" else self.cluster.primary(group)
        if self.dice.random() < 0.3:
            with self.cluster.paused(victim):
                time.sleep(2.5)
        else:
            build = os.readlink(f"/proc/{victim.pid}/exe")
            self.cluster.kill(victim)
            time.sleep(0.5)
            run(build, "cluster", "start", "--dir", self.cluster.directory, victim.name)
        self.settle()

    def settle(self) -> None:
        def is_well() -> bool:
            wanted = {None, "catalog", *self.groups()} - self.by_hand
            return all(it.state in ("primary", "backup", "up") for it in self.cluster.status() if it.group in wanted)

        wait_for(is_well, "every process to be well", PATIENCE_S, 0.3)

    def redefine(self) -> None:
        admin, shop, group, low = self.client.admin, self.client.shop, self.dice.choice(self.groups()), self.dice.choice([10, 20])
        changes = [
            lambda: admin.command("moveRange", "shop.crates", min={"site": low}, max={"site": low + 10}, toShard=group),
            lambda: admin.command("moveChunk", "shop.marks", find={"_id": self.dice.random()}, to=group),
            lambda: admin.command("moveCollection", "shop.names", toShard=group),
            lambda: admin.command("shardCollection", "shop.drafts", key={"_id": "hashed"}),
            lambda: shop.drafts.rename("finals", dropTarget=True),
            lambda: shop.drop_collection(self.dice.choice(["drafts", "finals", "totals"])),
            lambda: shop.crates.aggregate([{"$group": {"_id": "$site", "n": {"$sum": "$n"}}}, {"$out": "totals"}]),
        ]
        for change in self.dice.sample(changes, 4):
            with contextlib.suppress(OperationFailure):  # A name may be missing, or a fault may have struck.
                change()

    def beside_faults(self, action: Callable[[], object], group: str | None = None) -> None:
        with ThreadPoolExecutor() as pool:
            work = pool.submit(action)
            self.strike(group)
            work.result()

    # The steps of a story.

    def wait(self) -> None:
        time.sleep(10)

    def age(self) -> None:
        """Gives each group tens of thousands of blocks. These writes leave no mark, so it must be the first step."""
        sessions = [aging.Session(key) for key in range(96)]
        aging.age(self.cluster.port, sessions, aging.lay_out(self.client, 48), until=600 * 600, gap=600)
        for identity, status in itertools.chain.from_iterable(session.statuses() for session in sessions):
            self.aged.append(Write(identity["sessionId"]["id"], identity["transactionNumber"], status))

    def churn(self) -> None:
        for _ in range(3):
            self.beside_faults(lambda: patiently(self.redefine, "a change of definitions"))

    def add(self) -> None:
        self.cluster.run("add-group")
        self.redefine()

    def drain(self) -> None:
        group = self.groups()[1]
        remove = lambda: patiently(lambda: self.client.admin.command("removeShard", group), "removeShard")  # noqa: E731
        patiently(lambda: self.client.admin.command("balancerStart"), "balancerStart")
        remove()
        self.strike(None if group in self.by_hand else group)
        self.beside_faults(lambda: wait_for(lambda: remove()["state"] == "completed", "the drain", PATIENCE_S), "catalog")
        patiently(lambda: self.client.admin.command("balancerStop"), "balancerStop")

    def resync(self) -> None:
        """Both secondaries are copied afresh, and one of them then leads."""
        group = self.dice.choice(self.groups())
        for member in self.cluster.backups(group):
            self.cluster.kill(member)
            shutil.rmtree(str(member.data_dir))
            self.cluster.start(member)
            self.settle()
        self.cluster.run("step-down", group)

    def away(self) -> None:
        self.archivers.wait_to_reach(self.take_snapshot())
        self.moments.pop()
        self.archivers.is_away = True
        self.archivers.stop()

    def back(self) -> None:
        self.archivers.is_away = False
        self.archivers.supervise()

    def prune(self) -> None:
        self.archivers.flags = ["--keep-days", 20 / 86_400]
        self.archivers.stop()

    def backup(self) -> None:
        place, began = self.cluster.scratch / f"backup-{len(self.moments)}", time.time()
        self.beside_faults(lambda: run(self.cluster.binary, "backup", "--uri", self.cluster.uri, "--out", place))
        self.moments.append(Moment("backup", ["--from", place], began, time.time()))

    def forget(self) -> None:
        """Leaves the earlier moments unrestored, to save time."""
        self.moments.clear()

    def lose(self) -> None:
        group, began = self.groups()[1], time.time()
        members = self.cluster.members(group)
        (host,) = (it["host"] for it in self.client.admin.command("listShards")["shards"] if it["_id"] == group)
        commands = [Path(f"/proc/{member.pid}/cmdline").read_text().split("\0")[:-1] for member in members]
        self.cluster.kill(*members)
        self.by_hand.add(group)
        for member, words in zip(members, commands, strict=True):
            shutil.rmtree(str(member.data_dir))
            words = [word for word in words if word != "--new-group"] + ["--new-group"]
            node = self.stack.enter_context(subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            self.stack.callback(node.kill)
        time.sleep(3)
        patiently(lambda: self.client.admin.command("addShard", host, acceptDataLoss=True), "accepting the loss")
        last = self.archivers.stretches()[0][1]
        restore = [WAYBILL, "restore", "--uri", self.cluster.uri, *self.archivers.source, "--to-time", f"{last.time},{last.inc}"]
        repair = subprocess.run([*map(str, restore), "--lost-group", group], capture_output=True, text=True, check=False)
        say(f"the repair exited {repair.returncode}: {(repair.stderr + repair.stdout)[-300:]}")
        self.loss = (began, time.time())

    def change_build(self, build: str) -> None:
        names = [it.name for it in self.cluster.status() if it.pid and it.group in (None, "catalog", *self.groups())]
        self.dice.shuffle(names)
        run(build, "cluster", "restart", "--dir", self.cluster.directory, *names[::2])
        self.churn()
        self.take_snapshot()
        self.cluster.binary = build
        self.archivers.stop()
        run(build, "cluster", "restart", "--dir", self.cluster.directory, *names[1::2])

    def roll(self) -> None:
        self.change_build(str(WAYBILL))

    def unroll(self) -> None:
        self.change_build(self.old)

    def finalize(self) -> None:
        """Each primary is killed once it has begun to pack, and so is its successor. A backup and statuses go on meanwhile."""

        def interrupt(group: str) -> None:
            counts = []
            for _ in range(3):
                primary = self.cluster.primary(group)
                counts.append(poll(lambda: rows_packed_by(primary), 5, 0.005))  # noqa: B023
                self.cluster.kill(primary)
                time.sleep(0.5)
                if len(counts) == 2:
                    shutil.rmtree(str(primary.data_dir))
                self.cluster.start(primary)
                wait_for(lambda: len(self.cluster.backups(group)) == 2, f"{group} to be whole", PATIENCE_S)
            say(f"{group}'s primaries had packed {counts} rows when they were killed")

        with ThreadPoolExecutor(16) as pool:
            place, began = self.cluster.scratch / "backup-while-packing", time.time()
            backup = pool.submit(run, WAYBILL, "backup", "--uri", self.cluster.uri, "--out", place)
            jobs = [pool.submit(interrupt, group) for group in self.groups()]
            finalizing = pool.submit(patiently, lambda: self.cluster.run("finalize"), "finalize")
            while not all(job.done() for job in jobs):
                require(not (wrong := self.misjudged_aged(self.client, 100)), f"false statuses while packing: {wrong}")
                time.sleep(0.05)
            for job in jobs:
                job.result()
            finalizing.result()
            backup.result()
        self.moments.append(Moment("backup while packing", ["--from", place], began, time.time()))

    def misjudged_aged(self, client: Client, count: int) -> list[tuple[Write, str]]:
        asked = random.sample(self.aged, min(count, len(self.aged)))
        with ThreadPoolExecutor(8) as pool:
            statuses = zip(asked, pool.map(lambda it: status_of(client, it.session, it.number), asked), strict=True)
            return [(write, status) for write, status in statuses if status != write.told]

    @contextlib.contextmanager
    def under_load(self) -> Iterator[None]:
        done = threading.Event()
        with ThreadPoolExecutor(WRITERS + 1) as pool:
            dice = [random.Random(self.dice.random()) for _ in range(WRITERS)]
            jobs = [pool.submit(write_until, done, self.client, own, self.record) for own in dice]
            jobs.append(pool.submit(self.archivers.strike_until, done))
            try:
                yield
            finally:
                done.set()
            for job in jobs:
                job.result()

    def tell(self, steps: list[str]) -> None:
        self.stack.callback(self.archivers.stop)
        self.lay_out()
        self.archivers.wait_to_reach(Timestamp(0, 0))
        with self.under_load():
            for self.step in steps:
                say(f"{self.step}, after {len(self.record)} writes")
                getattr(self, self.step)()
                self.take_snapshot()
        self.step = "end"
        self.back()
        self.archivers.wait_to_reach(self.take_snapshot())
        self.archivers.stop()
        stretches = self.archivers.stretches()
        require(len(stretches) == 1 + bool(self.loss) or "prune" in steps, f"the archive has {stretches}: {self.archivers.log.read_text()}")
        for moment in self.moments[:-1]:
            moment.may_be_refused = moment.contents is not None and ("prune" in steps or self.loss is not None)

    def judge(self, client: Client, moment: Moment, asked_max: int) -> dict[str, int]:
        """Counts each kind of answer. Those whose names begin with WRONG break a promise."""
        found, counts = contents_of(client), collections.Counter[str]()
        for name in NAMES:
            if moment.contents and (differing := set(found[name]) ^ set(moment.contents[name])):
                counts[f"WRONG documents in {name}"] = len(differing)
                say(f"{name} differs: {[(it in found[name], bson.decode(it)) for it in list(differing)[:6]]}")
        marks = {bson.decode(it)["_id"] for it in found["marks"]}

        def may_be_lost(write: Write, margin_s: float = 0) -> bool:
            return self.loss is not None and moment.ended > self.loss[0] and write.began < self.loss[1] + margin_s

        for write in self.record:
            if write.mark in marks and (write.told == "aborted" or write.began > moment.ended):
                counts["WRONG: has a write that it should not"] += 1
            elif write.mark not in marks and write.told == "committed" and write.ended < moment.began and not may_be_lost(write):
                counts["WRONG: lacks an acknowledged write"] += 1
        near = sorted(self.record, key=lambda it: abs(it.began - moment.began))[: asked_max // 2]
        earlier = [it for it in self.record if it.began < moment.ended]
        asked = near + self.dice.sample(earlier, min(len(earlier), asked_max)) + [it for it in self.record if not it.told]
        used = {(write.session, write.number) for write in self.record}
        asked += [
            Write(it.session, it.number - 1, "aborted", it.began, it.ended) for it in asked[::10] if (it.session, it.number - 1) not in used
        ]
        with ThreadPoolExecutor(8) as pool:
            for write, status in zip(asked, pool.map(lambda it: status_of(client, it.session, it.number), asked), strict=True):
                if status == "unknown":
                    is_true = may_be_lost(write, 1) or (moment.step != "live" and write.ended > moment.began - 10)
                elif moment.step == "live" and write.told not in (None, status):
                    is_true = False
                else:
                    is_true = (status == "committed") == (write.mark in marks)
                kind = status if is_true else f"WRONG {status}"
                counts[kind] += 1
                if not is_true and counts[kind] <= 3:
                    say(f"{kind}: {write}, {write.began - moment.began:.1f} s after the moment; its mark: {write.mark in marks}")
        if moment.step != "age" and (wrong := self.misjudged_aged(client, asked_max)):
            counts["WRONG statuses of aged sessions"] = len(wrong)
            say(str(wrong[:3]))
        return dict(counts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--port", type=int, default=28100, help="of the first router")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--old", help="the build to begin with")
    parser.add_argument("--into", default=WAYBILL, help="the build of the clusters that are restored into")
    parser.add_argument("--story", default="churn add drain resync backup churn", help="names of the steps of `Story`")
    parser.add_argument("--asked", type=int, default=1500, help="about how many statuses to ask of each restored cluster")
    args = parser.parse_args()
    source, verdicts = Cluster(args.port, settings={"cache_mib": 64}), []
    source.binary = args.old or source.binary
    with source, MongoClient[dict[str, Any]](source.uri) as client, contextlib.ExitStack() as stack:
        story = Story(source, client, args.seed, stack)
        story.tell(args.story.split())
        verdicts.append(("live", story.judge(client, Moment("live", [], time.time(), time.time()), 10 * args.asked)))
        say(str(verdicts[-1]))
        client.close()
        stack.close()
        source.down()
        for moment in story.moments:
            target = Cluster(args.port + 10, groups=2, routers=1, settings={"cache_mib": 64})
            target.binary = str(args.into)
            with target, MongoClient[dict[str, Any]](target.uri) as new:
                try:
                    run(WAYBILL, "restore", "--uri", target.uri, *moment.source)
                    verdicts.append((moment.step, story.judge(new, moment, args.asked)))
                except ClusterError as error:
                    is_gap = moment.may_be_refused and "can restore" in str(error)
                    verdicts.append((moment.step, {"refused" if is_gap else f"WRONG: {error}": 1}))
            say(str(verdicts[-1]))
        warnings = collections.Counter(re.sub(r"\d+", "N", it)[:160] for it in story.archivers.log.read_text().splitlines())
        shares = len(list(story.archivers.place.glob("shares/*")))
    told = collections.Counter(str(write.told) for write in story.record)
    print(json.dumps({"told": told, "shares_copied_by_others": shares, "archivers_said": warnings}, indent=1))
    require(not any(kind.startswith("WRONG") for _, counts in verdicts for kind in counts), "see the counts above")


if __name__ == "__main__":
    main()
