"""Offers a cluster more than it can do, in several ways, through the Go job: `make drill NAME=overload ARGS="--stages burst"`.

Each stage has a cluster of its own, and every run of the job ends with its audit. It needs root, and ten quiet cores for its times.
The last line is JSON. It exits 1 on a wrong answer, a failed audit, or a target that is missed.
"""

import argparse
import json
import sys
import tempfile

from benchmarks.slice import network
from drills import launcher
from drills.overload.stages import STAGES, Targets
from drills.staging import Broken, say


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--stages", nargs="+", choices=STAGES, default=list(STAGES))
    parser.add_argument("--crowds", nargs="+", type=int, default=[500, 4000, 16_000], help="the numbers of clients for goodput")
    parser.add_argument("--clients", type=int, default=10_000, help="for the other stages")
    parser.add_argument("--seconds", type=int, default=6, help="measured at each load, after a warm-up")
    parser.add_argument("--peak", type=int, help="writes a second, for the burst and the pause (default: 70%% of the most that holds the p99)")
    parser.add_argument("--data", default="/dev/shm", help="the directory for the clusters' data; name a disk's for real syncs")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for every process")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    launcher.run("make", "--directory", launcher.REPOSITORY, "go-tools", timeout_s=600)
    network.enter_namespace()
    tempfile.tempdir = options.data
    figures, targets = {}, Targets()
    try:
        for name in options.stages:
            figures[name] = STAGES[name](options, targets)
            say(f"{name}: {json.dumps(figures[name])}")
    except Broken as error:
        print(json.dumps({"ok": False, "broken": str(error), **figures}))
        return 1
    print(json.dumps({"ok": not targets.missed, "missed": targets.missed, **figures}))
    return int(bool(targets.missed))


sys.exit(main())
