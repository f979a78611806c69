#!/usr/bin/env python3
"""What a cluster's age costs: its ledgers are aged in steps, and each job that might slow down is timed at every one."""

import argparse
import multiprocessing
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))
from aging import Session, age, lay_out
from harness import WAYBILL, Cluster, eventually, status

BLOCK_NUMBERS = 512
# The peak closes so many blocks a second, in all of sixty groups.
BLOCKS_PER_SECOND = 8200
PROCESSES, CONNECTIONS = 3, 16
Figures = dict[str, float]


def seconds(job: Callable[[], object]) -> float:
    began = time.monotonic()
    job()
    return time.monotonic() - began


def tool(*arguments: object) -> None:
    subprocess.run([WAYBILL, *map(str, arguments)], check=True, capture_output=True)


def megabytes_in(folder: Path) -> float:
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file()) / 1e6


def age_some(port: int, sessions: list[Session], documents: list[list[int]], until: int, gap: float) -> list[Session]:
    age(port, sessions, documents, until, gap, transactions=0.05)
    return sessions


def status_ms(cluster: Cluster, sessions: list[Session]) -> float:
    """The median for an old commit. Every answer is checked, and so is the number before each."""
    dice, times = random.Random(0), []
    with cluster.router(0) as client:
        for session in dice.choices(sessions, k=100):
            number, began = dice.choice(session.commits), time.monotonic()
            assert status(client, session.id_of(number)) == "committed"
            times.append(time.monotonic() - began)
            assert status(client, session.id_of(number - 1)) == ("committed" if number - 1 in session.commits else "aborted")
    return 1000 * statistics.median(times)


def write_ms(cluster: Cluster) -> float:
    with cluster.router(0) as client:
        return 1000 * statistics.median(seconds(lambda: client.aged.notes.insert_one({})) for _ in range(300))


def restart(cluster: Cluster) -> None:
    cluster.run("down")
    cluster.run("up", "--detach")
    with cluster.router(0) as client:
        eventually(lambda: client.aged.counters.count_documents({}), "every group answers")


def archive_figures(cluster: Cluster, archive: Path) -> Figures:
    def segments() -> int:
        return len(list(archive.glob("segments/*")))

    command, began = [WAYBILL, "backup", "--uri", cluster.uri, "--follow", "--every-s=0.01", "--out", archive], time.monotonic()
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as archiver:
        try:
            next(line for line in archiver.stderr or [] if "Following" in line)
            figures, enough = {"an archive's first base, s": time.monotonic() - began, "its size, MB": megabytes_in(archive)}, segments() + 5
            return figures | {"a segment, s": seconds(lambda: eventually(lambda: segments() >= enough, "five more segments")) / 5}
        finally:
            archiver.kill()


def measure(cluster: Cluster, sessions: list[Session], groups: int) -> Figures:
    figures = {"a write, ms": write_ms(cluster), "a status, ms": status_ms(cluster, sessions), "a restart, s": seconds(lambda: restart(cluster))}
    with tempfile.TemporaryDirectory() as scratch, Cluster.running(groups=groups) as new:
        backup = Path(scratch, "backup")
        figures["a backup, s"] = seconds(lambda: tool("backup", "--uri", cluster.uri, "--out", backup))
        figures["its files, MB"] = megabytes_in(backup)
        figures |= archive_figures(cluster, Path(scratch, "archive"))
        figures["a restore, s"] = seconds(lambda: tool("restore", "--uri", new.uri, "--from", backup))
        return figures | {"a write after it, ms": write_ms(new), "a status after it, ms": status_ms(new, sessions)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--groups", type=int, default=8)
    parser.add_argument("--sessions", type=int, default=960)
    parser.add_argument("--blocks", type=int, nargs="+", default=[300_000, 3_000_000], help="each age, as the blocks of all groups")
    parser.add_argument("--gap", type=float, default=BLOCK_NUMBERS, help="between a session's numbers. One of sixty groups sees 46")
    options, columns = parser.parse_args(), []
    shares = [[Session(key) for key in range(first, options.sessions, PROCESSES)] for first in range(PROCESSES)]
    with Cluster.running(groups=options.groups) as cluster, multiprocessing.get_context("spawn").Pool(PROCESSES) as pool:
        with cluster.router(0) as client:
            documents = lay_out(client, PROCESSES * CONNECTIONS)
        for blocks in options.blocks:
            until = BLOCK_NUMBERS * blocks // (options.sessions * options.groups)
            jobs = [(cluster.ports[0], share, documents[place::PROCESSES], until, options.gap) for place, share in enumerate(shares)]
            shares = pool.starmap(age_some, jobs)
            sessions = [session for share in shares for session in share]
            columns.append({"blocks": blocks, "seconds of the peak": blocks / BLOCKS_PER_SECOND} | measure(cluster, sessions, options.groups))
    for name in columns[0]:
        print(f"{name:<28}", *(f"{column[name]:>14,.2f}" for column in columns))


if __name__ == "__main__":
    main()
