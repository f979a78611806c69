"""Real clusters for tests, and the few helpers that several test files share."""

import contextlib
import re
import signal
import sys
import subprocess
import tempfile
from pathlib import Path

import pytest
from bson import Int64
from pymongo import MongoClient
from pymongo.errors import OperationFailure

# For the programs in this folder that are run without pytest.
sys.path.append(str(Path(__file__).resolve().parent.parent))
from drills.launcher import REPOSITORY, ROUTERS, WAYBILL, ClusterError, Launcher, free_ports, poll, send

ROOT = REPOSITORY


class Cluster(Launcher):
    """A test's cluster. The test fails if a process dies unexpectedly."""

    command_timeout_s = 120

    def __init__(self, directory, port):
        super().__init__(WAYBILL, directory)
        self.expects_dead = set()
        self.ports = [port + router for router in range(ROUTERS)]
        self.uri = f"mongodb://{','.join(f'127.0.0.1:{port}' for port in self.ports)}/"

    @classmethod
    @contextlib.contextmanager
    def running(cls, groups, test_commands=True, settings=None):
        with tempfile.TemporaryDirectory(prefix="waybill-test-") as directory, free_ports() as port:
            cluster = cls(Path(directory), port)
            try:
                cluster.launch(port, groups, {"cache_mib": 64, "test_commands": test_commands, **(settings or {})})
                yield cluster
                dead = [process["name"] for process in cluster.processes(pid=None)]
                assert set(dead) <= cluster.expects_dead, f"{dead} died:\n{cluster.log_tails()}"
            finally:
                cluster.down()

    def run(self, verb, *arguments, **options):
        try:
            return super().run(verb, *arguments, **options)
        except ClusterError as error:
            error.add_note(self.log_tails())
            raise

    def verdict(self, uri=None):
        """What `cluster status` prints, from the directory or through a router. Its exit code must agree."""
        target = ["--uri", uri] if uri else ["--dir", self.directory]
        done = subprocess.run([self.binary, "cluster", "status", *target], capture_output=True, text=True, timeout=60, check=False)
        is_out = any(words in done.stdout for words in ("NO PRIMARY", "NO ROOM FOR WRITES", "REFUSED BY ROUTERS", "HANDED OVER"))
        assert done.returncode == (3 if is_out else 0), done
        return done.stdout

    @property
    def name(self):
        return re.search(r'^name = "(.*)"', (self.directory / "cluster.toml").read_text(), re.MULTILINE)[1]

    def log_tails(self):
        return "".join(f"\n--- {log.name}\n{log.read_text(errors='replace')[-1000:]}" for log in self.log_files())

    def process(self, name):
        return self.processes(name=name)[0]

    def primary(self, group):
        return eventually(lambda: self.find_primary(group), f"{group} has a primary")["name"]

    def router(self, number, **options):
        """A client of one router alone."""
        return MongoClient("127.0.0.1", self.ports[number], **options)

    def kill(self, *names):
        """Sends SIGKILL to each, and does not wait. They must be running."""
        send([self.process(name)["pid"] for name in names], signal.SIGKILL)

    @contextlib.contextmanager
    def killed(self, name):
        """Kills a process with SIGKILL, and on leaving starts it again and waits until it has caught up."""
        self.kill(name)
        try:
            yield
        finally:
            eventually(lambda: self.process(name)["pid"] is None, f"{name} is gone")
            self.run("start", name)
            eventually(lambda: self.process(name)["state"] in ("primary", "backup", "up"), f"{name} is back")

    def restart(self, name):
        """Kills a process and starts it again, without waiting for it to catch up."""
        self.kill(name)
        self.run("start", name)


def eventually(condition, what, seconds=60):
    result = poll(condition, seconds, every_s=0.05)
    assert result, f"gave up waiting until {what}"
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
    return dict(zip(locate(collection, ({"_id": key} for key in range(200))), range(200), strict=True))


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
