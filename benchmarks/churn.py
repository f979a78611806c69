#!/usr/bin/env python3
"""Churns a cluster whose live data stays the same size, and shows whether memory and disk level off.

    benchmarks/churn.py target/release/waybill --minutes 30 --out churn.jsonl
    benchmarks/churn.py --plot churn.png --out churn.jsonl

Clients insert and delete, update, use each session for one transaction, abort, ask for status, abandon cursors, and
create and drop collections under new names. `--speedup` makes history, receipts, sessions and cursors expire sooner, so
that a short run sees many of their lifetimes.
"""

import argparse
import collections
import itertools
import json
import multiprocessing
import os
import random
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

import pymongo
from bson import Int64, ObjectId

CLIENTS = 4
ROUNDS_PER_SECOND = 25
BATCH = 10
LIVE_PER_CLIENT = 5000
SAMPLE_SECONDS = 10


def document(key):
    return {"_id": key, "status": random.randrange(100), "body": os.urandom(1000)}


def churn(uri, until):
    client = pymongo.MongoClient(uri)
    db = client.churn
    queue, shelf = collections.deque(), []
    began = time.monotonic()
    for turn in itertools.takewhile(lambda _: time.time() < until, itertools.count()):
        # One collection is first in, first out. In the other, documents live for a random time.
        for collection, live, new_key in ((db.queue, queue, ObjectId), (db.shelf, shelf, lambda: os.urandom(12))):
            keys = [new_key() for _ in range(BATCH)]
            collection.insert_many(map(document, keys))
            live.extend(keys)
            if len(live) > LIVE_PER_CLIENT:
                old = [queue.popleft() if live is queue else shelf.pop(random.randrange(len(shelf))) for _ in keys]
                assert collection.bulk_write([pymongo.DeleteOne({"_id": key}) for key in old]).deleted_count == BATCH
        for aborts in (False, False, True):
            with client.start_session() as session:
                session.start_transaction()
                for key in random.sample(shelf, 2):
                    db.shelf.update_one({"_id": key}, {"$inc": {"status": 1}}, session=session)
                session.abort_transaction() if aborts else session.commit_transaction()
                if turn % 25 == 0:
                    number = Int64(session._transaction_id)
                    asked = client.admin.command("transactionStatus", sessionId=session.session_id, transactionNumber=number)
                    assert asked["status"] == ("aborted" if aborts else "committed")
                # The driver would otherwise use it again.
                session._server_session.mark_dirty()
        if turn % 25 == 0:
            assert db.command("find", "shelf", batchSize=2)["cursor"]["id"]
            scratch = db[f"scratch_{ObjectId()}"]
            scratch.insert_one(document(1))
            scratch.drop()
        time.sleep(max(0, began + turn / ROUNDS_PER_SECOND - time.monotonic()))


def sample(processes):
    """For each metric, its greatest value among the processes of each kind."""
    most = collections.defaultdict(float)
    for process in processes:
        kind = "catalog" if process.get("group") == "catalog" else process["kind"]
        page = urllib.request.urlopen(process["http"] + "/metrics", timeout=30).read().decode()
        values = dict(line.split() for line in page.splitlines() if line[0] != "#" and "{" not in line)
        for name in (name for _, series in PANELS for of, name in series if of == kind):
            most[f"{kind} {name}"] = max(most[f"{kind} {name}"], float(values[name]))
    return most


MEMORY = "process_resident_memory_bytes"
PANELS = [
    ("Memory, MiB", [("node", MEMORY), ("catalog", MEMORY), ("router", MEMORY)]),
    ("Disk, MiB", [(kind, f"waybill_{part}_bytes") for kind in ("node", "catalog") for part in ("store", "log")]),
    ("Held by a router", [("router", f"waybill_{it}") for it in ("sessions", "cached_routes", "open_cursors")]),
]


def run(args):
    settings = {"cache_mib": 64, "log_retention_mib": 64, "test_commands": "true", "test_expiry_speedup": args.speedup}
    with tempfile.TemporaryDirectory(prefix="waybill-churn-") as directory, args.out.open("w", buffering=1) as out:

        def cluster(*words):
            command = [args.waybill, "cluster", *words, "--dir", directory]
            return subprocess.run(command, check=True, capture_output=True, text=True).stdout

        cluster("up", "--groups=2", "--detach", "--port", args.port, *(f"--set={k}={v}" for k, v in settings.items()))
        try:
            status = json.loads(cluster("status", "--json"))
            with pymongo.MongoClient(status["uri"]) as client:
                for name in ("queue", "shelf"):
                    client.admin.command("shardCollection", f"churn.{name}", key={"_id": "hashed"})
                    client.churn[name].create_index("status")
            began = time.time()
            until = began + 60 * args.minutes
            clients = [multiprocessing.Process(target=churn, args=(status["uri"], until)) for _ in range(CLIENTS)]
            for client in clients:
                client.start()
            while time.time() < until:
                assert not any(client.exitcode for client in clients), "a client has failed"
                print(json.dumps({"seconds": round(time.time() - began), **sample(status["processes"])}), file=out)
                time.sleep(SAMPLE_SECONDS)
            for client in clients:
                client.join()
        finally:
            cluster("down")


def plot(args):
    from matplotlib.figure import Figure

    samples = [json.loads(line) for line in args.out.read_text().splitlines()]
    figure = Figure(figsize=(11, 3.6), layout="constrained")
    for axes, (title, series) in zip(figure.subplots(1, len(PANELS)), PANELS):
        for kind, name in series:
            values = [sample[f"{kind} {name}"] / (2**20 if "MiB" in title else 1) for sample in samples]
            what = "" if name == MEMORY else name.removeprefix("waybill_").removesuffix("_bytes").replace("_", " ")
            axes.plot([sample["seconds"] / 60 for sample in samples], values, label=f"{kind} {what}")
        axes.set(title=title, xlabel="minutes", ylim=(0, axes.get_ylim()[1] * 1.3))
        axes.legend(frameon=False, ncols=1 + len(series) // 4, fontsize="small", loc="upper left")
    figure.savefig(args.plot, dpi=100)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("waybill", nargs="?", default="target/release/waybill")
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--speedup", type=int, default=10)
    parser.add_argument("--port", default="7000")
    parser.add_argument("--out", type=Path, required=True, help="the samples, as JSON lines")
    parser.add_argument("--plot", type=Path, help="draw the samples of an earlier run here")
    args = parser.parse_args()
    plot(args) if args.plot else run(args)


if __name__ == "__main__":
    main()
