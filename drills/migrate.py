"""Moves the running main job from a sharded MongoDB to Waybill, audits it there, and moves it back.

The job reaches MongoDB through a forwarder, which is turned to Waybill at the cut-over. So the job's own audit checks
that Waybill has each write that MongoDB acknowledged. `waybill migrate` is killed a few times on the way.
"""

import argparse
import asyncio
import contextlib
import json
import tempfile
import time
from asyncio.subprocess import PIPE, Process
from collections.abc import AsyncIterator

from benchmarks.mongodb import ShardedCluster
from drills.cluster import Cluster
from drills.launcher import WAYBILL, run
from drills.staging import require, say

DATABASE = "larkspur"
KILLS = 3


class Forwarder:
    def __init__(self, port: int):
        self._port = port
        self._open: set[asyncio.StreamWriter] = set()

    def turn_to(self, port: int) -> None:
        self._port = port
        for writer in self._open:
            writer.close()

    async def serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self._port)
        await asyncio.gather(self._pass_on(reader, far_writer), self._pass_on(far_reader, writer))

    async def _pass_on(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._open.add(writer)
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(1 << 16):
                writer.write(data)
                await writer.drain()
        self._open.discard(writer)


@contextlib.asynccontextmanager
async def started(*arguments: object, pipe: int | None = None) -> AsyncIterator[Process]:
    process = await asyncio.create_subprocess_exec(WAYBILL, *map(str, arguments), stdin=pipe, stdout=pipe, stderr=pipe)
    try:
        yield process
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()


async def cut_over(*arguments: object) -> float:
    began = time.monotonic()
    async with started("migrate", *arguments, "--cut-over") as process:
        require(await process.wait() == 0, "the cut-over failed")
    return round(time.monotonic() - began, 1)


async def until_paused(job: Process) -> None:
    assert job.stderr
    while b"Paused" not in (line := await job.stderr.readline()):
        require(bool(line), "the main job ended before its audit")


async def drill(args: argparse.Namespace, mongodb: ShardedCluster, cluster: Cluster, state: str) -> dict:
    forwarder, forwarded = Forwarder(args.port + 10), args.port + 9
    there = ["--from", mongodb.uri, "--to", cluster.uri, "--state", f"{state}/there"]
    load = ["--rate", args.rate, "--seconds", args.seconds, "--docs", args.docs, "--clients", 128, "--database", DATABASE]
    flags = ["--uri", f"mongodb://127.0.0.1:{forwarded}/", "--keep", "--json", "--pause-before-audit"]
    await asyncio.start_server(forwarder.serve, "127.0.0.1", forwarded)
    async with started("bench", *load, *flags, pipe=PIPE) as job:
        paused = asyncio.create_task(until_paused(job))
        await asyncio.sleep(args.seconds / 3)
        for _ in range(KILLS):
            async with started("migrate", *there):
                await asyncio.sleep(args.seconds / 12)
            say("killed the migration")
        async with started("migrate", *there) as follower:
            await paused
            require(follower.returncode is None, "the migration ended by itself")
        report = {"cut_over_s": await cut_over(*there)}
        forwarder.turn_to(args.port)
        output, complaints = await job.communicate(b"\n")
        require(job.returncode == 0, f"the audit failed: {output.decode()}{complaints.decode()}")
    say("Waybill passes the audit of what MongoDB acknowledged")
    back = ["--from", cluster.uri, "--to", mongodb.uri, "--state", f"{state}/back", "--drop"]
    return {**report, "way_back_s": await cut_over(*back), "job": json.loads(output)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=28000, help="the first of 20 ports")
    parser.add_argument("--rate", type=int, default=300)
    parser.add_argument("--seconds", type=int, default=45)
    parser.add_argument("--docs", type=int, default=30_000)
    args = parser.parse_args()
    run("scripts/install-missing", "mongodb")
    with ShardedCluster(args.port + 10, 2) as mongodb, Cluster(args.port) as cluster, tempfile.TemporaryDirectory() as state:
        print(json.dumps(asyncio.run(drill(args, mongodb, cluster, state))))


if __name__ == "__main__":
    main()
