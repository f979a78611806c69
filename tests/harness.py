"""Real clusters for tests, and the few helpers that several test files share."""

import contextlib
import json
import os
import random
import re
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from bson import Int64
from pymongo import MongoClient
from pymongo.errors import OperationFailure

ROOT = Path(__file__).resolve().parent.parent
WAYBILL = Path(os.environ.get("WAYBILL", ROOT / "target/release/waybill")).resolve()
ROUTERS = 2


class Cluster:
    """One `waybill cluster`, driven through its command line."""

    def __init__(self, directory, port):
        self.directory = directory
        self.expects_dead = set()
        self.ports = [port + router for router in range(ROUTERS)]
        self.uri = f"mongodb://{','.join(f'127.0.0.1:{port}' for port in self.ports)}/"

    @classmethod
    @contextlib.contextmanager
    def running(cls, groups, test_commands=True, settings=None):
        with tempfile.TemporaryDirectory(prefix="waybill-test-") as directory, free_ports() as port:
            cluster = cls(Path(directory), port)
            chosen = {"cache_mib": 64, "test_commands": str(test_commands).lower(), **(settings or {})}
            flags = [f"--set={key}={value}" for key, value in chosen.items()]
            try:
                cluster.run(
                    "up", "--detach", "--groups", groups, "--routers", ROUTERS, "--port", cluster.ports[0], *flags
                )
                yield cluster
                dead = [process["name"] for process in cluster.processes() if process["pid"] is None]
                assert set(dead) <= cluster.expects_dead, f"{dead} died:\n{cluster.log_tails()}"
            finally:
                cluster.run("down")

    def run(self, verb, *arguments):
        command = [WAYBILL, "cluster", verb, "--dir", self.directory, *arguments]
        done = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=120, check=False)
        assert done.returncode == 0, f"cluster {verb} failed:\n{done.stdout}{done.stderr}{self.log_tails()}"
        return done.stdout

    @property
    def name(self):
        return re.search(r'^name = "(.*)"', (self.directory / "cluster.toml").read_text(), re.MULTILINE)[1]

    def log_tails(self):
        logs = sorted(self.directory.glob("*.log")) + sorted(self.directory.glob("logs/*.log"))
        return "".join(f"\n--- {log.name}\n{log.read_text(errors='replace')[-1000:]}" for log in logs)

    def processes(self):
        return json.loads(self.run("status", "--json"))["processes"]

    def primary(self, group):
        def find():
            primaries = [p for p in self.processes() if p.get("group") == group and p["state"] == "primary"]
            return max(primaries, key=lambda process: process["term"], default=None)

        return eventually(find, f"{group} has a primary")["name"]

    def router(self, number, **options):
        """A client of one router alone."""
        return MongoClient("127.0.0.1", self.ports[number], **options)

    @contextlib.contextmanager
    def killed(self, name):
        """Kills a process with SIGKILL, and on leaving starts it again and waits until it has caught up."""
        os.kill(self.process(name)["pid"], signal.SIGKILL)
        try:
            yield
        finally:
            eventually(lambda: self.process(name)["pid"] is None, f"{name} is gone")
            self.run("start", name)
            eventually(lambda: self.process(name)["state"] in ("primary", "backup", "up"), f"{name} is back")

    def restart(self, name):
        """Kills a process and starts it again, without waiting for it to catch up."""
        os.kill(self.process(name)["pid"], signal.SIGKILL)
        self.run("start", name)

    def process(self, name):
        return next(process for process in self.processes() if process["name"] == name)


@contextlib.contextmanager
def free_ports():
    """The first of some free, consecutive ports, beneath those that the kernel hands out by itself.

    They are reserved under a name, so that tests running side by side do not pick the same ones.
    """
    low, high = map(int, os.environ.get("WAYBILL_TEST_PORTS", "20000-26999").split("-"))
    for port in random.sample(range(low, high, ROUTERS), (high - low) // ROUTERS):
        with socket.socket(socket.AF_UNIX) as reservation:
            try:
                reservation.bind(f"\0waybill-test-{port}")
                for router in range(ROUTERS):
                    socket.create_server(("127.0.0.1", port + router)).close()
            except OSError:
                continue
            yield port
            return
    raise RuntimeError(f"no free ports between {low} and {high}")


def eventually(condition, what, seconds=60):
    deadline = time.monotonic() + seconds
    while not (result := condition()):
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.05)
    return result


def shard(collection, key=None):
    """Spreads a collection over the groups. A server that has only one is left as it is."""
    client = collection.database.client
    if client.is_mongos:
        client.admin.command("shardCollection", collection.full_name, key=key or {"_id": "hashed"})
    else:
        collection.database.create_collection(collection.name)
    return collection


def as_a_tool(database, command):
    """With a permit, as a restore sends it. That can still make what only an earlier release let anyone make."""
    return database.command({**command, "permit": database.command("getPermit")["permit"]})


def locate(collection, keys):
    return collection.database.command("locate", collection.name, keys=list(keys))["groups"]


def ids_by_group(collection):
    """One `_id` for each group, of a collection that is sharded by it."""
    if not collection.database.client.is_mongos:
        return {f"g{key}": key for key in range(3)}
    return dict(zip(locate(collection, ({"_id": key} for key in range(200))), range(200)))


def transaction_id(session):
    return {"sessionId": session.session_id, "transactionNumber": Int64(session._transaction_id)}


def status(client, identity):
    return client.admin.command({"transactionStatus": 1, **identity})["status"]


def ids(documents):
    return [document["_id"] for document in documents]


@contextlib.contextmanager
def fails(code, label=None, mentioning=""):
    """Expects a server's error. It must be marked transient only if `label` says so."""
    with pytest.raises(OperationFailure) as caught:
        yield caught
    error = caught.value
    assert error.code == code, error
    assert mentioning in str(error)
    assert label is None or error.has_error_label(label), error
    assert error.has_error_label(TRANSIENT) == (label == TRANSIENT), error


TRANSIENT = "TransientTransactionError"
