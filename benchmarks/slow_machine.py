"""Slows one primary's machine under the main job, and prints a move's p99 before, and from ten seconds after.

    WAYBILL=target/release/waybill python -m benchmarks.slow_machine delay    # needs nftables, and root

It exits 1 if the second is over 1.5 times the first. The times need a quiet machine.
"""

import argparse
import contextlib
import json
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator

from benchmarks.full_size.faults import sleep_until, start_of
from drills.chaos.delay import delayed
from drills.cluster import Cluster, Process
from drills.launcher import send

# A warm-up, the usual, the time for recovery, and what follows it. The fault begins with the third.
STEPS_S = (6, 10, 10, 10)
SLOWDOWN_MAX = 1.5
# Each way, so that a round trip has 20 ms more.
DELAY_S = 0.01
# A machine at a tenth of its speed runs for a tenth of each such period.
PERIOD_S = 0.02


@contextlib.contextmanager
def throttled(machine: list[Process]) -> Iterator[None]:
    pids, stop = [process.pid for process in machine if process.pid], threading.Event()

    def throttle() -> None:
        while not stop.wait(0.1 * PERIOD_S):
            send(pids, signal.SIGSTOP)
            time.sleep(0.9 * PERIOD_S)
            send(pids, signal.SIGCONT)

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        stop.set()
        thread.join()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("fault", choices=("delay", "tenth-speed"))
    parser.add_argument("--port", type=int, default=27700)
    parser.add_argument("--rate", type=int, default=600)
    parser.add_argument("--job", default="target/benchmarks/stock-driver")
    options = parser.parse_args()
    with Cluster(options.port, groups=6, settings={"cache_mib": 64}) as cluster:
        cluster.down()
        cluster.run("up", "--detach", "--zones")
        cluster.wait_until_healthy()
        # The primaries spread meanwhile.
        time.sleep(8)
        command = [options.job, "--uri", cluster.uri, "--database", "slow", "--rate", str(options.rate), "--docs", "10000", "--even-items"]
        with subprocess.Popen([*command, "--steps", ",".join(f"1x{seconds}" for seconds in STEPS_S)], stdout=subprocess.PIPE) as job:
            sleep_until(start_of(cluster.uri, "slow") + sum(STEPS_S[:2]))
            slow = cluster.primary("g0")
            others = [process for process in cluster.status() if process.name != slow.name]
            with delayed(cluster.firewall, [slow], others, DELAY_S) if options.fault == "delay" else throttled([slow]):
                report = json.loads(job.communicate()[0])
                last = cluster.primary("g0")
    usual, meanwhile, afterwards = (step["operations"]["move"]["p99_ms"] for step in report["steps"][1:])
    print(f"A move's p99 was {usual:.1f} ms, then {meanwhile:.1f}, then {afterwards:.1f}, with {report['failures']} failures.")
    print("Each second's:", *(round(second["txn_p99_ms"]) for second in report["timeline"][sum(STEPS_S[:2]) :]))
    print(f"{slow.name} led in term {slow.term}, and {last.name} leads in term {last.term}.")
    return job.returncode or int(afterwards > SLOWDOWN_MAX * usual)


if __name__ == "__main__":
    sys.exit(main())
