"""Long reads run on backups if their read preference allows it, and give the same answers there."""

import pytest
from harness import Cluster, eventually, shard
from pymongo import ReadPreference
from test_operations import metric

from drills import launcher

PARCELS = 20_000


@pytest.fixture(scope="module")
def cluster():
    with Cluster.running(groups=2) as running:
        yield running


@pytest.fixture(scope="module")
def parcels(cluster):
    with cluster.router(0) as client:
        shard(client.freight.parcels, {"_id": "hashed"})
        client.freight.parcels.insert_many({"_id": number, "kg": 1} for number in range(PARCELS))
        yield client.freight.parcels.with_options(read_preference=ReadPreference.SECONDARY)


def backup_pages(cluster):
    return sum(metric(process, "backup_pages_total") for process in cluster.processes() if process["kind"] == "router")


def weight(parcels):
    return parcels.aggregate([{"$group": {"_id": None, "kg": {"$sum": "$kg"}}}]).next()["kg"]


def test_only_a_preference_for_backups_sends_pages_there(cluster, parcels):
    before = backup_pages(cluster)
    for preference in (ReadPreference.PRIMARY, ReadPreference.PRIMARY_PREFERRED):
        weight(parcels.with_options(read_preference=preference))
    assert backup_pages(cluster) == before
    eventually(lambda: weight(parcels) and backup_pages(cluster) > before, "a backup has served a page")


def test_a_report_sees_the_write_just_before_it(parcels):
    start = weight(parcels)
    for added in range(1, 11):
        parcels.update_one({"_id": PARCELS - added}, {"$inc": {"kg": 1}})
        assert weight(parcels) == start + added


def test_a_cursor_keeps_its_time_when_a_backup_falls_silent(cluster, parcels):
    start, cursor = weight(parcels), parcels.find(sort=[("_id", 1)], batch_size=1000)
    seen = [next(cursor) for _ in range(PARCELS // 4)]
    parcels.update_many({"_id": {"$gte": PARCELS - 100}}, {"$inc": {"kg": 1}})
    backup = [it for it in cluster.processes() if it.get("group") == "g0" and it["state"] == "backup"][-1]
    with launcher.paused([backup["pid"]]):
        seen += cursor
    assert [parcel["_id"] for parcel in seen] == list(range(PARCELS))
    assert sum(parcel["kg"] for parcel in seen) == start
