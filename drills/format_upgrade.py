"""Upgrades a cluster of an older format in place, and kills every process of the new build during its first starts.

The old build is killed under the main job, with commits held after their votes and after one prepare. The job goes on
retrying meanwhile, and must then pass its audit.
"""

import argparse
import asyncio
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from typing import Any

from drills import staging
from drills.cluster import Cluster
from drills.launcher import WAYBILL, wait_for
from drills.staging import Broken, HeldCommits, Transfer, connect, require, say

COMMITS = 100
POINTS = {"holdAfterVotes": "committed", "holdAfterFirstPrepare": "aborted"}
START_MS_MAX = 60_000


def interrupt_a_start(cluster: Cluster, dice: random.Random) -> int:
    """Kills all as soon as one more store bears the new format, or a moment later. Returns how many then do."""

    def marked() -> int:
        return sum(len(list(store.glob("format.*"))) > 1 for store in cluster.directory.glob("*/store"))

    wanted = min(marked() + 1, len(list(cluster.directory.glob("*/store"))))
    command = [str(WAYBILL), "cluster", "up", "--detach", "--dir", str(cluster.directory)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as launcher:
        delay_s = dice.uniform(0, 2) if wanted == marked() else 0
        wait_for(lambda: marked() >= wanted, "a store to be opened by the new build", 60, every_s=0.002)
        time.sleep(delay_s)
        launcher.kill()
    # Asking for the status first would give them a second more.
    for file in cluster.directory.glob("run/*.pid"):
        with contextlib.suppress(OSError, ValueError):
            pid, started = file.read_text().split()
            with open(f"/proc/{pid}/stat") as stat:
                if stat.read().rpartition(")")[2].split()[19] == started:
                    os.kill(int(pid), signal.SIGKILL)
    cluster.down()
    return marked()


async def drill(cluster: Cluster, args: argparse.Namespace) -> dict[str, Any]:
    transfers: list[Transfer] = []
    for router, point in zip(cluster.routers()[1:], POINTS, strict=True):
        client = connect(router)
        wave, held = await Transfer.plan(client, point, COMMITS, args.groups), HeldCommits(client)
        for other in cluster.routers():
            async with connect(other) as settler:
                await staging.hold(settler, "holdBeforeSettle")
        await staging.hold(client, point, point)
        await asyncio.gather(*(transfer.begin(client) for transfer in wave))
        await held.send(wave, point)
        await held.hang_up()
        transfers += wave
    processes = cluster.status()
    prepared = sum(process.prepared or 0 for process in processes if process.state == "primary")
    require(prepared >= 3 * COMMITS, f"only {prepared} prepares are held")
    cluster.kill(*processes)

    cluster.binary, dice = str(WAYBILL), random.Random(args.seed)
    marked = [interrupt_a_start(cluster, dice) for _ in range(args.kills)]
    say(f"stores of the new format at each kill: {marked}")
    began = time.monotonic()
    cluster.up()
    async with connect(cluster.routers()[0]) as client:
        outcomes = await staging.outcomes_in_data(client, transfers)
    start_ms = staging.milliseconds_since(began)
    require(outcomes == [fate for fate in POINTS.values() for _ in range(COMMITS)], "a held commit has changed its fate")
    await staging.require_statuses(cluster.routers()[0], transfers, outcomes)
    require(start_ms <= START_MS_MAX, f"the start took {start_ms} ms")
    return {"prepared": prepared, "stores_upgraded_at_kills": marked, "start_ms": start_ms}


def under_load(cluster: Cluster, args: argparse.Namespace) -> dict[str, Any]:
    progress, output = cluster.scratch / "bench.log", cluster.scratch / "bench.json"
    command = [str(WAYBILL), "bench", "--uri", f"mongodb://127.0.0.1:{args.port}/", "--json", "--seconds", "3000"]
    command += ["--rate", str(args.rate), "--docs", str(args.docs), "--timeout", str(staging.PATIENCE_S)]
    with progress.open("w") as errors, output.open("w") as printed, subprocess.Popen(command, stdout=printed, stderr=errors) as job:
        try:
            wait_for(lambda: progress.read_text().count("writes/s") >= 5, "the main job", 600)
            figures = asyncio.run(drill(cluster, args))
            time.sleep(15)
            job.send_signal(signal.SIGINT)
            require(job.wait(timeout=1800) == 0, f"the main job's audit: {output.read_text()[:2000]} {progress.read_text()[-1000:]}")
        finally:
            job.kill()
    report = json.loads(output.read_text())
    return {**figures, "main_job": {key: report[key] for key in ("writes_per_s", "failures", "wrong_answers", "audit")}}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--old", required=True, metavar="BINARY", help="of a release with format 30 or 31, such as e52a04ea")
    for flag, default in {"port": 27500, "groups": 3, "rate": 500, "docs": 50_000, "kills": 4, "seed": 0}.items():
        parser.add_argument(f"--{flag}", type=int, default=default)
    args = parser.parse_args()
    cluster = Cluster(args.port, args.groups, 1 + len(POINTS), {"test_commands": True, "cache_mib": 64})
    cluster.binary = args.old
    try:
        with cluster:
            print(json.dumps({"ok": True, **under_load(cluster, args)}))
    except Broken as error:
        print(json.dumps({"ok": False, "broken": str(error)}))
        sys.exit(1)


if __name__ == "__main__":
    main()
