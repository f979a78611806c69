"""The manual's steps for changing a shard key by a copy, run as they are written."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from bson import Int64
from harness import Cluster, eventually, fails
from pymongo import MongoClient
from pymongo.errors import OperationFailure

from drills.parcels import PAGE, Parcels, steps_of_the_page

pytestmark = pytest.mark.waybill_only

OLD_PAGE = Path(__file__).with_name("old_steps_for_a_shard_key.md")
SIMPLE = {"locale": "simple"}


@pytest.fixture(scope="module")
def cluster():
    with Cluster.running(groups=3) as running:
        yield running


@pytest.fixture
def client(cluster):
    with MongoClient(cluster.uri) as connected:
        yield connected
        connected.drop_database("freight")


@pytest.fixture
def run():
    """Runs code at one Python prompt."""
    variables = {}
    yield lambda code: exec(code, variables)
    variables["client"].close()


@contextlib.contextmanager
def held(point, router):
    data = {} if point == "holdBeforeSettle" else {"namespace": "freight.scans"}
    router.admin.command("configureFailPoint", point, mode="alwaysOn", data=data)
    try:
        yield
    finally:
        router.admin.command("configureFailPoint", point, mode="off")


def test_the_steps_lose_nothing_under_writers_and_keep_the_definition(cluster, client, run):
    parcels = Parcels(client, seed=1, count=4000, writers=4, padding=100)
    with parcels.written(pause_s=0.01):
        for step in [*steps_of_the_page(cluster.uri), ""]:
            before = parcels.done()
            eventually(lambda before=before: sum(times >= 5 for times in (parcels.done() - before).values()) == 6, "all kinds are done")
            run(step)
    assert parcels.audit() > 3000
    parcels.audit_new_definition()
    assert client.freight.list_collection_names() == ["parcels"]
    expired = parcels.insert_expired()
    eventually(lambda: not parcels.collection.find_one({"_id": expired}), "it has expired", seconds=150)


@pytest.mark.parametrize("point", ["holdAfterFirstPrepare", "holdAfterVotes"])
def test_a_prepared_commit_is_carried_and_later_writes_are_refused(cluster, client, run, point):
    parcels = Parcels(client, seed=2, count=100, writers=1, padding=0)
    [writer] = parcels.writers
    client.admin.command("shardCollection", "freight.scans", key={"_id": "hashed"})
    *preparation, switch = steps_of_the_page(cluster.uri)
    run("".join(preparation))
    until_rename, rename, rest = switch.partition("new.rename")
    close, catch_up = until_rename.split("\n", 1)
    with cluster.router(0) as first, cluster.router(1) as other, other.start_session() as session, ThreadPoolExecutor() as pool:
        parcel = writer.any_parcel()
        session.start_transaction()
        other.freight.parcels.update_one({"_id": parcel["_id"]}, {"$inc": {"scans": 1}}, session=session)
        other.freight.scans.insert_many([{"_id": number} for number in range(20)], session=session)
        with held(point, other), held("holdBeforeSettle", first), held("holdBeforeSettle", other):
            commit = pool.submit(session.commit_transaction)
            eventually(lambda: other.admin.command("serverStatus")["parked"][point], "it is prepared")
            paused = pool.submit(run, f"{close}\n{catch_up}")
            time.sleep(0.5)
            assert not paused.done()
        commit.result(timeout=60)
        parcel["scans"] += 1
        paused.result(timeout=60)
    with fails(121):
        writer.scan()
    writer.read()
    with fails(121):
        writer.delete()
    run(rename + rest)
    writer.delete()
    assert parcels.audit() == 99


def test_no_kind_of_write_passes_during_the_switch(cluster, client, run):
    parcels = Parcels(client, seed=4, count=20, writers=1, padding=0)
    old, [writer] = parcels.collection, parcels.writers
    *preparation, switch = steps_of_the_page(cluster.uri)
    until_rename, rename, rest = switch.partition("new.rename")
    run("".join(preparation) + until_rename)
    parcel, bypass = writer.any_parcel(), {"bypass_document_validation": True}
    key = {"_id": parcel["_id"], "customer": parcel["customer"]}
    writes = [
        lambda session: old.insert_one(writer.new_parcel(), session=session, **bypass),
        lambda session: old.update_one(key, {"$inc": {"scans": 1}}, session=session, **bypass),
        lambda session: old.find_one(key, session=session) and old.update_one(key, {"$set": {"scans": 7}}, session=session, **bypass),
        lambda session: old.update_many({}, {"$inc": {"scans": 1}}, session=session, **bypass),
        lambda session: old.update_one({"tracking": "new"}, {"$set": {"region": "eu"}}, upsert=True, session=session, **bypass),
        lambda session: old.find_one_and_delete({}, sort=[("_id", 1)], session=session),
        lambda session: old.delete_many({}, session=session),
    ]
    with client.start_session() as session:
        for write in writes:
            with fails(121):
                write(session)
            with fails(121):
                session.with_transaction(write)
    with fails(121):
        client.freight.aggregate([{"$documents": [parcel | {"scans": 1}]}, {"$merge": old.name}], bypassDocumentValidation=True)
    run(rename + rest)
    writer.scan()
    assert parcels.audit() == 20
    parcels.audit_new_definition()


def test_a_switch_can_be_given_up(cluster, client, run):
    parcels = Parcels(client, seed=5, count=20, writers=1, padding=0)
    *preparation, switch = steps_of_the_page(cluster.uri)
    run("".join(preparation) + switch.splitlines()[0])
    [listed] = client.freight.list_collections(filter={"name": "parcels"})
    assert listed["info"]["readOnly"] and "readOnly" not in listed["options"]
    recovery = {"drop": "new.drop()", "readOnly": 'db.command("collMod", old.name, readOnly=False)'}
    advice = PAGE.read_text().partition("After any failure")[2]
    first, second = sorted(recovery, key=advice.index)
    run(recovery[first])
    with fails(26):  # As one that was delayed would.
        run(switch.splitlines()[-1])
    run(recovery[second])
    parcels.writers[0].delete()
    assert parcels.audit() == 19


def test_the_steps_of_the_last_release_still_run(cluster, client, run):
    parcels = Parcels(client, seed=6, count=20, writers=1, padding=0)
    run("".join(steps_of_the_page(cluster.uri, OLD_PAGE)))
    parcels.writers[0].scan()
    assert parcels.audit() == 20
    parcels.audit_new_definition()


def test_a_validator_alone_makes_nothing_read_only(client):
    for invoices in (client.freight.invoices_2025, client.freight.invoices_2026):
        client.admin.command("shardCollection", invoices.full_name, key={"_id": 1})
        client.freight.command("collMod", invoices.name, validator={"$expr": False}, validationLevel="strict", validationAction="error")
        invoices.insert_one({}, bypass_document_validation=True)
        assert invoices.delete_one({}).deleted_count == 1


@pytest.mark.parametrize("spelling", [{"background": True}, {"key": {"region": 1.0, "tracking": 1.0}}])
def test_an_index_on_the_new_key_may_be_spelt_in_any_way(cluster, client, run, spelling):
    client.admin.command("addShardToZone", "g1", zone="eu")
    key = {"region": 1, "tracking": 1}
    client.freight.command("createIndexes", "parcels", indexes=[{"key": key, "name": "region_1_tracking_1"} | spelling])
    run("".join(steps_of_the_page(cluster.uri)))
    assert client.config.collections.find_one({"_id": "freight.parcels"})["key"] == key


@pytest.mark.parametrize(
    "options, change",
    [({}, None), ({"expireAfterSeconds": 0}, None), ({"unique": True}, None), ({"expireAfterSeconds": 0}, {"expireAfterSeconds": 9}), ({}, {"hidden": True})],
)
def test_the_rename_undoes_no_change_to_an_index(cluster, client, run, options, change):
    client.admin.command("addShardToZone", "g1", zone="eu")
    parcels = client.freight.parcels
    name = parcels.create_index("due", **options)
    *preparation, switch = steps_of_the_page(cluster.uri)
    run("".join(preparation))
    if change:
        client.freight.command("collMod", parcels.name, index={"name": name} | change)
    else:
        parcels.drop_index(name)
    with fails(125, mentioning=name):
        run(switch)


def test_an_exact_index_stays_exact(cluster, client, run):
    client.admin.command("addShardToZone", "g1", zone="eu")
    parcels = client.freight.create_collection("parcels", collation={"locale": "en", "strength": 2})
    parcels.create_index("code", unique=True, collation=SIMPLE)
    parcels.create_index("name")
    parcels.insert_one({"region": "eu", "tracking": 1, "code": "ab"})
    before = parcels.index_information()
    run("".join(steps_of_the_page(cluster.uri)))
    assert before.items() <= parcels.index_information().items()


def test_only_a_copy_replaces_what_is_read_only(client):
    db = client.freight
    db.create_collection("parcels", validator={"scans": 0}).insert_one({"scans": 0})
    db.command("collMod", "parcels", readOnly=True)
    db.create_collection("other")
    with fails(125, mentioning="validator"):
        db.other.rename("parcels", dropTarget=True)
    with fails(121):
        db.other.aggregate([{"$out": "parcels"}])
    assert db.parcels.count_documents({}) == 1


def test_a_retry_across_the_switch_applies_once_and_a_stream_can_go_on(cluster, client, run):
    parcels = Parcels(client, seed=3, count=100, writers=1, padding=0)
    scanned = list(parcels.writers[0].expected.values())[:10]

    def scan_each():
        for session, parcel in zip(sessions, scanned, strict=True):
            update = {"q": {"_id": parcel["_id"], "customer": parcel["customer"]}, "u": {"$inc": {"scans": 1}}}
            reply = client.freight.command("update", "parcels", updates=[update], txnNumber=Int64(1000), session=session)
            assert reply["nModified"] == 1, reply

    sessions = [client.start_session() for _ in scanned]
    scan_each()
    for parcel in scanned:
        parcel["scans"] += 1
    cursor = parcels.collection.find(batch_size=1)
    next(cursor)
    with parcels.collection.watch() as stream:
        run("".join(steps_of_the_page(cluster.uri)))
        events = list(stream)
    assert [event["operationType"] for event in events] == ["rename", "invalidate"]
    with pytest.raises(OperationFailure):
        list(cursor)
    scan_each()
    parcels.writers[0].insert()
    assert parcels.audit() == 101
    with parcels.collection.watch(start_after=events[-1]["_id"]) as stream:
        assert next(stream)["documentKey"]["_id"] == "0-101"


@pytest.mark.parametrize("command", ["reshardCollection", "abortReshardCollection"])
def test_resharding_is_refused_with_the_way_to_the_page(client, command):
    with fails(238, mentioning="docs/operate/changing-a-shard-key.md") as refusal:
        client.admin.command(command, "freight.parcels", key={"region": 1})
    assert command in str(refusal.value)
