#!/usr/bin/env python3
"""How fast a group is filled or drained, or a member resyncs, under the main job, and what that adds to a transaction's p99.

    python -m benchmarks.moves target/release/waybill resync grow drain --set cache_mib=64 -- --docs 300000 --rate 2334

What follows `--` goes to `waybill bench`. Each step's pace is that of the group which joins or leaves, from the command
until every range has been handed over. `resync` empties a secondary of g0, and `away` kills one for `--away` seconds; each lasts from
its start until it has caught up. `--memory-mib` limits the nodes that are there at first, page cache included, and needs root.
"""

import argparse
import contextlib
import json
import os
import pathlib
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable

import pymongo

from benchmarks.beyond_memory import confined

MIB = 1 << 20


def wait_until(condition: Callable[[], object]) -> None:
    while not condition():
        time.sleep(0.2)


def held_bytes(client: pymongo.MongoClient, group: str) -> int:
    names = client.larkspur.list_collection_names()
    return sum(client.larkspur.command("collStats", name)["shards"].get(group, {}).get("size", 0) for name in names)


def describe_tail(timeline: list[dict], began: float, ended: float) -> str:
    seconds = [second for second in timeline if began <= second["unix_ms"] / 1000 <= ended - 1]
    if not seconds:
        return "too short for a p99"
    tails = sorted(second["txn_p99_ms"] or 0 for second in seconds)
    median = statistics.median(second["txn_p50_ms"] or 0 for second in seconds)
    return f"p50 {median:.1f}, p99 of the median second {statistics.median(tails):.1f} and of the worst {tails[-1]:.1f}"


def processes(cluster: Callable[..., str]) -> list[dict]:
    return json.loads(cluster("status", "--json"))["processes"]


def catch_up(cluster: Callable[..., str], folder: pathlib.Path, away_s: float | None) -> tuple[str, float, float]:
    """Kills a secondary, and starts it again after `away_s`, or at once on an empty disk."""
    name, pid = next((it["name"], it["pid"]) for it in processes(cluster) if it.get("group") == "g0" and it["state"] == "backup")
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(it.get("pid") == pid for it in processes(cluster)))
    if away_s is None:
        shutil.rmtree(folder / name)
    time.sleep(away_s or 0)
    began = time.time()
    cluster("start", name)
    wait_until(lambda: any(it["name"] == name and it["state"] in ("backup", "primary") for it in processes(cluster)))
    ended = time.time()
    if away_s is not None:
        return f"away for {away_s:.0f} s, caught up in {ended - began:.1f} s", began, ended
    copied = sum(file.stat().st_size for file in (folder / name / "store" / "live").iterdir())
    return f"resync, {copied // MIB} MiB in {ended - began:.1f} s, {copied / MIB / (ended - began):.1f} a second", began, ended


def reshape(args: argparse.Namespace, uri: str, cluster: Callable[..., str], folder: pathlib.Path) -> list[tuple[str, float, float]]:
    """Returns each phase's description, start and end."""
    client: pymongo.MongoClient = pymongo.MongoClient(uri)
    phases = []
    for step in args.steps:
        time.sleep(args.calm)
        began = time.time()
        phases.append(("calm", began - args.calm, began))
        if step in ("resync", "away"):
            phases.append(catch_up(cluster, folder, args.away if step == "away" else None))
            continue
        if step == "grow":
            group = cluster("add-group").strip()
            wait_until(lambda: client.admin.command("balancerStatus")["moves"])
            began = ended = time.time()
            while not (status := client.admin.command("balancerStatus"))["balanced"]:
                ended = time.time() if status["moves"] else ended
                time.sleep(0.1)
            moved, rest = held_bytes(client, group), f", swept {time.time() - ended:.1f} s later"
        else:
            moved = held_bytes(client, "g1")
            client.admin.command("removeShard", "g1")
            wait_until(lambda: not client.config.chunks.find_one({"shard": "g1"}))
            ended = time.time()
            wait_until(lambda: client.admin.command("removeShard", "g1")["state"] == "completed")
            rest = f", removed {time.time() - ended:.1f} s later"
        pace = f"{moved // MIB} MiB in {ended - began:.1f} s, {moved / MIB / (ended - began):.1f} a second"
        phases.append((f"{step}, {pace}{rest}", began, ended))
    return phases


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("waybill")
    parser.add_argument("steps", nargs="+", choices=["grow", "drain", "resync", "away"])
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--groups", default="2")
    parser.add_argument("--port", default="7000")
    parser.add_argument("--calm", type=float, default=8, help="seconds before each step")
    parser.add_argument("--away", type=float, default=90)
    parser.add_argument("--memory-mib", type=int)
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    args, bench_args = parser.parse_args(sys.argv[1:split]), sys.argv[split + 1 :]

    with tempfile.TemporaryDirectory() as directory:
        progress, output = pathlib.Path(directory, "progress"), pathlib.Path(directory, "report")

        def cluster(*words: str) -> str:
            command = [args.waybill, "cluster", *words, "--dir", f"{directory}/cluster"]
            return subprocess.run(command, check=True, capture_output=True, text=True).stdout

        settings = (f"--set={setting}" for setting in args.set)
        started = cluster("up", "--groups", args.groups, "--detach", "--port", args.port, *settings)
        uri = next(word for word in started.split() if word.startswith("mongodb://"))
        command = [args.waybill, "bench", "--uri", uri, "--database", "larkspur", "--seconds", "3000", "--keep", "--json"]
        with progress.open("w") as errors, output.open("w") as report_file:
            bench = subprocess.Popen([*command, *bench_args], stdout=report_file, stderr=errors)
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        limits = contextlib.ExitStack()
        try:
            if args.memory_mib:
                nodes = [it["pid"] for it in processes(cluster) if it["name"].startswith("g")]
                limits.enter_context(confined(nodes, args.memory_mib))
            wait_until(lambda: progress.read_text().count("writes/s") >= 3 or bench.poll())
            if bench.poll():
                sys.exit(progress.read_text())
            phases = reshape(args, uri, cluster, pathlib.Path(directory, "cluster"))
            limits.close()
            bench.send_signal(signal.SIGINT)
            bench.wait()
        finally:
            limits.close()
            bench.kill()
            cluster("down")
        report = json.loads(output.read_text())
    for phase, began, ended in phases:
        print(f"{phase}: {describe_tail(report['timeline'], began, ended)}")
    print(*(f"{name}={report[name]:.0f}" for name in ("writes_per_s", "failures", "wrong_answers")))


if __name__ == "__main__":
    main()
