#!/usr/bin/env python3
"""The main job on one group whose nodes have less memory than data, page cache included. Needs root.

    cc -O2 benchmarks/slow_disk.c $(pkg-config --cflags --libs fuse3) -o target/slow_disk
    benchmarks/beyond_memory.py target/release/waybill --memory-mib 512 --slow-disk target/slow_disk --delay-us 1000 \\
        -- --docs 650000 --rate 2300 --seconds 60

What follows `--` goes to `waybill bench`. Leave out --memory-mib for the same run on cached data.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

MIB = 1 << 20
DISK_BYTES = 16 << 30


def run(*words):
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True).stdout.strip()


@contextlib.contextmanager
def slow_disk(program, directory, delay_us):
    """Mounts a file system on `directory`/disk, and yields a function that ends its delay."""
    backing, device, disk = directory / "backing", directory / "device", directory / "disk"
    device.touch()
    disk.mkdir()
    run("truncate", "--size", DISK_BYTES, backing)
    run("mkfs.ext4", "-q", "-b", 4096, "-E", "lazy_itable_init=0,lazy_journal_init=0", backing)
    with contextlib.ExitStack() as undo:
        server = subprocess.Popen([program, backing, device, str(delay_us)])
        undo.callback(server.kill)
        while device.stat().st_size == 0 and server.poll() is None:
            time.sleep(0.05)
        undo.callback(run, "umount", "--lazy", device)
        loop = run("losetup", "--find", "--show", "--direct-io=on", "--sector-size=4096", device)
        undo.callback(run, "losetup", "--detach", loop)
        run("mount", loop, disk)
        undo.callback(run, "umount", disk)
        yield lambda: server.send_signal(signal.SIGUSR1)


@contextlib.contextmanager
def confined(pids, limit_mib):
    """Gives each process a control group of its own, and yields a function that lifts their limits."""
    own = re.search(r":memory:/(.*)", Path("/proc/self/cgroup").read_text())
    parent = Path("/sys/fs/cgroup/memory", own[1]) if own else Path("/sys/fs/cgroup")
    limit, unlimited = ("memory.limit_in_bytes", "-1") if own else ("memory.max", "max")
    groups = {pid: parent / f"waybill-{pid}" for pid in pids}
    for pid, group in groups.items():
        group.mkdir()
        (group / limit).write_text(str(limit_mib * MIB))
        (group / "cgroup.procs").write_text(str(pid))
    try:
        yield lambda: [(group / limit).write_text(unlimited) for group in groups.values()]
    finally:
        for group in groups.values():
            for pid in (group / "cgroup.procs").read_text().split():
                (parent / "cgroup.procs").write_text(pid)
            group.rmdir()


def drive(command, primary, kill_at_s, before_audit):
    """Returns the generator's report, and the bytes that the primary read from disk in the timed part."""

    def bytes_read():
        with contextlib.suppress(OSError):
            return int(re.search(r"^read_bytes: (\d+)", Path(f"/proc/{primary}/io").read_text(), re.M)[1])
        return 0

    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    bench, read = subprocess.Popen([*command, "--json", "--pause-before-audit"], **pipes), 0
    for line in bench.stderr:
        if line.startswith("Running"):
            read = bytes_read()
            if kill_at_s:
                threading.Timer(kill_at_s, os.kill, (primary, signal.SIGKILL)).start()
        elif line.startswith("Paused"):
            read = max(0, bytes_read() - read)
            before_audit()
            break
    report, errors = bench.communicate("\n")
    return json.loads(report or sys.exit(errors or line)), read


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("waybill")
    parser.add_argument("--memory-mib", type=int, help="of each node")
    parser.add_argument("--cache-mib", type=int, default=128)
    parser.add_argument("--slow-disk", metavar="PROGRAM", help="puts the stores, and not the logs, on it")
    parser.add_argument("--delay-us", type=int, default=0, help="added to each read from that disk")
    parser.add_argument("--kill-at", type=int, metavar="SECONDS", help="when to kill the primary")
    parser.add_argument("--port", default="7000")
    parser.add_argument("--report", type=Path, help="where to keep the JSON report")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    args, bench_args = parser.parse_args(sys.argv[1:split]), sys.argv[split + 1 :]

    with contextlib.ExitStack() as undo:
        directory = Path(undo.enter_context(tempfile.TemporaryDirectory()))
        reliefs = []

        def cluster(*words):
            return run(args.waybill, "cluster", *words, "--dir", directory / "cluster")

        def members():
            processes = json.loads(cluster("status", "--json"))["processes"]
            return [process for process in processes if process["name"].startswith("g0")]

        if args.slow_disk:
            reliefs.append(undo.enter_context(slow_disk(args.slow_disk, directory, args.delay_us)))
        settings = [f"--set=cache_mib={args.cache_mib}", "--set=log_retention_mib=256"]
        started = cluster("up", "--groups=1", "--routers=1", "--detach", "--port", args.port, *settings)
        undo.callback(cluster, "down")
        if args.slow_disk:
            names = [member["name"] for member in members()]
            cluster("down")
            for name in names:
                run("mv", directory / "cluster" / name / "store", directory / "disk" / name)
                (directory / "cluster" / name / "store").symlink_to(directory / "disk" / name)
            cluster("up", "--detach")
        nodes = members()
        if args.memory_mib:
            reliefs.append(undo.enter_context(confined([node["pid"] for node in nodes], args.memory_mib)))

        uri = next(word for word in started.split() if word.startswith("mongodb://"))
        primary = next(node for node in nodes if node["state"] == "primary")
        command = [args.waybill, "bench", "--uri", uri, "--keep", *bench_args]
        report, read = drive(command, primary["pid"], args.kill_at, lambda: [relieve() for relieve in reliefs])
        stored = run("du", "-sm", f"{directory}/cluster/{primary['name']}/store/").split()[0]

    if args.report:
        args.report.write_text(json.dumps(report))
    names = "writes_per_s txn_p50_ms txn_p99_ms txn_p999_ms longest_gap_ms failures wrong_answers"
    print(*(f"{name}={report[name]:.1f}" for name in names.split()))
    print(f"  store {stored} MiB; the primary read {read / MIB / report['seconds']:.1f} MiB/s from disk")
    print("  p99 of each second:", *(round(second["txn_p99_ms"] or 0) for second in report["timeline"]))


if __name__ == "__main__":
    main()
