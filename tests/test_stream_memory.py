"""Many change streams and tailable cursors, on a router with little memory."""

import contextlib
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from bson import Regex
from harness import Cluster, eventually, fails

pytestmark = pytest.mark.waybill_only

STREAMS = 120


@pytest.fixture(scope="module")
def small():
    with Cluster.running(groups=1, settings={"query_memory_mib": 32, "client_buffers_mib": 64}) as running:
        yield running


@pytest.fixture
def scans(small, request):
    with small.router(0, maxPoolSize=None) as client:
        yield client.freight.create_collection(request.node.name)


@contextlib.contextmanager
def opened(collection, **options):
    with contextlib.ExitStack() as stack:
        yield [stack.enter_context(collection.watch(**options)) for _ in range(STREAMS)]


def keys(stream, count):
    return [eventually(stream.try_next, "an event")["documentKey"]["_id"] for _ in range(count)]


def insert_together(collection, documents):
    with collection.database.client.start_session() as session:
        session.with_transaction(lambda _: collection.insert_many(documents, session=session))


def test_streams_take_turns_at_copying_large_events(small, scans):
    with opened(scans) as streams, ThreadPoolExecutor(STREAMS) as pool:
        followed = pool.map(lambda stream: keys(stream, 2), streams)
        insert_together(scans, [{"_id": key, "image": bytes(5 << 20)} for key in range(2)])
        assert list(followed) == [[0, 1]] * STREAMS
    for router in small.processes(state="up"):
        assert int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{router['pid']}/status").read_text())[1]) < 500 << 10


def test_a_stream_that_lets_go_of_a_large_event_passes_the_rest_of_its_transaction():
    with Cluster.running(groups=1, settings={"query_memory_mib": 16}) as cluster, cluster.router(0) as client:
        scans = client.freight.create_collection("scans")
        with scans.watch() as stream:
            opening = stream.resume_token
        insert_together(scans, [{"_id": -1, "image": bytes(12_000_000)}, *({"_id": key} for key in range(20_000))])
        for wanted in ([-1], [-1, 15_000]):
            with scans.watch([{"$match": {"documentKey._id": {"$in": wanted}}}], resume_after=opening, max_await_time_ms=1) as stream:
                events = [eventually(stream.try_next, "an event") for _ in wanted]
            assert [(it["documentKey"]["_id"], "lastInTransaction" in it) for it in events] == [(key, key == wanted[-1]) for key in wanted]


@pytest.mark.parametrize("are_behind", [False, True])
def test_idle_streams_let_go_of_events_and_lose_none(small, scans, are_behind):
    with small.router(1) as other, other.freight[scans.name].watch() as stream:
        opening = stream.resume_token
    documents = [{"_id": key, "text": "x" * 30_000} for key in range(30)]
    if are_behind:
        insert_together(scans, documents)
    with opened(scans, batch_size=4, resume_after=opening) as streams:
        if not are_behind:
            insert_together(scans, documents)
        for wanted in ([0, 1, 2], list(range(3, 30))):
            assert [keys(stream, len(wanted)) for stream in streams] == [wanted] * STREAMS


def test_a_tailable_cursors_patterns_are_counted(scans):
    db, cursors = scans.database, []
    db.create_collection("log", capped=True, size=4096)
    with db.client.start_session() as session:
        with fails(146):
            for number in range(200):
                patterns = [{"text": Regex(f"(?:a{number}x{part}|bc){{300}}")} for part in range(20)]
                cursors.append(db.command("find", "log", filter={"$nor": patterns}, tailable=True, session=session)["cursor"]["id"])
        db.command("killCursors", "log", cursors=cursors, session=session)
