"""Key zones: a zone's documents stay in its groups, through moves, drains, renames and restores."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import Int64, MaxKey, MinKey
from harness import Cluster, eventually, fails, locate, shard
from pymongo import MongoClient, WriteConcern
from test_archive import archived, following, now
from test_archive import restore as restore_to_time
from tools import waybill

pytestmark = pytest.mark.waybill_only

EU = {"min": {"region": "eu"}, "max": {"region": "ev"}}
KEY = {"region": 1, "n": 1}
FIRST = {"region": "eu", "n": MinKey()}
COUNT = 600


@pytest.fixture(scope="module")
def cluster():
    with Cluster.running(groups=3) as running:
        yield running


@pytest.fixture
def client(cluster):
    """g1 alone is in the zone `eu`."""
    with MongoClient(cluster.uri) as client:
        client.admin.command("addShardToZone", "g1", zone="eu")
        yield client
        client.drop_database("freight")
        for group in client.config.shards.find():
            client.admin.command("removeShardFromZone", group["_id"], zone="eu")


@pytest.fixture
def parcels(client):
    client.admin.command("updateZoneKeyRange", "freight.parcels", **EU, zone="eu")
    return filled(shard(client.freight.parcels, KEY))


def filled(parcels):
    parcels.insert_many({"region": region, "n": n, "pad": "x" * 500} for region in ["eu", "us"] for n in range(COUNT))
    return parcels


def owners(parcels, region="eu"):
    return set(locate(parcels, ({"region": region, "n": n} for n in range(COUNT))))


def status(parcels):
    return parcels.database.client.admin.command("balancerCollectionStatus", parcels.full_name)


def set_no_balance(parcels, value):
    collections = parcels.database.client.config.get_collection("collections", write_concern=WriteConcern("majority", 60000))
    return collections.update_one({"_id": parcels.full_name}, {"$set": {"noBalance": value}}).modified_count


def test_zones_are_listed_and_bad_ones_are_refused(client, parcels):
    tags = [{"ns": "freight.parcels", "min": FIRST, "max": {"region": "ev", "n": MinKey()}, "tag": "eu"}]
    assert [group.get("tags") for group in client.config.shards.find()] == [None, ["eu"], None]
    for code, arguments in [
        (178, {"min": {"region": "eu", "n": 5}, "max": {"region": "f", "n": 0}, "zone": "eu"}),
        (177, {**EU, "zone": "mars"}),
        (61, {"min": {"n": 1}, "max": {"n": 2}, "zone": "eu"}),
        (2, {"min": EU["max"], "max": EU["min"], "zone": "eu"}),
        (40414, EU),
    ]:
        with fails(code):
            client.admin.command("updateZoneKeyRange", parcels.full_name, **arguments)
    with fails(163):
        client.admin.command("removeShardFromZone", "g1", zone="eu")
    with fails(70):
        client.admin.command("addShardToZone", "g9", zone="eu")
    with fails(20, mentioning="not in that zone"):
        client.admin.command("moveRange", parcels.full_name, min=FIRST, toShard="g0")
    assert list(client.config.tags.find({}, {"_id": 0})) == tags
    client.admin.command("updateZoneKeyRange", parcels.full_name, **EU, zone=None)
    client.admin.command("moveRange", parcels.full_name, min=FIRST, toShard="g0")
    assert not list(client.config.tags.find())


def test_each_zone_is_evened_out_over_its_own_groups(client, parcels):
    assert owners(parcels) == {"g1"}
    client.admin.command("addShardToZone", "g2", zone="eu")
    eventually(lambda: status(parcels)["balancerCompliant"], "it is even")
    assert (owners(parcels), owners(parcels, "us")) == ({"g1", "g2"}, {"g0", "g1", "g2"})


def test_a_range_out_of_place_is_shown_and_moves_once_balancing_is_on(client, parcels):
    assert [set_no_balance(parcels, True), set_no_balance(parcels, True)] == [1, 0]
    client.admin.command("addShardToZone", "g2", zone="eu")
    client.admin.command("removeShardFromZone", "g1", zone="eu")
    time.sleep(2)
    shown = status(parcels)
    assert shown["firstComplianceViolation"] == "zoneViolation"
    assert [(it["min"], it["zone"], it["group"]) for it in shown["outOfPlace"]] == [(FIRST, "eu", "g1")]
    set_no_balance(parcels, False)
    eventually(lambda: owners(parcels) == {"g2"}, "it is in its zone")


@pytest.mark.parametrize("step", ["holdMoveBegun", "holdMovePaused"])
def test_narrowing_a_zone_stops_a_move_that_has_begun(cluster, client, parcels, step):
    set_no_balance(parcels, True)
    client.admin.command("addShardToZone", "g2", zone="eu")
    with cluster.router(0) as router, ThreadPoolExecutor(1) as pool:
        router.admin.command("configureFailPoint", step, mode="alwaysOn")
        moving = pool.submit(router.admin.command, "moveRange", parcels.full_name, min=FIRST, toShard="g2")
        try:
            eventually(lambda: router.admin.command("configureFailPoint", step, mode="alwaysOn")["count"], "it is held")
            client.admin.command("removeShardFromZone", "g2", zone="eu")
        finally:
            router.admin.command("configureFailPoint", step, mode="off")
        with fails(20):
            moving.result()
    assert owners(parcels) == {"g1"}


def test_zones_outlive_a_rename_and_a_restore(cluster, client, parcels, tmp_path):
    set_no_balance(parcels, True)
    parcels.rename("kept")
    tags, kept = list(client.config.tags.find()), client.freight.kept
    assert [tag["ns"] for tag in tags] == ["freight.kept"]
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path / "backup")
    kept.drop()
    client.admin.command("removeShardFromZone", "g1", zone="eu")
    restore = ["restore", "--uri", cluster.uri, "--from", tmp_path / "backup"]
    assert "zone eu, which has no group" in waybill(*restore, succeeds=False)
    client.admin.command("addShardToZone", "g2", zone="eu")
    for options in [[], ["--drop"]]:
        waybill(*restore, *options)
        assert (owners(kept), kept.count_documents({}), list(client.config.tags.find())) == ({"g2"}, 2 * COUNT, tags)
        assert status(kept)["noBalance"]


def test_zones_come_back_from_an_archive_though_no_event_tells_of_them(cluster, client, request, tmp_path):
    with following(cluster.uri, tmp_path):
        pass
    parcels = request.getfixturevalue("parcels")
    client.freight.other.insert_one({})
    moment, tags = now(client), list(client.config.tags.find())
    parcels.rename("kept")
    set_no_balance(client.freight.kept, True)
    with following(cluster.uri, tmp_path):
        archived(client, tmp_path)
    client.drop_database("freight")
    restore_to_time(cluster.uri, tmp_path, moment)
    assert (owners(parcels), parcels.count_documents({}), list(client.config.tags.find())) == ({"g1"}, 2 * COUNT, tags)
    restore_to_time(cluster.uri, tmp_path, "latest", "--drop")
    assert owners(client.freight.kept) == {"g1"} and status(client.freight.kept)["noBalance"]


def test_a_retry_outside_the_zone_gets_its_first_answer(client, parcels):
    set_no_balance(parcels, True)
    rest = {"min": {"region": "za", "n": 0}, "max": {"region": MaxKey(), "n": MaxKey()}}
    client.admin.command("moveRange", parcels.full_name, **rest, toShard="g1")
    write = {"findAndModify": "parcels", "query": rest["min"], "update": {"$inc": {"scans": 1}}, "upsert": True, "new": True}
    with client.start_session() as session:
        first = client.freight.command({**write, "txnNumber": Int64(100)}, session=session)
        client.admin.command("moveRange", parcels.full_name, **rest, toShard="g0")
        reply = client.freight.command({**write, "txnNumber": Int64(100)}, session=session)
    assert (reply["value"], reply["lastErrorObject"]) == (first["value"], first["lastErrorObject"])
    assert parcels.find_one(rest["min"])["scans"] == 1


def answer(client, write, session):
    reply = client.freight.command({**write, "txnNumber": Int64(100)}, session=session, check=False)
    return {name: value for name, value in reply.items() if name not in ("operationTime", "$clusterTime", "retriedStmtIds")}


def writes_without_the_key(n):
    """Their receipts have a document, an `_id`, or an error that quotes a key."""
    sought = {"findAndModify": "parcels", "query": {"_id": "sought"}}
    return [
        {**sought, "update": {"$inc": {"scans": 1}}},
        {**sought, "update": {"$set": {"region": "us"}}, "new": n % 2 == 0},
        {**sought, "update": {"$set": {"region": "eu"}}, "new": n % 2 == 0},
        {**sought, "update": {"$inc": {"region": 1}}},
        {"update": "parcels", "updates": [{"q": {"code": n}, "u": {"$set": {"region": "eu", "n": 0}}, "upsert": True}]},
    ]


def test_a_retry_without_the_shard_key_gets_its_first_answer_even_after_a_drop(client, parcels):
    parcels.insert_one({"_id": "sought", "region": "eu", "n": 0})
    sent = [(write, client.start_session()) for n in range(10) for write in writes_without_the_key(n)]
    first = [answer(client, *it) for it in sent]
    assert [reply["ok"] for reply in first] == [1, 1, 1, 0, 1] * 10
    assert [answer(client, *it) for it in sent] == first
    assert parcels.find_one("sought")["scans"] == 10
    for change in [parcels.drop, lambda: parcels.insert_one({})]:
        change()
        assert [answer(client, *it) for it in sent] == first


def test_out_does_not_replace_a_collection_that_awaits_sharding_in_zones(client, parcels):
    client.admin.command("updateZoneKeyRange", "freight.copy", **EU, zone="eu")
    with fails(28769, mentioning="zone ranges"):
        parcels.aggregate([{"$out": "copy"}])


def test_the_last_group_of_a_zone_stays_until_another_can_take_its_receipts_and_changes():
    with Cluster.running(groups=2) as cluster, MongoClient(cluster.uri) as client, client.start_session() as session:
        client.admin.command("addShardToZone", "g1", zone="eu")
        client.admin.command("updateZoneKeyRange", "freight.parcels", **EU, zone="eu")
        parcels = filled(shard(client.freight.parcels, KEY))
        with client.freight.watch() as stream:
            token = stream.resume_token
        write = {"findAndModify": "parcels", "query": {"region": "eu", "n": 1}, "update": {"$inc": {"scans": 1}}}
        first = answer(client, write, session)
        parcels.drop()
        eventually(lambda: "has been in (eu)" in client.admin.command("removeShard", "g1").get("note", ""), "it waits")
        assert answer(client, write, session) == first
        client.admin.command("addShardToZone", "g0", zone="eu")
        eventually(lambda: client.admin.command("removeShard", "g1")["state"] == "completed", "g1 has gone")
        assert answer(client, write, session) == first
        with client.freight.watch(resume_after=token) as stream:
            assert next(stream)["documentKey"]["_id"] == first["value"]["_id"]


def test_a_drain_waits_for_a_group_in_the_zone_and_a_stream_goes_on():
    with Cluster.running(groups=2) as cluster, MongoClient(cluster.uri) as client:
        parcels = filled(shard(client.freight.parcels, KEY))
        client.admin.command("addShardToZone", "g1", zone="eu")
        client.admin.command("updateZoneKeyRange", parcels.full_name, **EU, zone="eu")
        eventually(lambda: owners(parcels) == {"g1"}, "it is in its zone")
        with parcels.watch(max_await_time_ms=50) as stream:
            parcels.insert_one({"_id": "before", "region": "eu", "n": 0})
            assert next(stream)["documentKey"]["_id"] == "before"
            assert "zone eu, which has no other group" in client.admin.command("removeShard", "g1")["note"]
            eventually(lambda: owners(parcels, "us") == {"g0"}, "the rest has left")
            assert owners(parcels) == {"g1"}
            client.admin.command("addShardToZone", "g0", zone="eu")

            def is_removed():
                assert stream.try_next() is None
                return client.admin.command("removeShard", "g1")["state"] == "completed"

            eventually(is_removed, "g1 has gone")
            parcels.insert_one({"_id": "after", "region": "eu", "n": 0})
            assert next(stream)["documentKey"]["_id"] == "after"
