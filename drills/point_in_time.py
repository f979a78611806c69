"""Archives the main job through kills and a range move, deletes its invoices, and restores the second before.

The job's own audit then checks that the restored database has each write that was ever acknowledged. A time from amid the load
is also restored, under other names, and must equal what a snapshot read gave then.

With --machines, other archivers share the groups, and one is killed or paused beside each fault. With --reshape, a group is added and another removed.
"""

import argparse
import contextlib
import datetime
import hashlib
import itertools
import json
import re
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bson import Timestamp
from bson.codec_options import CodecOptions
from bson.raw_bson import RawBSONDocument
from pymongo import MongoClient
from pymongo.client_session import ClientSession
from pymongo.database import Database

from drills.cluster import Cluster
from drills.launcher import WAYBILL, run, wait_for
from drills.staging import PATIENCE_S, require, say

DATABASE = "larkspur"
COLLECTIONS = ["shipments", "invoices", "customs", "stock", "pallets"]
LOSS_MAX_S = 15


@contextlib.contextmanager
def started(log: Path, *arguments: object) -> Iterator[subprocess.Popen]:
    command = [str(WAYBILL), *map(str, arguments)]
    with log.open("w") as errors, subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors) as process:
        try:
            yield process
        finally:
            process.kill()


def until_said(process: subprocess.Popen, log: Path, text: str) -> None:
    wait_for(lambda: text in log.read_text() or process.poll() is not None, f"{log.name} to say {text}", 600)
    require(process.poll() is None, f"it ended early: {log.read_text()[-1000:]}")


def digests(database: Database, session: ClientSession | None = None) -> dict[str, int]:
    raw = database.with_options(CodecOptions(document_class=RawBSONDocument))
    return {
        name: sum(int.from_bytes(hashlib.sha256(document.raw).digest()) for document in raw[name].find(session=session))
        for name in COLLECTIONS
    }


class Drill:
    def __init__(self, cluster: Cluster, client: MongoClient, machines: int):
        self.cluster, self.client, self.archive = cluster, client, cluster.scratch / "archive"
        self.machines, self.follow = machines, ["backup", "--uri", cluster.uri, "--follow", "--out", self.archive]

    @contextlib.contextmanager
    def archiving(self) -> Iterator[None]:
        log = self.cluster.scratch / "archiver.log"
        with started(log, *self.follow, f"--part=1/{self.machines}") as archiver, self.helping():
            until_said(archiver, log, "Following")
            yield
            require(archiver.poll() is None and "GAP" not in log.read_text(), f"the archiver said: {log.read_text()[-1000:]}")

    @contextlib.contextmanager
    def helping(self) -> Iterator[None]:
        """The other machines. Each pauses, is joined by a twin, and dies, over and over."""
        done = threading.Event()

        def help_as(part: int) -> None:
            command = [*self.follow, f"--part={part}/{self.machines}"]
            for life in itertools.count():
                with started(self.cluster.scratch / f"part-{part}-{life}.log", *command) as helper:
                    done.wait(5 + part)
                    helper.send_signal(signal.SIGSTOP)
                    with started(self.cluster.scratch / f"twin-{part}-{life}.log", *command):
                        done.wait(6)
                        helper.send_signal(signal.SIGCONT)
                        if done.wait(6):
                            return

        with ThreadPoolExecutor() as pool:
            helpers = [pool.submit(help_as, part) for part in range(2, self.machines + 1)]
            try:
                yield
            finally:
                done.set()
            for helper in helpers:
                helper.result()

    def reached(self) -> float:
        """The last second that can be restored."""
        times = run(WAYBILL, "restore", "--from", self.archive, "--list-times")
        return datetime.datetime.fromisoformat(re.findall(r"to (\S+Z)", times)[-1]).timestamp()

    def worst_lag_during(self, seconds: float) -> float:
        worst, end = 0.0, time.monotonic() + seconds
        while time.monotonic() < end:
            worst = max(worst, time.time() - self.reached())
            time.sleep(0.25)
        return round(worst, 1)

    def restore(self, moment: str, *flags: str) -> float:
        began = time.monotonic()
        command = [str(WAYBILL), "restore", "--uri", self.cluster.uri, "--from", str(self.archive), "--to-time", moment, *flags]
        say(subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip())
        return round(time.monotonic() - began, 1)

    def kill_in_turn(self, *names: str) -> float:
        lags = []
        for name in names:
            victim = self.cluster.process(name) if name.startswith("router") else self.cluster.primary(name)
            self.cluster.kill(victim)
            say(f"killed {victim.name}")
            lags.append(self.worst_lag_during(6))
            self.cluster.start(victim)
            self.cluster.wait_until_healthy(PATIENCE_S)
        return max(lags)

    def hang_each_router(self) -> float:
        lags = []
        for name in ("router-0", "router-1"):
            with self.cluster.paused(self.cluster.process(name)):
                say(f"paused {name}")
                lags.append(self.worst_lag_during(13))
            self.cluster.wait_until_healthy(PATIENCE_S)
        return max(lags)

    def move_a_range(self) -> None:
        chunk = next(self.client.config.chunks.find({"ns": f"{DATABASE}.invoices", "shard": "g0"}))
        self.client.admin.command("moveRange", chunk["ns"], min=chunk["min"], max=chunk["max"], toShard="g1")
        say("moved a range of the invoices")

    def replace_a_group(self) -> float:
        self.cluster.run("add-group")
        lags = [0.0]
        while self.client.admin.command("removeShard", "g2")["state"] != "completed":
            lags.append(self.worst_lag_during(1))
        say("added g3, and removed g2")
        return max(*lags, self.worst_lag_during(6))

    def read_snapshot(self) -> tuple[Timestamp, dict[str, int]]:
        with self.client.start_session(snapshot=True) as session:
            found = digests(self.client[DATABASE], session)
            assert session._snapshot_time
            return session._snapshot_time, found

    def delete_the_invoices(self) -> str:
        """Returns the second in which it did so, once the archive has the deletion too."""
        second = int(time.time()) + 1
        wait_for(lambda: time.time() > second, "the next second", 5, every_s=0.01)
        say(f"deleted {self.client[DATABASE].invoices.delete_many({}).deleted_count} invoices")
        deleted = time.time()
        wait_for(lambda: self.reached() > deleted, "the archive to pass the deletion", PATIENCE_S)
        return datetime.datetime.fromtimestamp(second, datetime.UTC).isoformat()

    def run(self, rate: int, docs: int, reshapes: bool) -> dict:
        log = self.cluster.scratch / "job.log"
        load = ["--uri", self.cluster.uri, "--rate", rate, "--docs", docs, "--seconds", 3000, "--database", DATABASE]
        with started(log, "bench", *load, "--keep", "--json", "--pause-before-audit") as job:
            until_said(job, log, "writes/s")
            with self.archiving():
                report = {"calm_lag_s": self.worst_lag_during(15)}
                self.move_a_range()
                lag = self.kill_in_turn("g0", "router-0", "catalog")
            say("killed the archiver")
            amid, expected = self.read_snapshot()
            with self.archiving():
                report["lag_under_kills_s"] = max(lag, self.kill_in_turn("g1", "router-1"))
                if reshapes:
                    report["lag_while_reshaping_s"] = self.replace_a_group()
                job.send_signal(signal.SIGINT)
                until_said(job, log, "Paused")
                report["lag_under_hangs_s"] = self.hang_each_router()
                second = self.delete_the_invoices()
            report["restore_s"] = self.restore(second, "--drop")
            output = job.communicate(b"\n")[0].decode()
            require(job.returncode == 0, f"the audit failed: {output}{log.read_text()[-1000:]}")
        renames = [f"--rename={DATABASE}.{name}=amid.{name}" for name in COLLECTIONS]
        self.restore(f"{amid.time},{amid.inc}", f"--collection={DATABASE}.*", *renames)
        require(digests(self.client.amid) == expected, "a time amid the load came back otherwise than it was read")
        require(all(lag <= LOSS_MAX_S for name, lag in report.items() if "lag" in name), f"the archive fell behind: {report}")
        size = sum(file.stat().st_size for file in self.archive.rglob("*"))
        shares = len(list(self.archive.glob("shares/*")))
        return {"ok": True, **report, "archive_mib": size >> 20, "shares_copied_by_others": shares, "job": json.loads(output)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=28100, help="of the first router")
    parser.add_argument("--rate", type=int, default=2000)
    parser.add_argument("--docs", type=int, default=50_000)
    parser.add_argument("--machines", type=int, default=1, help="that share the archiving")
    parser.add_argument("--reshape", action="store_true")
    args = parser.parse_args()
    with Cluster(args.port) as cluster, MongoClient[dict](cluster.uri) as client:
        print(json.dumps(Drill(cluster, client, args.machines).run(args.rate, args.docs, args.reshape)))


if __name__ == "__main__":
    main()
