"""The main job on five groups, with its busiest item as busy as at the full peak, and nodes and routers 1 ms apart.

    python -m benchmarks.busiest_item --busiest 189 378 --drivers bench stock

It needs root, and prints a line for each run. The load generator is beside the routers, with no delay.
"""

import argparse
import json
import statistics
import subprocess

from benchmarks.measure import WAYBILL, Load, System
from benchmarks.round_trips import one_millisecond_apart


def run(system: System, load: Load, busiest: int) -> dict:
    with system.cluster() as cluster, one_millisecond_apart(cluster, with_routers=True) as round_trips_ms:
        argv = [*load.argv(cluster.uri, [process.pid for process in cluster.status()]), "--busiest", str(busiest)]
        report = json.loads(subprocess.run(argv, stdout=subprocess.PIPE, check=True).stdout)
    item, round_trips_ms = report["operations"]["move_of_busiest_item"], statistics.quantiles(round_trips_ms, n=100)
    figures = {
        "writes_per_s": [report["writes_per_s"]],
        "move_ms": [report[f"txn_{name}_ms"] for name in ("p50", "p99", "p999")],
        "item_ms": [item[f"{name}_ms"] for name in ("p50", "p99", "p999")],
        "round_trip_ms": [round_trips_ms[49], round_trips_ms[98]],
        "reruns_failures": [report["txn_retries"], report["failures"]],
    }
    return {name: [round(value, 1) for value in values] for name, values in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--busiest", type=int, nargs="+", default=[189, 378], help="the item's moves a second")
    parser.add_argument("--drivers", nargs="+", choices=["bench", "stock"], default=["bench"])
    parser.add_argument("--rate", type=int, default=20_000, help="writes a second")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--port", type=int, default=27217)
    args = parser.parse_args()
    for driver in args.drivers:
        for busiest in args.busiest:
            load = Load(args.seconds, rate=args.rate, driver=driver)
            figures = run(System("waybill", args.port, WAYBILL), load, busiest)
            print(driver, busiest, json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
