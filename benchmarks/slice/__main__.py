"""Runs the slice: `make slice ARGS="--round-trip-ms 3 --hub-cores 2.67"`. It needs root. The last line is JSON.

The binary is `$WAYBILL`, or else the release build. It exits 1 on a wrong answer, or an audit that did not end cleanly.
"""

import argparse
import json
import os
import sys
import tempfile
from typing import Any

from benchmarks.slice import cores, network
from benchmarks.slice.parts import BUSIEST_MOVES_PER_S, PARTS
from benchmarks.slice.run import run_part

PHASES = ("queued", "reruns", "pallet", "stock", "rest", "commit")


def positive(text: str) -> float:
    if not 0 < (number := float(text)) < float("inf"):
        raise argparse.ArgumentTypeError("it must be above 0")
    return number


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="make slice", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    parser.add_argument("--round-trip-ms", type=positive, default=1, help="between any two of the cluster's processes")
    parser.add_argument("--multiple", type=positive, default=1, help="of the peak")
    parser.add_argument("--hub-cores", type=positive, default=3, help="for the hub's primary; a fraction slows its deciding thread")
    parser.add_argument("--busiest", type=float, help="the busiest item's moves a second; 0 makes items even (default: its true rate)")
    parser.add_argument("--seconds", type=int, default=20, help="measured in each part, after a warm-up")
    parser.add_argument("--clients", type=int, default=10_000)
    parser.add_argument("--data", default="/dev/shm", help="the directory for the clusters' data; name a disk's for real syncs")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="a setting for every process")
    options = parser.parse_args()
    if options.busiest is None:
        options.busiest = BUSIEST_MOVES_PER_S * options.multiple
    return options


def show(name: str, part: dict[str, Any]) -> None:
    def pairs(values: dict[str, float | None], form: str) -> str:
        return ", ".join(f"{key} {value:{form}}" for key, value in values.items() if value is not None)

    rates = {kind: part[f"{kind}_per_s"] for kind in ("writes", "reads", "txns", "txns_offered", "busiest_txns")}
    print(f"{name}: a second, {pairs(rates, ',.0f')}")
    print(f"  move, ms: p50 {part['txn_p50_ms']:.1f}, p99 {part['txn_p99_ms']:.1f}; {part['txn_retries']} reruns", end="; ")
    print(f"backlog at the end {part['backlog_at_end']}; round trip {pairs(part['round_trip_ms'], '.2f')}")
    print(f"  {'':18}{'total':>8}" + "".join(f"{phase:>8}" for phase in PHASES))
    for kind in ("other_items", "busiest_item"):
        for label, band in (("p50", "median"), ("p99", "p99")):
            times = [part[kind][f"{label}_ms"], *(part[kind][f"{band}_phases_ms"][phase] for phase in PHASES)]
            print(f"  {kind:13}{label:5}" + "".join(f"{time:8.1f}" for time in times))
    each = {kind: part[f"{kind}_per_write"] for kind in ("requests", "packets", "entries", "syncs")}
    print(f"  for each write: {pairs(each, '.2f')} ({pairs(part['packets_per_write_by_path'], '.1f')})")
    print(f"  primary, a second: {pairs(part['primary_per_s'], ',.0f')}")
    for process in ("primary", "router"):
        loads = [f"{load['thread']} {load['running']:.0%} (+{load['waiting']:.0%} waiting)" for load in part["threads"][process]]
        print(f"  {process} threads: {', '.join(loads)}; {part['wake_ups_per_s'][process]:,.0f} wake-ups a second")
    loads = [f"{use} {load['mean']:.0%} ({load['max']:.0%})" for use, load in part["cores"].items()]
    print(f"  cores' load, and the busiest's: {', '.join(loads)}; {part['cores_stolen']:.2f} cores stolen by the host")
    sys.stdout.flush()


def headline(parts: dict[str, dict[str, Any]]) -> dict[str, Any]:
    """Each figure comes from the part in which it is true to full size, if that part ran."""
    of_groups = parts.get("groups") or next(iter(parts.values()))
    of_router = parts.get("router") or of_groups
    routers_packets, members_packets = of_router["packets_per_write_by_path"], of_groups["packets_per_write_by_path"]
    return {
        **{key: of_groups[key] for key in ("txn_p50_ms", "txn_p99_ms", "entries_per_write", "syncs_per_write")},
        "requests_per_write": of_router["requests_per_write"],
        "packets_per_write": routers_packets["to_nodes"] + routers_packets["to_routers"] + members_packets["between_members"],
        **{key: sum(part[key] for part in parts.values()) for key in ("failures", "wrong_answers")},
    }


def main() -> int:
    options = parse_options()
    network.enter_namespace()
    tempfile.tempdir = options.data
    if len(os.sched_getaffinity(0)) < cores.CORES_NEEDED:
        print(f"With fewer than {cores.CORES_NEEDED} cores, processes share them, so trust only the counts.", file=sys.stderr)

    parts = {}
    for name in options.parts:
        parts[name] = run_part(PARTS[name], options)
        show(name, parts[name])
    print(json.dumps({"round_trip_ms": options.round_trip_ms, "multiple": options.multiple, "parts": parts, **headline(parts)}))
    return int(any(part["wrong_answers"] or part["audit_error"] for part in parts.values()))


sys.exit(main())
