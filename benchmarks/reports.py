"""What four reports at once add to the main job's p99, on the primaries and on the backups.

    python -m benchmarks.reports --rate 2000 --seconds 10 --rounds 3
"""

import argparse
import json
import random
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from pymongo import MongoClient, ReadPreference
from pymongo.collection import Collection

from benchmarks.measure import Load
from drills.cluster import Cluster

REPORTS = 4
REPORT = [{"$group": {"_id": "$carrier", "cents": {"$sum": "$cents"}}}]
PLACES = {"nowhere": None, "primaries": ReadPreference.PRIMARY, "backups": ReadPreference.SECONDARY}


def load_invoices(client: MongoClient, count: int) -> Collection:
    invoices, dice = client.reports.invoices, random.Random(1)
    client.admin.command("shardCollection", invoices.full_name, key={"_id": "hashed"})
    invoices.insert_many({"_id": n, "carrier": n % 12, "cents": n, "notes": dice.randbytes(450).hex()} for n in range(count))
    return invoices


def report_during(job: subprocess.Popen, invoices: Collection, count: int) -> list[float]:
    """How many seconds each took."""
    times = []
    while job.poll() is None:
        began = time.monotonic()
        if sum(row["cents"] for row in invoices.aggregate(REPORT)) != count * (count - 1) // 2:
            raise SystemExit("a report had the wrong total")
        times.append(time.monotonic() - began)
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    defaults = {"groups": 3, "documents": 100_000, "rate": 2000, "seconds": 10, "rounds": 3, "port": 27600}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    p99s: dict[str, list[float]] = {place: [] for place in PLACES}
    times: dict[str, list[float]] = {place: [] for place in PLACES}
    with Cluster(args.port, args.groups) as cluster, ThreadPoolExecutor(REPORTS) as pool:
        invoices = load_invoices(MongoClient(cluster.uri), args.documents)
        argv = Load(args.seconds, rate=args.rate).argv(cluster.uri, [it.pid for it in cluster.status() if it.pid])
        argv.remove("--keep")
        for place, preference in list(PLACES.items()) * args.rounds:
            with subprocess.Popen([*argv, "--docs", "10000"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as job:
                readers = [invoices.with_options(read_preference=preference)] * REPORTS if preference else []
                reports = [pool.submit(report_during, job, reader, args.documents) for reader in readers]
                output, _ = job.communicate()
            if job.returncode:
                raise SystemExit(f"the main job failed: {output[:2000]!r}")
            p99s[place].append(round(json.loads(output)["txn_p99_ms"], 1))
            times[place] += [seconds for report in reports for seconds in report.result()]
    for place in PLACES:
        each = f", {statistics.median(times[place]) * 1000:.0f} ms a report" if times[place] else ""
        print(f"reports on {place}: a move's p99 is {statistics.median(p99s[place])} ms, of {p99s[place]}{each}")


if __name__ == "__main__":
    main()
