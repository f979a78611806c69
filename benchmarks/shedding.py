"""Floods one group whose members share a processor, until it turns work away.

    target/benchmarks/venv/bin/python -m benchmarks.shedding

The main job alone seldom gets that far, since each connection has one request in flight. Beside the flood, a stock
driver with its retries turned off shows the errors that applications get.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import json
import os
import subprocess
import threading
import time

import pymongo

from benchmarks.measure import WAYBILL, watching_memory
from drills.cluster import Cluster

PROBES = 16


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--port", type=int, default=27600)
    parser.add_argument("--generators", type=int, default=2)
    parser.add_argument("--clients", type=int, default=15_000, help="for each generator")
    parser.add_argument("--rate", type=int, default=10_000, help="for each generator")
    parser.add_argument("--seconds", type=int, default=30)
    options = parser.parse_args()

    with Cluster(options.port, groups=1, routers=4) as cluster:
        for member in cluster.members("g0"):
            for thread in os.listdir(f"/proc/{member.pid}/task"):
                os.sched_setaffinity(int(thread), {min(os.sched_getaffinity(0))})
        (calm,) = run_generators(cluster, 1, "--rate", 0, "--clients", 512, "--seconds", 5)
        print(f"512 clients, flat out: {calm['writes_per_s']:.0f} writes/s")
        flood = ["--rate", options.rate, "--clients", options.clients, "--seconds", options.seconds, "--timeout", 10]
        with watching_memory([process.pid for process in cluster.status()]) as memory, probing(cluster) as answers:
            reports = run_generators(cluster, options.generators, *flood)

    seconds = zip(*(report["timeline"] for report in reports), strict=True)
    writes = [sum(part["writes"] for part in second) for second in seconds]
    print("Flooded, writes/s every 5 s:", *(sum(writes[at : at + 5]) // 5 for at in range(0, len(writes), 5)))
    print("MiB of all servers, every 5 s:", *(round(mib) for mib in memory[::10]))
    errors = collections.Counter()
    for report in reports:
        errors.update({cause: error["count"] for cause, error in report["errors"].items()})
    print("After the generators' retries:", dict(errors))
    print("Wrong answers:", sum(report["wrong_answers"] for report in reports), end="; ")
    print("unfinished audits:", sum(bool(report["audit"]["error"]) for report in reports))
    print("pymongo:", dict(collections.Counter(answers)))


def run_generators(cluster: Cluster, count: int, *arguments) -> list[dict]:
    def run(_) -> dict:
        argv = [WAYBILL, "bench", "--json", "--quiet", "--keep", "--uri", cluster.uri, "--docs", 5000, "--threads", 4]
        return json.loads(subprocess.run([str(word) for word in [*argv, *arguments]], stdout=subprocess.PIPE).stdout)

    with concurrent.futures.ThreadPoolExecutor(count) as pool:
        return list(pool.map(run, range(count)))


@contextlib.contextmanager
def probing(cluster: Cluster):
    """Yields a list that fills with how each of a stock driver's reads and writes ended."""
    answers, stop = [], threading.Event()
    probes = pymongo.MongoClient(cluster.uri, retryReads=False, retryWrites=False).probe.probes
    probes.insert_one({})
    operations = {"find": probes.find_one, "insert": lambda: probes.insert_one({})}

    def probe() -> None:
        while not stop.is_set():
            for name, operation in operations.items():
                try:
                    operation()
                    answers.append(f"{name} ok")
                except pymongo.errors.PyMongoError as error:
                    labels = (getattr(error, "details", None) or {}).get("errorLabels", [])
                    answers.append(" ".join([name, str(getattr(error, "code", type(error).__name__)), *labels]))
            time.sleep(0.5)

    with concurrent.futures.ThreadPoolExecutor(PROBES) as pool:
        running = [pool.submit(probe) for _ in range(PROBES)]
        try:
            yield answers
        finally:
            stop.set()
    for future in running:
        future.result()


if __name__ == "__main__":
    main()
