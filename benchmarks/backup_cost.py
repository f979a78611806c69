#!/usr/bin/env python3
"""Runs the main job, with backups running back to back in every other stretch of it, and compares the stretches.

    benchmarks/backup_cost.py target/release/waybill --rate 6000
"""

import argparse
import json
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

STRETCH_S = 12
KINDS = {"none": None, "default": [], "20 MiB/s": ["--mib-per-s", "20"]}


def back_up_for_a_stretch(waybill, uri, out, flags):
    """Returns the MiB a second that it last reported."""
    end, pace = time.time() + STRETCH_S, None
    while time.time() < end:
        command = [waybill, "backup", "--uri", uri, "--out", out, *flags]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as backup:
            for line in backup.stderr:
                if not line.startswith("Backing up") or time.time() >= end:
                    break
                pace = next((float(part.split()[0]) for part in line.split(", ") if "MiB/s" in part), pace)
            backup.kill()
        shutil.rmtree(out)
    return pace


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("waybill")
    parser.add_argument("--rate", default="6000")
    parser.add_argument("--docs", default="300000")
    parser.add_argument("--port", default="27017")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    waybill, stretches = options.waybill, []
    with tempfile.TemporaryDirectory() as directory:
        cluster, out = ["--dir", Path(directory, "cluster")], Path(directory, "backup")
        subprocess.run([waybill, "cluster", "up", *cluster, "--port", options.port, "--detach"], check=True)
        try:
            uri = json.loads(subprocess.check_output([waybill, "cluster", "status", *cluster, "--json"]))["uri"]
            job = ["--uri", uri, "--rate", options.rate, "--docs", options.docs, "--seconds", "3600", "--json", "--keep"]
            bench = subprocess.Popen([waybill, "bench", *job], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            next(line for line in bench.stderr if "move p99" in line)
            time.sleep(STRETCH_S)
            for kind, flags in list(KINDS.items()) * options.rounds:
                began = time.time()
                pace = time.sleep(STRETCH_S) if flags is None else back_up_for_a_stretch(waybill, uri, out, flags)
                stretches.append((kind, began, time.time(), pace))
            bench.send_signal(signal.SIGINT)
            report = json.loads(bench.communicate()[0])
            subprocess.run([waybill, "backup", "--uri", uri, "--out", out], check=True)
            subprocess.run([waybill, "restore", "--uri", uri, "--from", out, "--drop"], check=True)
        finally:
            subprocess.run([waybill, "cluster", "down", *cluster], check=True)
    print({name: report[name] for name in ("failures", "wrong_answers")})
    for kind in KINDS:
        own = [stretch for stretch in stretches if stretch[0] == kind]
        within = lambda second: any(began <= second["unix_ms"] / 1000 <= end - 1 for _, began, end, _ in own)
        seconds = list(filter(within, report["timeline"]))
        median = lambda field: statistics.median(second[field] or 0 for second in seconds)
        slow = sum(second["txns_over_25_ms"] for second in seconds) / sum(second["txns_due"] for second in seconds)
        print(
            f"{kind:9} {statistics.mean(second['writes'] for second in seconds):6.0f} writes/s, median second's move"
            f" p50 {median('txn_p50_ms'):.1f} ms, p99 {median('txn_p99_ms'):.1f} ms, {slow:.2%} over 25 ms;"
            f" backup MiB/s {[pace for *_, pace in own]}"
        )


if __name__ == "__main__":
    main()
