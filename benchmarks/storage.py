#!/usr/bin/env python3
"""What the main job costs the store: CPU by thread, bytes written, space and memory, and how steady the tail is.

    benchmarks/storage.py target/release/waybill --set cache_mib=64 -- --docs 400000 --rate 8000 --seconds 600

What follows `--` goes to `waybill bench`. With --beside, a pymongo client does other work meanwhile.
"""

import argparse
import collections
import itertools
import json
import os
import pathlib
import statistics
import subprocess
import sys
import tempfile
import threading
import time

KINDS = {"rocksdb:high": "flush", "rocksdb:low": "compact", "log": "log", "store-writer": "apply", "store-upkeep": "fold"}
DATABASE = "larkspur"
MIB = 1 << 20


def sample(processes):
    """Totals so far: CPU microseconds and bytes written for each kind of thread, and the largest node's memory."""
    cpu, written, resident = collections.Counter(), collections.Counter(), 0
    loops = {}
    for process in processes:
        root = pathlib.Path(f"/proc/{process['pid']}")
        is_node = b"\0router\0" not in (root / "cmdline").read_bytes()
        resident = max(resident, is_node * int((root / "statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE"))
        if process.get("state") == "primary":
            loops[process["name"]] = int((root / "schedstat").read_text().split()[0]) / 1e6
        for task in (root / "task").iterdir():
            try:
                role = ("primary" if process["state"] == "primary" else "backup") if is_node else "router"
                kind = KINDS.get((task / "comm").read_text().strip(), role)
                cpu[kind] += int((task / "schedstat").read_text().split()[0]) / 1000
                written[kind] += int((task / "io").read_text().split()[3])
            except OSError:
                pass  # The thread has ended.
    totals = {"cpu": cpu, "written": written, "resident": resident, "loop_ms": loops, "machine": machine()}
    return {"ms": time.time() * 1000, **totals}


def machine():
    """Totals that tell a slower machine from a slower server: time stolen by its host, and its disk's work."""
    ticks = [int(word) for word in pathlib.Path("/proc/stat").read_text().split()[1:9]]
    totals = collections.Counter(stolen=ticks[7], busy=sum(ticks) - ticks[3] - ticks[4])
    for line in pathlib.Path("/proc/diskstats").read_text().splitlines():
        totals.update(reads=int(line.split()[3]), writes=int(line.split()[7]), write_ms=int(line.split()[10]))
    return totals


def work_beside(kind, uri, stop, rounds):
    import pymongo

    database = pymongo.MongoClient(uri)[DATABASE]
    filler = [os.urandom(3300) for _ in range(10_000)]
    for turn in itertools.count():
        began = time.time()
        if kind == "insert":
            database.bulk.insert_many({"_id": turn * len(filler) + n, "body": body} for n, body in enumerate(filler))
        elif kind == "count":
            database.shipments.count_documents({})
        elif kind == "filter":
            database.shipments.find_one({"contents.sku": -1})
        elif kind == "export":
            collections.deque(database.customs.find_raw_batches(), maxlen=0)
        elif kind == "index":
            database.shipments.drop_index(database.shipments.create_index("depot"))
        rounds.append(time.time() - began)
        if stop.is_set():
            return


def describe_tail(seconds):
    tails = sorted(second["txn_p99_ms"] or 0 for second in seconds)
    median = statistics.median(second["txn_p50_ms"] or 0 for second in seconds)
    return f"p50 {median:.1f}, p99 of the median second {statistics.median(tails):.1f} and of the worst {tails[-1]:.1f}"


def describe(report, samples, directory):
    def spent(what, began_ms, seconds):
        first = min(samples[:-1], key=lambda s: abs(s["ms"] - began_ms))
        later = (s for s in samples if s["ms"] > first["ms"])
        last = min(later, key=lambda s: abs(s["ms"] - began_ms - seconds * 1000))
        writes = report["writes_per_s"] * (last["ms"] - first["ms"]) / 1000
        return {kind: round((last[what][kind] - first[what][kind]) / writes) for kind in sorted(last[what])}

    began, timeline = report["started_unix_ms"], report["timeline"][: int(report["seconds"])]
    names = "writes_per_s writes_per_server_cpu_s txn_p50_ms txn_p99_ms txn_p999_ms failures wrong_answers load_s"
    print(*(f"{name}={report[name]:.1f}" for name in names.split()))
    written = spent("written", began, report["seconds"])
    print("  us/write", spent("cpu", began, report["seconds"]), "B/write", {k: written.get(k) for k in KINDS.values()})
    stored = sum(file.stat().st_size for file in directory.glob("**/store/live/*") if file.exists())
    print(f"  stores {stored // MIB} MiB, largest node {max(s['resident'] for s in samples) // MIB} MiB;", end=" ")
    print(describe_tail(timeline))
    if len(report["minutes"]) < 2:
        return
    for number, minute in enumerate(report["minutes"]):
        by_kind = spent("cpu", began + number * 60_000, 60)
        store = sum(by_kind.get(kind, 0) for kind in KINDS.values())
        cpu = f"{sum(by_kind.values())} (store {store}, compaction {by_kind.get('compact', 0)})"
        tail = "/".join(f"{minute[f'txn_{name}_ms']:.1f}" for name in ("p50", "p99", "p999"))
        first, last = (min(samples, key=lambda s: abs(s["ms"] - began - n * 60_000)) for n in (number, number + 1))
        used = last["machine"] - first["machine"]
        host = f"{used['stolen'] / used['busy']:.0%} stolen, {used['write_ms'] / max(used['writes'], 1):.2f} ms a disk write"
        busiest = max(ms - first["loop_ms"][name] for name, ms in last["loop_ms"].items()) / (last["ms"] - first["ms"])
        print(f"  minute {number + 1}: {cpu} us/write, {last['resident'] // MIB} MiB, p50/p99/p99.9 {tail};", end=" ")
        print(f"the busiest primary's thread {busiest:.0%} busy; {host}, {used['reads'] // 60} disk reads a second")

    def upkeep_us(second):
        cpu = spent("cpu", second["unix_ms"], 1)
        return cpu.get("flush", 0) + cpu.get("compact", 0)

    ranked = sorted(((upkeep_us(second), second) for second in timeline[1:-1]), key=lambda pair: pair[0])
    print("  seconds in fifths, by the CPU that flushes and compactions took:")
    for fifth in range(5):
        costs, seconds = zip(*ranked[fifth * len(ranked) // 5 : (fifth + 1) * len(ranked) // 5], strict=True)
        late = sum(second["txns_over_25_ms"] for second in seconds) / sum(second["txns_due"] for second in seconds)
        print(f"    {costs[0]} to {costs[-1]} us/write: {late:.2%} over 25 ms, {describe_tail(seconds)}")


def total_terms(processes: list[dict]) -> int:
    return sum(process["term"] for process in processes if process.get("state") == "primary")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("waybill")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--groups", default="5")
    parser.add_argument("--port", default="7000")
    parser.add_argument("--beside", nargs="+", default=[], choices=["count", "filter", "export", "index", "insert"])
    parser.add_argument("--report", type=pathlib.Path, help="where to keep the JSON report")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    args, bench_args = parser.parse_args(sys.argv[1:split]), sys.argv[split + 1 :]

    with tempfile.TemporaryDirectory() as directory:

        def cluster(*words):
            command = [args.waybill, "cluster", *words, "--dir", directory]
            return subprocess.run(command, check=True, capture_output=True, text=True).stdout

        settings = (f"--set={setting}" for setting in args.set)
        started = cluster("up", "--groups", args.groups, "--detach", "--port", args.port, *settings)
        try:
            uri = next(word for word in started.split() if word.startswith("mongodb://"))
            processes = json.loads(cluster("status", "--json"))["processes"]
            pids = ",".join(str(process["pid"]) for process in processes)
            command = [args.waybill, "bench", "--uri", uri, "--pids", pids, "--database", DATABASE, "--keep", "--json"]
            with tempfile.TemporaryFile() as output:
                bench = subprocess.Popen([*command, "--quiet", *bench_args], stdout=output)
                spells, samples = [], []
                others = threading.Thread(target=take_turns, args=(args.beside, uri, spells))
                others.start()
                while bench.poll() is None:
                    samples.append(sample(processes))
                    time.sleep(1)
                others.join()
                output.seek(0)
                report = json.load(output)
            if args.report:
                args.report.write_text(json.dumps(report))
            describe(report, samples, pathlib.Path(directory))
            logs = [*pathlib.Path(directory).glob("*.log"), *pathlib.Path(directory).glob("logs/*")]
            print("  ranges moved:", sum(log.read_text().count("a move has begun") for log in logs))
            print("  elections:", total_terms(json.loads(cluster("status", "--json"))["processes"]) - total_terms(processes))
            for kind, began, ended, rounds in spells:
                seconds = [second for second in report["timeline"] if began <= second["unix_ms"] / 1000 <= ended - 1]
                pace = f"; {statistics.mean(rounds):.2f} s a round" if rounds else ""
                print(f"  beside {kind}: {describe_tail(seconds) if seconds else 'after the run'}{pace}")
        finally:
            cluster("down")


def take_turns(kinds, uri, spells):
    """Once moves have begun, gives eight seconds to nothing and then to each kind of work."""
    if not kinds:
        return
    import pymongo

    pallets = pymongo.MongoClient(uri)[DATABASE].pallets
    while not pallets.find_one({"revision": {"$gt": 0}}):
        time.sleep(2)
    time.sleep(2)
    for kind in ["nothing", *kinds]:
        began, stop, rounds = time.time(), threading.Event(), []
        threading.Timer(8, stop.set).start()
        if kind == "nothing":
            stop.wait()
        else:
            work_beside(kind, uri, stop, rounds)
        spells.append((kind, began, time.time(), rounds))


if __name__ == "__main__":
    main()
