#!/usr/bin/env python3
"""How fast a backup, a later one with --since, and a restore run on the main job's documents, and what a backup costs that job.

Rates are of the documents' bytes over the whole command, with its checks. Everything is under TMPDIR.
"""

import argparse
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from drills.cluster import Cluster
from drills.launcher import WAYBILL, free_ports

STRETCH_S = 4


def run(*arguments: object) -> tuple[float, dict[str, tuple[float, float]]]:
    """Gives its seconds, and the megabytes and seconds of each of its stages. It gives way, as if it had a machine of its own."""
    began = time.monotonic()
    done = subprocess.run(["nice", "-n19", WAYBILL, *map(str, arguments)], capture_output=True, text=True, check=False)
    if done.returncode:
        sys.exit(done.stderr)
    stages = re.findall(r"^([\w ]+): \d+ documents, ([\d.]+) MiB in ([\d.]+) s", done.stderr, re.MULTILINE)
    return time.monotonic() - began, {name: (float(mib) * 1.048576, float(seconds)) for name, mib, seconds in stages}


def show(label: str, *arguments: object) -> None:
    seconds, stages = run(*arguments)
    megabytes = stages["Verifying"][0]
    parts = ", ".join(f"{name.lower()} {size:.0f} MB in {took} s" for name, (size, took) in stages.items())
    print(f"{label}: {seconds:.1f} s, {megabytes / seconds:.0f} MB/s ({parts})", flush=True)


def forget_files(directory: Path) -> None:
    """Has the kernel drop the stores' files from its cache."""
    for path in [*directory.rglob("*.blob"), *directory.rglob("*.sst")]:
        try:
            with path.open("rb") as file:
                os.fdatasync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:
            pass


def beside_the_job(bench: subprocess.Popen[str], ways: dict[str, list[str]], out: Path, rounds: int) -> None:
    """Takes turns between calm and each way of running backups back to back, and ends the job."""
    spans: dict[str, list[tuple[float, float]]] = {kind: [] for kind in ways}
    rates: dict[str, list[float]] = {kind: [] for kind in ways}
    for kind, flags in list(ways.items()) * rounds:
        began = time.time()
        while flags and time.time() < began + STRETCH_S:
            seconds, stages = run("backup", *flags, "--out", out)
            rates[kind].append(stages["Verifying"][0] / seconds)
            shutil.rmtree(out)
        time.sleep(max(0, began + STRETCH_S - time.time()))
        spans[kind].append((began, time.time()))
    bench.send_signal(signal.SIGINT)
    report = json.loads(bench.communicate()[0])
    for kind in ways if rounds else ():
        within = [it for it in report["timeline"] if any(began <= it["unix_ms"] / 1000 <= end - 1 for began, end in spans[kind])]
        p99s = [it["txn_p99_ms"] or 0 for it in within]
        pace = statistics.median(rates[kind] or [0])
        print(f"A move's p99, {kind} ({pace:.0f} MB/s): {statistics.median(p99s):.1f} ms in the median second, {max(p99s):.1f} in the worst")
    if report["wrong_answers"]:
        sys.exit(f"The job had {report['wrong_answers']} wrong answers")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=int, default=1)
    parser.add_argument("--docs", type=int, default=300_000, help="3.3 KB each")
    parser.add_argument("--rate", type=int, default=1167, help="writes a second, for each group")
    parser.add_argument("--rounds", type=int, default=1, help="of calm and of backups beside the job")
    parser.add_argument("--cold", action="store_true", help="read the stores from the disk")
    options = parser.parse_args()
    settings = {"cache_mib": 1024, "log_retention_mib": 128}
    has_since = "--since" in subprocess.check_output([WAYBILL, "backup", "--help"], text=True)
    with tempfile.TemporaryDirectory() as directory, free_ports() as port:
        scratch = Path(directory)
        with Cluster(port, options.groups, settings=settings) as old:
            shared, own = (f"mongodb://127.0.0.1:{port + router}/" for router in (0, 1))
            job = ["--uri", shared, f"--docs={options.docs}", f"--rate={options.rate * options.groups}", "--seconds=3600", "--json"]
            with subprocess.Popen([WAYBILL, "bench", *job, "--keep"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as bench:
                next(line for line in bench.stderr or [] if "move p99" in line)
                if options.cold:
                    forget_files(old.directory)
                show("Backup", "backup", "--uri", own, "--out", scratch / "first")
                ways = {"calm": [], "backups through their own router": ["--uri", own], "through the job's": ["--uri", shared]}
                beside_the_job(bench, ways, scratch / "beside", options.rounds)
            if has_since:
                show("With --since", "backup", "--uri", old.uri, "--out", scratch / "second", "--since", scratch / "first")
        with Cluster(port, options.groups, settings=settings) as new:
            show("Restore", "restore", "--uri", new.uri, "--from", scratch / "first")


if __name__ == "__main__":
    main()
