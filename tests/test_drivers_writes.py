"""Each kind of write, from each of the four stock drivers, through faults. None may be lost once it is acknowledged, or applied twice.

The programs in `writers` print a line for each call: its name, its kind, and "ok" or the error. A call inserts a 1, adds a 10, or does both.
They have more workers than connections, since drivers go wrong when they repeat a call that was still waiting for one.
"""

import asyncio
import collections
import contextlib
import os
import re
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import harness
import pytest
from harness import ROOT, eventually, free_ports
from pymongo import InsertOne, MongoClient, UpdateOne
from pymongo.errors import PyMongoError
from raw import Connection

from drills.cluster import Cluster
from drills.launcher import paused

pytestmark = pytest.mark.waybill_only

EXAMPLES, WRITERS = ROOT / "examples", ROOT / "tests/writers"
ONE_STATEMENT = {"insert": 1, "update": 10, "findAndModify": 10, "updateMany": 10}
SUMS = {**ONE_STATEMENT, "bulk": 11, "clientBulk": 11, "clientBulkMany": 11, "transaction": 11}
WORKERS, CONNECTIONS = 32, 4
OVERLOADED = 462
OP_MSG, MORE_TO_COME = 2013, 2


@pytest.fixture(scope="module")
def cluster():
    # The drain is too short to steer any driver, so all of them meet its end.
    with free_ports() as port, Cluster(port, groups=1, settings={"cache_mib": 64, "test_commands": True, "drain_s": 1}) as running:
        with MongoClient(running.uri) as client:
            client.freight.create_collection("calls")
        yield running


@pytest.fixture(scope="module")
def commands(tmp_path_factory):
    built, jars = tmp_path_factory.mktemp("writers"), EXAMPLES / "java/target/dependency/*"
    subprocess.run(["go", "build", "-o", built / "writer", WRITERS / "writer.go"], cwd=EXAMPLES / "go", check=True)
    subprocess.run(["javac", "-cp", jars, "-d", built, WRITERS / "Writer.java"], check=True)
    return {
        "python": [sys.executable, WRITERS / "writer.py"],
        "node": ["node", WRITERS / "writer.js"],
        "java": ["java", "-Xmx200m", "-cp", f"{built}:{jars}", "Writer"],
        "go": [built / "writer"],
    }


class Writers:
    def __init__(self, outputs, workers):
        self.outputs, self.workers = outputs, workers

    def calls(self):
        return [line.split(" ", 2) for output in self.outputs for line in output.read_text().split("\n")[:-1]]

    def failures(self):
        return [call for call in self.calls() if call[2] != "ok"]

    def await_each_worker(self, calls=2):
        """Two more calls of each worker's include one that began after now."""

        def counts():
            return collections.Counter(call.rsplit("-", 1)[0] for call, _, _ in self.calls())

        before = counts()
        eventually(lambda: sum(n >= calls for n in (counts() - before).values()) == self.workers * len(self.outputs), "every worker goes on")


@pytest.fixture
def writers(cluster, commands, tmp_path):
    """Runs the four programs, and at the end checks what is stored against what they were told."""

    @contextlib.contextmanager
    def running(uri, workers=WORKERS):
        names = {language: f"{language}.{tmp_path.name}" for language in commands}
        all_four = Writers([tmp_path / language for language in commands], workers)
        environment = {**os.environ, "NODE_PATH": str(EXAMPLES / "node/node_modules")}
        with contextlib.ExitStack() as stack:
            for language, command in commands.items():
                output = stack.enter_context((tmp_path / language).open("w"))
                argv = [*command, f"{uri}?maxPoolSize={CONNECTIONS}", str(workers), names[language]]
                stack.callback(stack.enter_context(subprocess.Popen(argv, stdout=output, env=environment)).kill)
            all_four.await_each_worker(1)
            yield all_four
            all_four.await_each_worker()
        stored = collections.Counter()
        with MongoClient(cluster.uri) as client:
            for document in client.freight.calls.find():
                stored[document["call"]] += document["n"]
        wrong = [(*call, stored[call[0]]) for call in all_four.calls() if stored[call[0]] not in possible_sums(*call[1:])]
        assert not wrong

    cluster.wait_until_healthy()
    return running


def possible_sums(kind, outcome):
    if outcome == "ok":
        return {SUMS[kind]}
    return {0, SUMS[kind]} if kind in ONE_STATEMENT or kind == "transaction" else {0, 1, SUMS[kind]}


def nodes_of(cluster):
    return [process for process in cluster.status() if process.kind == "node"]


def test_a_pause_of_every_node_costs_only_time(cluster, writers):
    with writers(cluster.uri) as running, paused([node.pid for node in nodes_of(cluster)]):
        time.sleep(5)
    assert not running.failures()


def test_a_router_that_is_cut_off(cluster, writers):
    if why := cluster.firewall.why_unavailable():
        pytest.skip(why)
    with writers(cluster.uri) as running, cluster.firewall.cut(cluster.routers()[:1], nodes_of(cluster)):
        time.sleep(3)
        running.await_each_worker()


def test_a_long_cut_leaves_a_router_seeming_faster_than_one_that_drains(cluster):
    """A drain holds a driver's average at 100 ms. A busy machine only adds to a timing, so the least of many is taken."""
    if why := cluster.firewall.why_unavailable():
        pytest.skip(why)
    cluster.wait_until_healthy()
    router = cluster.routers()[0]
    with Connection(router.port) as monitor, Connection(router.port) as pooled:
        for connection in (monitor, pooled):
            connection.command("admin", {"hello": 1, "client": {"driver": {"name": "PyMongo", "version": "4"}}})

        def time_hello():
            began = time.monotonic()
            assert monitor.command("admin", {"hello": 1})["ok"]
            return time.monotonic() - began

        with cluster.firewall.cut([router], nodes_of(cluster)):
            eventually(lambda: pooled.command("freight", {"find": "calls", "limit": 1}).get("code") == 11602, "the router gives up")
            assert time_hello() >= 0.2
            assert 0.04 <= min(time_hello() for _ in range(20)) < 0.085


def test_an_orderly_restart_of_the_only_router(cluster, writers):
    router = cluster.routers()[0]
    with writers(f"mongodb://127.0.0.1:{router.port}/"):
        cluster.run("restart", router.name)


def refuse(client, mode):
    refusal = {"failCommands": ["insert", "update", "findAndModify", "bulkWrite", "commitTransaction"], "errorCode": OVERLOADED}
    client.admin.command("configureFailPoint", "failCommand", mode=mode, data=refusal)


def test_refusals_of_an_overloaded_router(cluster, writers):
    port = cluster.routers()[0].port
    with writers(f"mongodb://127.0.0.1:{port}/") as running, MongoClient("127.0.0.1", port) as client:
        for _ in range(20):
            refuse(client, {"times": 30})
            time.sleep(0.1)
        refuse(client, "off")
    assert not [failure for failure in running.failures() if "NoWritesPerformed" in failure[2]]


def test_a_router_that_has_no_connection_to_spare():
    def pay(n):
        with contextlib.suppress(PyMongoError):
            calls.bulk_write([InsertOne({"_id": n}), UpdateOne({"_id": n}, {"$set": {"paid": True}})])
            return n

    with harness.Cluster.running(groups=1, settings={"connections_max": 12}) as full, full.router(0) as client, full.router(1) as other:
        calls = client.freight.create_collection("calls")
        eventually(lambda: client.admin.command("serverStatus")["connections"]["current"] >= 3, "both of its monitors have connections")
        with ThreadPoolExecutor(WORKERS) as threads:
            outcomes = set(threads.map(pay, range(300)))
        assert None in outcomes and outcomes - {None} <= set(other.freight.calls.distinct("_id", {"paid": True}))


@contextlib.contextmanager
def losing_replies(router_port, refuse_next):
    """Gives the port of a proxy, and the first reply to each call. In place of each call's first success, it breaks the connection.

    Every second round of calls is refused once before that, since drivers keep count of the two kinds of retry together."""
    seen, broken, loop, one_at_a_time = {}, set(), asyncio.new_event_loop(), asyncio.Lock()

    async def message(source):
        length = await source.readexactly(4)
        return length + await source.readexactly(struct.unpack("<i", length)[0] - 4)

    async def serve(from_client, to_client):
        from_router, to_router = await asyncio.open_connection("127.0.0.1", router_port)
        with contextlib.closing(to_client), contextlib.closing(to_router), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while True:
                request = await message(from_client)
                call = re.search(rb"[a-z]+\.test_\w+-\d+-(\d+)", request)
                async with contextlib.nullcontext() if re.search(rb"(?i)\x10(hello|ismaster)\0", request) else one_at_a_time:
                    is_refused = call and call[0].decode() not in seen and int(call[1]) // len(SUMS) % 2
                    if is_refused:
                        refuse_next()
                    to_router.write(request)
                    reply = await message(from_router)
                if call:
                    seen.setdefault(call[0].decode(), reply)
                    if not is_refused and call[0] not in broken:
                        return broken.add(call[0])
                to_client.write(reply)
                while struct.unpack_from("<i", reply, 12)[0] == OP_MSG and reply[16] & MORE_TO_COME:
                    to_client.write(reply := await message(from_router))

    async def listen():
        async with await asyncio.start_server(serve, "127.0.0.1", port):
            await ending.wait()
        others = asyncio.all_tasks() - {asyncio.current_task()}
        await asyncio.gather(*[task for task in others if task.cancel()], return_exceptions=True)

    ending = asyncio.Event()
    with free_ports() as port, contextlib.closing(loop):
        (thread := threading.Thread(target=loop.run_until_complete, args=(listen(),), daemon=True)).start()
        try:
            yield port, seen
        finally:
            loop.call_soon_threadsafe(ending.set)
            thread.join()


def test_lost_replies(cluster, writers):
    router = cluster.routers()[0]
    with MongoClient("127.0.0.1", router.port) as client, losing_replies(router.port, lambda: refuse(client, {"times": 1})) as (port, seen):
        # A broken connection clears its driver's pool whatever a router does, so nobody may be waiting for one: see the known issues.
        with writers(f"mongodb://127.0.0.1:{port}/", workers=1) as running:
            running.await_each_worker(2 * len(SUMS) - 3)
        refuse(client, "off")
    assert {call for call, _, _ in running.calls()} <= set(seen)
    assert sum(b"IngressRequestRateLimitExceeded" in reply for reply in seen.values()) >= 4 * len(SUMS)
    assert {kind for _, kind, _ in running.failures()} <= {"updateMany", "clientBulkMany"}
