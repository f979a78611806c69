"""Floods one group whose members share a processor, until it turns work away.

    target/benchmarks/venv/bin/python -m benchmarks.shedding

The main job alone seldom gets that far, since each connection has one request in flight. Beside the flood, a stock
driver shows the errors that applications get.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import json
import os
import subprocess
import threading

import pymongo

from benchmarks.measure import WAYBILL, watching_memory
from drills.cluster import Cluster

PROBES = 64


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--port", type=int, default=27600)
    parser.add_argument("--generators", type=int, default=4)
    parser.add_argument("--clients", type=int, default=15_000, help="for each generator")
    parser.add_argument("--rate", type=int, default=6000, help="for each generator")
    parser.add_argument("--seconds", type=int, default=30)
    options = parser.parse_args()

    with Cluster(options.port, groups=1, routers=6, settings={"cache_mib": 64}) as cluster:
        for member in cluster.members("g0"):
            for thread in os.listdir(f"/proc/{member.pid}/task"):
                os.sched_setaffinity(int(thread), {min(os.sched_getaffinity(0))})
        (calm,) = run_generators(cluster, 1, "--rate", 0, "--clients", 512, "--seconds", options.seconds)
        print("512 clients, writes/s every 5 s:", *writes_every_5_s([calm]))
        flood = ["--rate", options.rate, "--clients", options.clients, "--seconds", options.seconds, "--timeout", 10]
        with watching_memory([process.pid for process in cluster.status()]) as memory, probing(cluster) as answers:
            reports = run_generators(cluster, options.generators, *flood)

    print("Flooded, writes/s every 5 s:", *writes_every_5_s(reports))
    print("MiB of all servers, every 5 s:", *(round(mib) for mib in memory[::10]))
    errors = collections.Counter()
    for report in reports:
        errors.update({cause: error["count"] for cause, error in report["errors"].items()})
    print("After the generators' retries:", dict(errors))
    print("Wrong answers:", sum(report["wrong_answers"] for report in reports), end="; ")
    print("unfinished audits:", sum(bool(report["audit"]["error"]) for report in reports))
    print("pymongo:", dict(collections.Counter(answers)))


def writes_every_5_s(reports: list[dict]) -> list[int]:
    seconds = zip(*(report["timeline"] for report in reports), strict=True)
    writes = [sum(part["writes"] for part in second) for second in seconds]
    return [sum(writes[at : at + 5]) // 5 for at in range(0, len(writes), 5)]


def run_generators(cluster: Cluster, count: int, *arguments) -> list[dict]:
    def run(_) -> dict:
        argv = [WAYBILL, "bench", "--json", "--quiet", "--keep", "--uri", cluster.uri, "--docs", 5000, "--threads", 4]
        return json.loads(subprocess.run([str(word) for word in [*argv, *arguments]], stdout=subprocess.PIPE).stdout)

    with concurrent.futures.ThreadPoolExecutor(count) as pool:
        return list(pool.map(run, range(count)))


class Answers(pymongo.monitoring.CommandListener):
    """How each attempt ended, including those that the driver repeats by itself."""

    def __init__(self):
        self.seen = []

    def started(self, event) -> None:
        pass

    def succeeded(self, event) -> None:
        codes = [str(error["code"]) for error in event.reply.get("writeErrors", [])]
        self.seen.append(" ".join([event.command_name, *(codes or ["ok"]), *event.reply.get("errorLabels", [])]))

    def failed(self, event) -> None:
        labels = event.failure.get("errorLabels", [])
        self.seen.append(" ".join([event.command_name, str(event.failure.get("code")), *labels]))


@contextlib.contextmanager
def probing(cluster: Cluster):
    """Yields a list that fills with the answers to a stock driver's reads and writes."""
    answers, stop = Answers(), threading.Event()
    probes = pymongo.MongoClient(cluster.uri, event_listeners=[answers]).probe.probes
    probes.insert_one({})

    def probe() -> None:
        while not stop.wait(0.5):
            for operation in (probes.find_one, lambda: probes.insert_one({})):
                with contextlib.suppress(pymongo.errors.PyMongoError):
                    operation()

    with concurrent.futures.ThreadPoolExecutor(PROBES) as pool:
        running = [pool.submit(probe) for _ in range(PROBES)]
        try:
            yield answers.seen
        finally:
            stop.set()
    for future in running:
        future.result()


if __name__ == "__main__":
    main()
