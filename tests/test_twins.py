"""Twins: documents with one `_id` and different shard keys, which moves and restores may put in one group."""

import itertools
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from bson import MaxKey, MinKey
from harness import Cluster, eventually, fails, locate, shard
from pymongo import MongoClient, ReturnDocument
from tools import waybill

pytestmark = pytest.mark.waybill_only

SITES = range(3)


def put(pallets, site, group):
    top = {"site": MaxKey() if site == SITES[-1] else site + 1}
    bounds = {"min": {"site": site or MinKey()}, "max": top}
    pallets.database.client.admin.command("moveRange", pallets.full_name, toShard=group, **bounds)


def spread(db, count):
    """Each site is in a group of its own, and has every `_id`. A lower site has a higher `rank`."""
    pallets = shard(db.pallets, {"site": 1})
    pallets.create_index("rank")
    pallets.create_index([("site", 1), ("serial", 1)], unique=True)
    for site in SITES:
        put(pallets, site, f"g{site}")
        pallets.insert_many({"_id": key, "site": site, "serial": key, "rank": -site, "n": 0} for key in range(count))
    return pallets


def names(documents):
    return [(document["_id"], document["site"]) for document in documents]


def every(count):
    return [(key, site) for key in range(count) for site in SITES]


@pytest.fixture
def pallets(db):
    pallets = spread(db, 5)
    for site in SITES:
        put(pallets, site, "g1")
    return pallets


def test_every_read_finds_them_all(pallets):
    assert sorted(names(pallets.find(batch_size=2))) == every(5)
    for filter in [{"_id": 2}, {"_id": {"$in": [2, 9]}}, {"_id": {"$gt": 1, "$lte": 2}}, {"rank": {"$lte": 0}, "serial": 2}]:
        assert names(pallets.find(filter, sort=[("site", 1)])) == [(2, 0), (2, 1), (2, 2)]
        assert names(pallets.find(filter, sort=[("site", -1)], limit=1)) == [(2, 2)]
        assert pallets.count_documents(filter) == 3
    assert names(pallets.find(sort=[("_id", 1), ("site", 1)])) == every(5)
    assert names(pallets.find(sort=[("_id", -1), ("site", -1)], limit=4)) == every(5)[::-1][:4]
    for site in SITES:
        assert names(pallets.find({"_id": 2, "site": site})) == [(2, site)]


def test_a_graph_lookup_finds_each_of_them_once(pallets):
    walk = {"from": "pallets", "startWith": [0, 1], "connectFromField": "site", "connectToField": "serial", "as": "reached"}
    [found] = pallets.aggregate([{"$limit": 1}, {"$graphLookup": walk}])
    assert sorted(names(found["reached"])) == every(3)


def test_each_is_written_by_itself(client, pallets):
    assert pallets.update_many({}, {"$inc": {"n": 1}}).modified_count == 15
    with client.start_session() as session, session.start_transaction():
        assert pallets.update_many({"_id": 1}, {"$inc": {"n": 1}}, session=session).modified_count == 3
        assert pallets.delete_one({"_id": 1, "site": 0}, session=session).deleted_count == 1
        assert sorted(names(pallets.find({"_id": 1}, session=session))) == [(1, 1), (1, 2)]
    assert sorted(names(pallets.find({"n": 2}))) == [(1, 1), (1, 2)]
    assert pallets.count_documents({"n": 1}) == 12
    for order, site in [(1, 2), (-1, 0)]:
        change, after = {"$set": {"taken": True}}, ReturnDocument.AFTER
        assert pallets.find_one_and_update({"_id": 3}, change, sort=[("rank", order)], return_document=after)["site"] == site
    assert pallets.delete_many({"site": 1}).deleted_count == 5
    assert pallets.delete_many({}).deleted_count == 9


def test_an_insert_that_meets_any_of_them_is_refused(db, pallets):
    for site in [1, 0, 2]:
        for new_site in [site, 7]:
            with fails(11000):
                pallets.insert_one({"_id": 4, "site": new_site, "serial": 99})
        twin = {"_id": 4, "site": site, "serial": 99}
        assert db.command("insert", "pallets", documents=[twin], allowTwins=True)["writeErrors"][0]["code"] == 11000
        assert pallets.delete_one({"_id": 4, "site": site}).deleted_count == 1
    pallets.insert_one({"_id": 4, "site": 7})
    assert names(pallets.find({"_id": 4})) == [(4, 7)]


def test_they_outlive_an_election_and_part_again(cluster, pallets):
    with cluster.killed(cluster.primary("g1")):
        assert pallets.count_documents({"_id": 0}) == 3
    for site in SITES:
        put(pallets, site, f"g{site // 2 * 2}")
        assert sorted(names(pallets.find())) == every(5)
        assert sorted(names(pallets.find({"rank": {"$lte": 0}}))) == every(5)


def test_they_stop_neither_a_restore_nor_the_removal_of_a_group(tmp_path):
    count = 1200
    with Cluster.running(groups=3) as source, MongoClient(source.uri) as client:
        client.admin.command("balancerStop")
        pallets = spread(client.freight, count)
        waybill("backup", "--uri", source.uri, "--out", tmp_path / "backup")
        client.admin.command("balancerStart")
        eventually(
            lambda: {client.admin.command("removeShard", group)["state"] for group in ["g1", "g2"]} == {"completed"},
            "both groups have gone",
            seconds=120,
        )
        assert set(locate(pallets, ({"site": site} for site in SITES))) == {"g0"}
        assert sorted(names(pallets.find())) == every(count)
        pallets.drop()
        waybill("restore", "--uri", source.uri, "--from", tmp_path / "backup")
        assert sorted(names(pallets.find())) == every(count)
        assert pallets.count_documents({"_id": count - 1}) == 3


def test_writing_one_does_not_read_the_others():
    def insert_twin(site, size):
        twin = {"_id": 1, "site": site, "load": os.urandom(size)}
        assert db.command("insert", "pallets", documents=[twin], allowTwins=True)["n"] == 1

    def move(low, high, group):
        client.admin.command("moveRange", pallets.full_name, toShard=group, min={"site": low}, max={"site": high})

    def bytes_read():
        return int(Path(f"/proc/{primary}/io").read_text().split()[1])

    count, size = 40, 2 << 20
    with Cluster.running(groups=2, settings={"cache_mib": 16}) as cluster, MongoClient(cluster.uri) as client:
        client.admin.command("balancerStop")
        db = client.freight
        pallets = shard(db.pallets, {"site": 1})
        move(MinKey(), count, "g0")
        move(count, MaxKey(), "g1")
        for site in range(2 * count):
            insert_twin(site, size if site < count else 1)
        # A restart leaves them only on the disk, where reading them can be counted.
        for name in [process["name"] for process in cluster.processes() if process.get("group") == "g0"]:
            with cluster.killed(name):
                pass
        pallets.find_one({"site": 0})
        primary = cluster.process(cluster.primary("g0"))["pid"]

        before = bytes_read()
        for site in range(-count, 0):
            insert_twin(site, 1)
            with fails(11000):
                pallets.insert_one({"_id": 1, "site": site})
        move(count, MaxKey(), "g0")
        assert pallets.update_many({"site": {"$gte": count}}, {"$set": {"n": 1}}).modified_count == count
        # Each of these 160 writes may read one other twin, and the update's scan reads them all once.
        assert bytes_read() - before < 10 * count * size
        assert sorted(names(pallets.find({}, {"site": 1}))) == [(1, site) for site in range(-count, 2 * count)]


@pytest.mark.parametrize("usurper", ["its twin", "a new document"])
def test_update_many_never_takes_one_for_another(client, db, usurper):
    pallets = spread(db, 1)
    pallets.delete_many({"site": {"$gte": 1 if usurper == "a new document" else 2}})
    pallets.insert_one({"_id": 1, "site": 2, "serial": 1, "n": 0})
    held = 0 if usurper == "a new document" else 1
    others = pallets.count_documents({}) - 1
    with client.start_session() as session, ThreadPoolExecutor() as pool:
        with session.start_transaction():
            pallets.update_one({"_id": 0, "site": held}, {"$set": {"site": 3, "serial": 7}}, session=session)
            update = pool.submit(pallets.update_many, {}, {"$inc": {"n": 1}})
            eventually(lambda: pallets.count_documents({"n": 1}) == others, "only the held document is left")
            if usurper == "its twin":
                pallets.update_one({"_id": 0, "site": 0}, {"$set": {"site": held}}, session=session)
            else:
                pallets.insert_one({"_id": 0, "site": held, "serial": 0, "n": 0}, session=session)
        with fails(175, mentioning="cannot tell which"):
            update.result()
    assert pallets.count_documents({"n": 2}) == 0


def test_an_update_many_that_fails_counts_what_it_changed(client, db):
    pallets = spread(db, 5)
    for site in SITES:
        pallets.update_many({}, {"$set": {"n": 0}})
        pallets.update_one({"_id": 2, "site": site}, {"$set": {"n": "none"}})
        reply = db.command("update", "pallets", updates=[{"q": {}, "u": {"$inc": {"n": 1}}, "multi": True}])
        assert [error["code"] for error in reply["writeErrors"]] == [14]
        assert reply["n"] == reply["nModified"] == pallets.count_documents({"n": 1}) > 0
    pallets.update_many({"n": 1}, {"$set": {"n": 0}})
    update = {"update": 0, "filter": {}, "updateMods": {"$inc": {"n": 1}}, "multi": True}
    reply = client.admin.command("bulkWrite", ops=[update], nsInfo=[{"ns": pallets.full_name}])
    assert reply["nErrors"] == 1
    assert reply["nModified"] == reply["cursor"]["firstBatch"][0]["n"] == pallets.count_documents({"n": 1}) > 0


LAYOUTS = [(0, 1, 2), (2, 1, 0), (1, 1, 0), (0, 0, 0), (0, 2, 2)]


def layouts(pallets):
    """Lower sites move later, so they are the later to arrive in a group."""
    for groups in LAYOUTS:
        for site in reversed(SITES):
            put(pallets, site, f"g{groups[site]}")
        yield


def test_the_lowest_shard_key_comes_first_wherever_they_are(client, db):
    def check(session):
        for filter, site in [({"_id": 0}, 0), ({"_id": 0, "site": {"$gte": 1}}, 1), ({"$and": [{"_id": 0}]}, 0)]:
            assert [it["site"] for it in pallets.find(filter, session=session)] == list(SITES[site:])
            for options in [{}, {"sort": [("serial", 1)]}, {"hint": "rank_1"}]:
                assert pallets.find_one(filter, {"rank": 1}, session=session, **options) == {"_id": 0, "rank": -site}
                assert pallets.find_one_and_update(filter, {"$inc": {"n": 1}}, session=session, **options)["site"] == site
            assert pallets.aggregate([{"$match": filter}, {"$limit": 1}], session=session).next()["site"] == site
            pallets.update_one(filter, {"$inc": {"n": 1}}, session=session)
        assert pallets.find_one({"_id": 0}, sort=[("rank", 1)], session=session)["site"] == 2
        assert pallets.find_one({"_id": 0, "site": 2}, session=session)["n"] == 0

    pallets = spread(db, 1)
    for _ in layouts(pallets):
        with client.start_session() as session:
            check(session)
            session.with_transaction(check)
    assert [it["n"] for it in pallets.find({"_id": 0})] == [16 * len(LAYOUTS), 8 * len(LAYOUTS), 0]


def test_a_new_shard_key_is_refused_only_if_a_twin_has_it(client, db):
    def rehouse(site, to, session=None):
        change = {"$set": {"site": to, "serial": next(serials)}}
        assert pallets.update_one({"_id": 0, "site": site}, change, session=session).modified_count == 1

    def rotate(session):
        for site, to in [(0, 1.5), (1, 1.7), (2, 1), (1.5, 2), (1.7, 0)]:
            rehouse(site, to, session)
            assert pallets.count_documents({"_id": 0}, session=session) == 3

    def collide(session):
        rehouse(0, 1.5, session)
        rehouse(2, 1.5, session)

    pallets, serials, ranks = spread(db, 1), itertools.count(1), [0, -1, -2]
    for _ in layouts(pallets):
        with client.start_session() as session:
            rotate(None)
            session.with_transaction(rotate)
            with fails(11000):
                session.with_transaction(collide)
        for site, to in itertools.permutations(SITES, 2):
            with fails(11000):
                rehouse(site, to)
        with fails(11000):
            pallets.aggregate([{"$out": "copy"}])
        ranks = ranks[2:] + ranks[:2]
        for filter in [{}, {"rank": {"$lte": 0}}]:
            assert [(it["site"], it["rank"]) for it in pallets.find(filter, sort=[("site", 1)])] == list(enumerate(ranks))
