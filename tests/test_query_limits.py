"""Queries that need more memory or time than a router has to give."""

import threading
import time
from pathlib import Path

import pytest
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


def test_cursors_are_refused_until_others_close(large):
    cursors = []
    with fails(146, mentioning="cursors"):
        for _ in range(100):
            cursors.append(large.find(batch_size=100))
            next(cursors[-1])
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
