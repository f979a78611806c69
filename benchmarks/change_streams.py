#!/usr/bin/env python3
"""What change streams cost, and how soon their events come. Each case starts a local cluster of its own.

cost: the servers' CPU for the main job at a fixed rate, with recording off and on in turn.
lag: the time from a write's acknowledgement to its event, and the servers' CPU, beside the main job and other streams.
Each of those watches one of the job's collections, for one document.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import random
import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any

from pymongo import MongoClient

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))
from harness import WAYBILL, Cluster


def cpu_seconds(pids: list[int]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(stat[11]) + int(stat[12]) for stat in fields) / os.sysconf("SC_CLK_TCK")


def main_job(cluster: Any, options: argparse.Namespace, seconds: int) -> list[str]:
    flags = [f"--rate={options.rate}", f"--seconds={seconds}", "--docs=10000", "--database=job", "--quiet", "--json"]
    return [WAYBILL, "bench", "--uri", cluster.uri, *flags]


def cost(cluster: Any, client: MongoClient[Any], options: argparse.Namespace, is_recording: bool) -> None:
    client.admin.command("configureChangeStreams", alwaysOn=is_recording, retentionMiB=options.retention_mib)
    command = [*main_job(cluster, options, options.seconds), "--pids", ",".join(str(it["pid"]) for it in cluster.processes())]
    report = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    print("on" if is_recording else "off", {name: value for name, value in report.items() if "cpu" in name}, flush=True)


def watch_idly(uri: str, collection: str, streams: int, opened: Any) -> None:
    client: MongoClient[Any] = MongoClient(uri, maxPoolSize=0)

    def watch(number: int) -> None:
        with client.job[collection].watch([{"$match": {"documentKey._id": f"absent-{number}"}}]) as stream:
            opened.release()
            next(stream)

    for number in range(streams):
        threading.Thread(target=watch, args=[number]).start()


def lags_ms(client: MongoClient[Any], seconds: int) -> list[float]:
    """Writes do not wait for events, so they come at any point of a router's rounds."""
    pallets, acknowledged, end = client.freight.pallets, [], time.monotonic() + seconds

    def write() -> None:
        while time.monotonic() < end:
            time.sleep(random.uniform(0, 0.01))
            pallets.insert_one({})
            acknowledged.append(time.monotonic())
        pallets.insert_one({"_id": "last"})

    with pallets.watch() as stream:
        stream.try_next()
        threading.Thread(target=write).start()
        seen = [time.monotonic() for _ in iter(lambda: next(stream)["documentKey"]["_id"], "last")]
    return [1000 * (event - write) for write, event in zip(acknowledged, seen, strict=True)]


def lag(cluster: Any, client: MongoClient[Any], options: argparse.Namespace) -> None:
    client.admin.command("shardCollection", "freight.pallets", key={"_id": "hashed"})
    processes, context = cluster.processes(), multiprocessing.get_context("spawn")
    kinds = [[it["pid"] for it in processes if it["state"] == state] for state in ("primary", "up")]
    opened = context.Semaphore(0)
    others = context.Process(target=watch_idly, args=[cluster.uri, options.watched, options.streams - 1, opened])
    with contextlib.ExitStack() as stack:
        if options.rate:
            stack.callback(stack.enter_context(subprocess.Popen(main_job(cluster, options, 3600))).kill)
            with client.job.watch([{"$match": {"txnNumber": {"$exists": True}}}]) as moves:
                next(moves)
        others.start()
        stack.callback(others.kill)
        for _ in range(1, options.streams):
            opened.acquire()
        before, began = [cpu_seconds(pids) for pids in kinds], time.monotonic()
        lags = lags_ms(client, options.seconds)
        primaries, routers = ((cpu_seconds(pids) - then) / (time.monotonic() - began) for pids, then in zip(kinds, before, strict=True))
    cuts = statistics.quantiles(lags, n=100)
    print(f"{len(lags)} events: p50 {cuts[49]:.1f} ms, p99 {cuts[98]:.1f} ms. Cores: primaries {primaries:.2f}, routers {routers:.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["cost", "lag"])
    parser.add_argument("--groups", type=int, default=5)
    parser.add_argument("--rate", type=int, default=4000, help="the main job's writes a second; for lag, 0 leaves it out")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--streams", type=int, default=1)
    parser.add_argument("--watched", default="pallets", help="the collection of the other streams")
    parser.add_argument("--pairs", type=int, default=3, help="how often cost runs each way")
    parser.add_argument("--retention-mib", type=int, default=16, help="small, so that a short run also lets history go")
    options = parser.parse_args()
    for is_recording in [False, True] * options.pairs if options.what == "cost" else [True]:
        with Cluster.running(groups=options.groups) as cluster:
            client: MongoClient[Any] = MongoClient(cluster.uri)
            with client:
                if options.what == "cost":
                    cost(cluster, client, options, is_recording)
                else:
                    lag(cluster, client, options)


if __name__ == "__main__":
    main()
