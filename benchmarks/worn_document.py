#!/usr/bin/env python3
"""Times reads of a document that was updated a million times against those of a new one.

    benchmarks/worn_document.py target/release/waybill

Every update changes an indexed field. The reads are timed at once, on a new primary, and after history has expired.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time

import pymongo

HISTORY_S = 300
READS = {
    "key": lambda shipments: shipments.find_one({"_id": 1}),
    "index": lambda shipments: list(shipments.find({"customer": 7}).sort("scannedAt")),
    "index backwards": lambda shipments: list(shipments.find({"customer": 7}).sort("scannedAt", -1)),
    "scan": lambda shipments: list(shipments.find()),
    "scan backwards": lambda shipments: list(shipments.find().sort("_id", -1)),
}


def time_reads(when, database):
    print(f"{when}; ms for the first read / the median of 20")
    for name, read in READS.items():
        line = f"  {name:16}"
        for shipments in (database.new, database.worn):
            times = []
            for _ in range(20):
                began = time.perf_counter()
                assert read(shipments)
                times.append((time.perf_counter() - began) * 1000)
            line += f"{shipments.name:>6} {times[0]:7.2f} / {statistics.median(times):6.2f}"
        print(line, flush=True)


def measure(database, cluster):
    for shipments in (database.new, database.worn):
        shipments.create_index([("customer", 1), ("scannedAt", 1)])
        shipments.insert_many({"_id": n, "customer": 7, "scannedAt": 0, "body": os.urandom(3300)} for n in range(3))
    for _ in range(100):
        database.worn.bulk_write([pymongo.UpdateOne({"_id": 1}, {"$inc": {"scannedAt": 1}})] * 10_000)
    expires = time.time() + HISTORY_S + 5
    assert database.worn.find_one({"_id": 1})["scannedAt"] == 1_000_000
    time_reads("At once", database)

    processes = json.loads(cluster("status", "--json"))["processes"]
    os.kill(next(p["pid"] for p in processes if p["state"] == "primary" and "g0" in p["name"]), signal.SIGKILL)
    database.other.insert_one({})
    time_reads("On a new primary", database)

    time.sleep(expires - time.time())
    # Other writes, to bring on the compactions that sweep old versions away.
    for _ in range(100):
        database.other.insert_many({"body": os.urandom(3300)} for _ in range(1000))
    time.sleep(20)
    time_reads("After history has expired", database)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("waybill")
    parser.add_argument("--port", default="7000")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:

        def cluster(*words):
            command = [args.waybill, "cluster", *words, "--dir", directory]
            return subprocess.run(command, check=True, capture_output=True, text=True).stdout

        started = cluster("up", "--groups=1", "--detach", "--port", args.port, "--set=cache_mib=64")
        try:
            uri = next(word for word in started.split() if word.startswith("mongodb://"))
            measure(pymongo.MongoClient(uri).larkspur, cluster)
        finally:
            cluster("down")


if __name__ == "__main__":
    main()
