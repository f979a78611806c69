"""The peer: MongoDB, with as much of `drills.cluster.Cluster`'s interface as we use.

The main job is measured against one replica set of three. That is not sharded, so it never runs two-phase commit.
"""

import contextlib
import functools
import shutil
import subprocess
import tempfile
from pathlib import Path

import pymongo

from drills.cluster import Process
from drills.launcher import wait_for

# scripts/install-missing puts it there.
MONGOD = Path(__file__).parents[1] / "target/mongodb/bin/mongod"
# As much for each copy of the data as Waybill's five groups have.
CACHE_GIB = 5


class ReplicaSet:
    def __init__(self, port: int, name: str = "g0", role: str | None = None):
        self._name, self._flags = name, ["--replSet", name, *[f"--{role}"] * bool(role)]
        self._ports = [port, port + 1, port + 2]
        self._hosts = [f"127.0.0.1:{port}" for port in self._ports]
        self.uri = f"mongodb://{','.join(self._hosts)}/?replicaSet={name}&w=majority"
        self.address = f"{name}/{','.join(self._hosts)}"
        self._servers: dict[int, subprocess.Popen] = {}

    def __enter__(self) -> "ReplicaSet":
        with contextlib.ExitStack() as stack:
            directory = Path(tempfile.mkdtemp(prefix="waybill-bench-mongodb-"))
            stack.callback(shutil.rmtree, directory)
            for port in self._ports:
                self._servers[port] = stack.enter_context(_start(directory / str(port), port, self._flags))
                stack.callback(self._servers[port].kill)  # It is journalled, and a clean stop waits 15 s.
            self._form()
            self._stop = stack.pop_all()
        return self

    def __exit__(self, *_) -> None:
        self._stop.close()

    def status(self) -> list[Process]:
        return [
            Process(f"mongod-{port}", "node", _state(port), "127.0.0.1", pid=server.pid, group=self._name, port=port)
            for port, server in self._servers.items()
        ]

    def primary(self, group: str) -> Process:
        return next(member for member in self.status() if member.group == group and member.state == "primary")

    def kill(self, process: Process) -> None:
        self._servers[process.port].kill()

    def _form(self) -> None:
        wait_for(lambda: all(_ask(port, "ping") for port in self._ports), "MongoDB to start", 60)
        members = [{"_id": number, "host": host} for number, host in enumerate(self._hosts)]
        _ask(self._ports[0], "replSetInitiate", {"_id": self._name, "members": members})
        # Left alone, the first election comes after ten seconds.
        wait_for(lambda: _ask(self._ports[0], "replSetStepUp"), "MongoDB to elect a primary", 60)
        healthy = ["backup", "backup", "primary"]
        wait_for(lambda: sorted(map(_state, self._ports)) == healthy, "MongoDB's backups", 60)


class ShardedCluster:
    """Replica sets of three behind one router. It takes the ports from `port` on."""

    def __init__(self, port: int, shards: int):
        self._port = port
        self._catalog = ReplicaSet(port + 1, "catalog", "configsvr")
        self._shards = [ReplicaSet(port + 4 + 3 * number, f"g{number}", "shardsvr") for number in range(shards)]
        self.uri = f"mongodb://127.0.0.1:{port}/?w=majority"

    def __enter__(self) -> "ShardedCluster":
        with contextlib.ExitStack() as stack:
            for members in [self._catalog, *self._shards]:
                stack.enter_context(members)
            argv = [MONGOD.with_name("mongos"), "--configdb", self._catalog.address, "--port", self._port]
            router = stack.enter_context(_spawn([*argv, "--nounixsocket", "--slowms", 60_000]))
            stack.callback(router.kill)
            for shard in self._shards:
                wait_for(functools.partial(_ask, self._port, "addShard", shard.address), "MongoDB to add a shard", 120)
            self._stop = stack.pop_all()
        return self

    def __exit__(self, *_) -> None:
        self._stop.close()


def _start(directory: Path, port: int, flags: list[str]) -> subprocess.Popen:
    directory.mkdir()
    argv = [MONGOD, *flags, "--port", port, "--dbpath", directory, "--logpath", directory / "log"]
    argv += ["--nounixsocket", "--oplogSize", 2048, "--wiredTigerCacheSizeGB", CACHE_GIB, "--slowms", 60_000]
    return _spawn(argv)


def _spawn(argv: list) -> subprocess.Popen:
    return subprocess.Popen([str(word) for word in argv], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)


def _state(port: int) -> str:
    hello = _ask(port, "hello") or {}
    return "primary" if hello.get("isWritablePrimary") else "backup" if hello.get("secondary") else "recovering"


def _ask(port: int, *command) -> dict | None:
    client = pymongo.MongoClient("127.0.0.1", port, directConnection=True, timeoutMS=10_000)
    with client, contextlib.suppress(pymongo.errors.PyMongoError):
        return client.admin.command(*command)
