"""Queries that need more memory or time than a router has to give."""

import contextlib
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import raw
from bson import Binary, Int64, Regex
from harness import Cluster, eventually, fails, shard

pytestmark = pytest.mark.waybill_only

COUNT, BYTES = 3000, 20_000
# A thousand million documents from one.
ENDLESS = [
    {"$limit": 1},
    *(
        {stage: operand}
        for _ in range(3)
        for stage, operand in (("$project", {"n": {"$range": [0, 1000]}}), ("$unwind", "$n"))
    ),
    {"$count": "n"},
]


@pytest.fixture(scope="module")
def small():
    settings = {"query_memory_mib": 32, "query_disk_mib": 400, "router_threads": 1}
    with Cluster.running(groups=2, settings=settings) as running:
        yield running


@pytest.fixture(scope="module")
def large(small):
    """About twice what the router may hold."""
    with small.router(0) as client:
        collection = shard(client.limits.large)
        document = lambda key: {"_id": key, "n": key * 7 % COUNT, "kind": 0, "text": f"{key:0{BYTES}}"}
        collection.insert_many(map(document, range(COUNT)))
        yield collection


def copies(count):
    return [{"$set": {"copy": {"$range": [0, count]}}}, {"$unwind": "$copy"}]


def take_peak_bytes(cluster):
    """The most that the first router has held since this was last called."""
    process = Path(f"/proc/{next(process for process in cluster.processes() if process['state'] == 'up')['pid']}")
    peak = next(line for line in (process / "status").read_text().splitlines() if line.startswith("VmHWM"))
    (process / "clear_refs").write_text("5")
    return int(peak.split()[1]) << 10


def test_a_sort_spills(large):
    assert [found["n"] for found in large.find(sort=[("n", -1)])] == list(reversed(range(COUNT)))


def test_a_pipelines_sort_spills_and_memory_stays_small(small, large):
    take_peak_bytes(small)
    before = take_peak_bytes(small)
    pipeline = [*copies(5), {"$sort": {"copy": 1, "n": 1}}, {"$unset": "text"}]
    found = [(found["copy"], found["n"]) for found in large.aggregate(pipeline)]
    assert found == [(copy, n) for copy in range(5) for n in range(COUNT)]
    assert take_peak_bytes(small) - before < 5 * COUNT * BYTES / 2


def test_a_group_spills(large):
    group = {"$group": {"_id": {"$mod": ["$n", 1000]}, "texts": {"$push": "$text"}, "total": {"$sum": "$n"}}}
    found = large.aggregate([group, {"$set": {"texts": {"$size": "$texts"}}}, {"$sort": {"_id": 1}}])
    assert list(found) == [{"_id": key, "texts": 3, "total": 3 * key + 3000} for key in range(1000)]


HOGS = {
    "push": [{"$group": {"_id": None, "all": {"$push": "$text"}}}],
    "facet": [{"$facet": {"all": [{"$skip": 0}]}}],
    "lookup": [{"$lookup": {"from": "large", "pipeline": [], "as": "all"}}],
    "graph": [
        {
            "$graphLookup": {
                "from": "large",
                "startWith": 0,
                "connectFromField": "kind",
                "connectToField": "kind",
                "as": "all",
            }
        }
    ],
    "range": [{"$project": {"all": {"$range": [0, 2_000_000_000]}}}],
}


@pytest.mark.parametrize("pipeline", HOGS.values(), ids=HOGS)
def test_what_cannot_spill_fails_clearly(large, pipeline):
    with fails(146):
        large.aggregate([*pipeline, {"$project": {"n": {"$size": "$all"}}}])


def test_the_disk_is_limited_and_can_be_forbidden(large):
    with fails(14031, mentioning="query_disk_mib"):
        large.aggregate([*copies(10), {"$sort": {"n": 1}}])
    with fails(146, mentioning="query_memory_mib"):
        next(large.find(sort=[("n", 1)], allow_disk_use=False))


@pytest.mark.parametrize("sort", [None, [("_id", 1)]], ids=["unsorted", "merged"])
def test_idle_cursors_go_to_the_disk_and_lose_nothing(large, sort):
    cursors = [large.find(batch_size=70, sort=sort) for _ in range(40)]
    firsts = [next(cursor) for cursor in cursors]
    found = [firsts[-1], *cursors[-1]]
    assert all(document["text"] == f"{document['_id']:0{BYTES}}" for document in found)
    keys = [document["_id"] for document in found]
    assert (keys if sort else sorted(keys)) == list(range(COUNT))
    for cursor in cursors:
        cursor.close()


READS = {
    "find": lambda large, wanted: large.find(wanted, batch_size=150),
    "aggregate": lambda large, wanted: large.aggregate([{"$match": wanted}, {"$set": {"seen": True}}]),
}


@pytest.mark.parametrize("start", READS.values(), ids=READS)
def test_a_crowd_of_large_reads_waits_for_memory(small, large, start):
    def read(_):
        with start(large, {"_id": {"$lt": 200}}) as cursor:
            return len({document["_id"] for document in cursor})

    take_peak_bytes(small)
    before = take_peak_bytes(small)
    with ThreadPoolExecutor(100) as threads:
        assert list(threads.map(read, range(100))) == [200] * 100
    assert take_peak_bytes(small) - before < 200 << 20, "they read 400 MB"


def test_reads_that_wait_give_up_the_pages_that_they_hold():
    """The first few fill half of the memory, and the other half is too little for the rest."""
    with Cluster.running(groups=2, settings={"query_memory_mib": 22}) as cluster, cluster.router(0) as client:
        pages = shard(client.limits.pages)
        pages.insert_many({"_id": key, "text": "x" * BYTES} for key in range(200))
        read = lambda _: sum(1 for _ in pages.aggregate([{"$set": {"seen": True}}]))
        with ThreadPoolExecutor(100) as threads:
            assert list(threads.map(read, range(100))) == [200] * 100


def test_a_single_batch_is_never_cut_short(large):
    def read(_):
        reply = large.database.command("find", large.name, batchSize=500, singleBatch=True)
        return len(reply["cursor"]["firstBatch"])

    with ThreadPoolExecutor(10) as threads:
        assert list(threads.map(read, range(10))) == [500] * 10


def test_unread_replies_count_and_their_clients_are_closed(small, large):
    take_peak_bytes(small)
    before = take_peak_bytes(small)
    with contextlib.ExitStack() as stack:
        for _ in range(50):
            find = {"find": large.name, "batchSize": 1000, "singleBatch": True, "$db": "limits"}
            stack.enter_context(raw.Connection(small.ports[0])).send(raw.message(find))
        log = Path(small.process("router-0")["log_file"])
        eventually(lambda: "left a reply unread" in log.read_text(), "one is closed")
        assert large.find_one({"_id": 1}, {"_id": 1})
    assert take_peak_bytes(small) - before < 200 << 20, "they asked for 800 MB"
    assert sum(1 for _ in large.find()) == COUNT


def test_cursors_are_refused_until_others_close(large):
    cursors = []
    with fails(146, mentioning="cursors"):
        for _ in range(100):
            cursors.append(large.database.aggregate([{"$documents": [{"text": "x" * 500_000}] * 2}], batchSize=0))
    assert large.find_one({"_id": 1}) and large.count_documents({}) == COUNT
    for cursor in cursors:
        cursor.close()
    assert sum(1 for _ in large.find(batch_size=100)) == COUNT


def test_a_costly_pipeline_gives_way_and_heeds_its_time_limit(large):
    """The router has one thread, so the others' replies can come only from within the pipeline's time."""
    codes = []

    def run():
        with fails(50) as caught:
            large.aggregate(ENDLESS, maxTimeMS=2000)
        codes.append(caught.value.code)

    costly, served = threading.Thread(target=run), 0
    costly.start()
    time.sleep(0.5)
    while costly.is_alive():
        served += large.find_one({"_id": 1}, {"_id": 1})["_id"]
    assert codes == [50] and served > 10


def test_a_document_that_is_too_costly_for_its_group_is_left_to_the_router(large):
    unwound = [{"$match": {"_id": {"$lt": 4}}}, *copies(2000), {"$group": {"_id": "$_id", "n": {"$sum": "$copy"}}}]
    assert [found["n"] for found in large.aggregate(unwound)] == [sum(range(2000))] * 4


def test_an_out_that_is_cut_short_leaves_nothing(large):
    with fails(50):
        large.aggregate([*ENDLESS, {"$out": "report"}], maxTimeMS=1000)
    eventually(lambda: large.database.list_collection_names() == ["large"], "its own collection is dropped")


PATTERNS = [Regex(f"(ab){{{2000 + more}}}") for more in range(100)]
UNLIKE = {"s": {"$nin": PATTERNS}}
MATCHES = [{"$regexMatch": {"input": "$s", "regex": pattern}} for pattern in PATTERNS]
HOARDS = {
    "filter": lambda things: things.aggregate([{"$set": {"z": 1}}, {"$limit": 9}, {"$match": UNLIKE}], batchSize=1),
    "expression": lambda things: things.aggregate([{"$sort": {"n": 1}}, {"$set": {"z": MATCHES}}], batchSize=1),
    "find": lambda things: things.find(UNLIKE, {"s": 1}, sort=[("n", 1)], batch_size=1),
}


@pytest.mark.parametrize("start", HOARDS.values(), ids=HOARDS)
def test_an_idle_cursors_compiled_patterns_count_towards_the_budget(small, start):
    with small.router(0) as client, contextlib.ExitStack() as cursors:
        things = client.limits.patterns
        things.insert_many({"s": "x", "n": n} for n in range(9))
        with fails(146):
            for _ in range(20):
                next(cursors.enter_context(start(things)))


def test_open_transactions_count_towards_their_clients_share():
    def begin(label):
        session = {"lsid": {"id": Binary.from_uuid(uuid.uuid4())}, "txnNumber": Int64(1), "autocommit": False}
        reply = connection.command("limits", {"find": "open", "filter": {"label": label}, "startTransaction": True, **session})
        return session, reply.get("code")

    with Cluster.running(groups=1, settings={"query_memory_mib": 22}) as cluster, raw.Connection(cluster.ports[0]) as connection:
        connection.command("limits", {"insert": "open", "documents": [{}]})
        # Their filters would take twice the memory that there is.
        large = [begin("x" * 200_000) for _ in range(200)]
        assert {code for _, code in large} == {None}
        assert next(filter(None, (begin("")[1] for _ in range(6000))), None) == 146
        for session, _ in large:
            assert connection.command("admin", {"commitTransaction": 1, **session})["ok"] == 1
        assert begin("")[1] is None
