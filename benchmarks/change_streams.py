#!/usr/bin/env python3
"""What change streams cost, and how soon their events come. Each case starts a local cluster of its own.

cost: the servers' CPU for the main job at a fixed rate, with recording off and on in turn.
lag: the time from a write's acknowledgement to its event, and the servers' CPU while so many streams wait.
"""

import argparse
import json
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


def cost(cluster: Any, client: MongoClient[Any], is_recording: bool) -> None:
    client.admin.command("configureChangeStreams", alwaysOn=is_recording)
    pids = ",".join(str(process["pid"]) for process in cluster.processes())
    flags = ["--uri", cluster.uri, "--pids", pids, "--rate=4000", "--seconds=7", "--docs=10000", "--quiet", "--json"]
    report = json.loads(subprocess.run([WAYBILL, "bench", *flags], capture_output=True, check=True).stdout)
    print("on" if is_recording else "off", {name: value for name, value in report.items() if "cpu" in name}, flush=True)


def lag(cluster: Any, client: MongoClient[Any], streams: int) -> None:
    pallets, done, opened = client.freight.pallets, threading.Event(), threading.Barrier(streams)
    client.admin.command("shardCollection", pallets.full_name, key={"_id": "hashed"})
    processes = cluster.processes()
    kinds = [[it["pid"] for it in processes if it["name"].startswith("router") == routers] for routers in (False, True)]

    def idle(label: str) -> None:
        before = [cpu_seconds(pids) for pids in kinds]
        time.sleep(3)
        nodes, routers = ((cpu_seconds(pids) - then) / 3 for pids, then in zip(kinds, before, strict=True))
        print(f"{label}: nodes use {nodes:.2f} cores, and routers {routers:.2f}", flush=True)

    def wait(number: int) -> None:
        with client.freight.pallets.watch([{"$match": {"fullDocument.customer": number}}]) as stream:
            opened.wait()
            while not done.is_set():
                stream.try_next()

    idle("no stream")
    others = [threading.Thread(target=wait, args=[number]) for number in range(1, streams)]
    for thread in others:
        thread.start()
    opened.wait()
    with pallets.watch() as stream:
        stream.try_next()
        idle(f"{streams} streams")
        lags, end = [], time.monotonic() + 10
        while time.monotonic() < end:
            time.sleep(random.uniform(0, 0.02))
            pallets.insert_one({})
            acknowledged = time.monotonic()
            next(stream)
            lags.append(1000 * (time.monotonic() - acknowledged))
    done.set()
    for thread in others:
        thread.join()
    cuts = statistics.quantiles(lags, n=100)
    print(f"{len(lags)} events: p50 {cuts[49]:.1f} ms, p99 {cuts[98]:.1f} ms", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["cost", "lag"])
    parser.add_argument("--groups", type=int, default=5)
    parser.add_argument("--streams", type=int, default=1)
    options = parser.parse_args()
    for is_recording in [False, True] * 3 if options.what == "cost" else [True]:
        with Cluster.running(groups=options.groups) as cluster:
            client: MongoClient[Any] = MongoClient(cluster.uri, maxPoolSize=0)
            with client:
                if options.what == "cost":
                    cost(cluster, client, is_recording)
                else:
                    lag(cluster, client, options.streams)


if __name__ == "__main__":
    main()
