#!/usr/bin/env python3
"""How many events a second a change stream and an archive can take.

The main job runs flat out while nobody reads. Then each reader catches up with it on the idle cluster, from memory, so these are upper bounds.
A stream's client does not decode the events. An archiver's time runs from its start until it prints `Following`.
"""

import argparse
import contextlib
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from bson import Timestamp
from bson.codec_options import CodecOptions
from bson.raw_bson import RawBSONDocument
from change_streams import cpu_seconds
from pymongo import MongoClient

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))
from harness import WAYBILL, Cluster

RAW = CodecOptions(document_class=RawBSONDocument)


@contextlib.contextmanager
def started(*arguments: object, until: str) -> Iterator[subprocess.Popen[str]]:
    command = [str(WAYBILL), *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        try:
            said = []
            for line in process.stderr or []:
                said.append(line)
                if until in line:
                    break
            else:
                sys.exit("".join(said))
            yield process
        finally:
            process.kill()


def archive(uri: str, place: Path, machines: int = 1, jobs: int = 4) -> float:
    """Gives the seconds that the first machine took to catch up."""
    follow = ["backup", "--uri", uri, "--follow", "--out", place, f"--jobs={jobs}"]
    with contextlib.ExitStack() as stack:
        for part in range(2, machines + 1):
            stack.enter_context(started(*follow, f"--part={part}/{machines}", until="Waiting"))
        began = time.monotonic()
        stack.enter_context(started(*follow, f"--part=1/{machines}", until="Following"))
        return time.monotonic() - began


def replay(client: MongoClient[Any], start: Timestamp, end: Timestamp, **options: str) -> tuple[int, int, float]:
    """Gives the events, their bytes, and the seconds."""
    stage = {"$changeStream": {"allChangesForCluster": True, "startAtOperationTime": start, **options}}
    began, events, size, reached = time.monotonic(), 0, 0, ""
    with client.start_session() as session:
        cursor = client.admin.command("aggregate", 1, pipeline=[stage], cursor={"batchSize": 0}, session=session)["cursor"]["id"]
        while reached <= f"82{end.time:08X}{end.inc:08X}":
            reply = client.admin.command("getMore", cursor, collection="$cmd.aggregate", maxTimeMS=10, session=session, codec_options=RAW)
            events, size = events + len(reply["cursor"]["nextBatch"]), size + len(reply.raw)
            reached = reply["cursor"]["postBatchResumeToken"]["_data"]
        seconds = time.monotonic() - began
        client.admin.command("killCursors", "$cmd.aggregate", cursors=[cursor], session=session)
    return events, size, seconds


def fill(uri: str, client: MongoClient[Any], place: Path, seconds: int) -> tuple[Timestamp, Timestamp]:
    """Leaves an archive that ends at the first of the two times."""
    with started("bench", "--uri", uri, "--docs=20000", "--clients=128", "--rate=0", f"--seconds={seconds}", "--keep", until="Running") as job:
        archive(uri, place)
        start = client.admin.command("ping")["operationTime"]
        job.communicate()
    return start, client.admin.command("holdSnapshot")["atClusterTime"]


def measure(uri: str, processes: list[dict[str, Any]], place: Path, span: tuple[Timestamp, Timestamp], layouts: list[str]) -> None:
    kinds = [[it["pid"] for it in processes if it["state"] == state] for state in ("up", "primary")]

    def used() -> list[float]:
        return [*map(cpu_seconds, kinds), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])]

    def report(name: str, events: int, seconds: float, before: list[float]) -> None:
        routers, primaries, archivers = ((now - then) / events * 1e6 for now, then in zip(used(), before, strict=True))
        costs = f"routers {routers:.1f}, primaries {primaries:.1f}, archivers {archivers:.1f}"
        print(f"{name}: {events / seconds:.0f} events/s in {seconds:.1f} s. CPU for each, in µs: {costs}", flush=True)

    # A cursor belongs to one router.
    with MongoClient[Any](uri.split(",", maxsplit=1)[0]) as client:
        for lookup in ("default", "updateLookup"):
            before = used()
            events, size, seconds = replay(client, *span, fullDocument=lookup)
            report(f"stream, {lookup}, {size / seconds / 1e6:.0f} MB/s", events, seconds, before)
    for layout in layouts:
        machines, jobs = map(int, layout.split("x"))
        with tempfile.TemporaryDirectory(dir=place.parent) as scratch:
            copy, before = shutil.copytree(place, Path(scratch, "archive")), used()
            report(f"archive, {machines} x --jobs={jobs}", events, archive(uri, copy, machines, jobs), before)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--groups", type=int, default=12)
    parser.add_argument("--seconds", type=int, default=30, help="of the main job")
    parser.add_argument("--archivers", nargs="*", default=["1x1", "2x1", "4x1", "1x4", "2x4"], help="each is MACHINESxJOBS")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, Cluster.running(groups=options.groups, settings={"log_retention_mib": 16}) as cluster:
        with MongoClient[Any](cluster.uri) as client:
            span = fill(cluster.uri, client, Path(scratch, "archive"), options.seconds)
        measure(cluster.uri, cluster.processes(), Path(scratch, "archive"), span, options.archivers)


if __name__ == "__main__":
    main()
