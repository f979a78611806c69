"""`waybill standby follow`: the standby is compared with its source, has its transactions' fates, and says nothing false."""

import contextlib
import datetime
import itertools
import os
import signal
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import bson
import pytest
from bson import Int64
from harness import Cluster, eventually, fails, ids_by_group, locate, shard, status, transaction_id
from pymongo import MongoClient
from pymongo.errors import OperationFailure
from test_standby import FOLLOWERS_ROLES, LOGIN_FAILED, PASSWORD, TOO_OLD, WRITES_BLOCKED, Pair, repeating
from tools import finish, relay, started, wait_for, waybill

from drills.launcher import paused

UNAUTHORIZED, NOT_SUPPORTED, HISTORY_LOST = 13, 115, 286


@pytest.fixture
def pair() -> Iterator[Pair]:
    with Pair.running(1, 1) as pair:
        yield pair


@pytest.fixture
def wide_pair() -> Iterator[Pair]:
    with Pair.running(2, 2) as pair:
        yield pair


def tamper(database, command: dict) -> None:
    """Changes a standby as only its follower can, and so as a faulty replay would."""
    serial = database.client.admin.command("standbyStatus")["serial"]
    database.command({**command, "permit": {**database.command("getPermit")["permit"], "follower": Int64(serial)}})


def begin(client: MongoClient):
    session = client.start_session()
    session.start_transaction()
    return session, transaction_id(session)


def pay(client: MongoClient, identity: dict) -> None:
    """A retryable write under that ID, which is refused just as its transaction would be."""
    with client.start_session() as session:
        session.session_id["id"] = identity["sessionId"]["id"]
        client.shop.command("insert", "payments", documents=[{}], txnNumber=identity["transactionNumber"], session=session)


def test_definitions_that_differ_are_brought_to_the_sources(pair):
    near, far = pair.near.shop, pair.far.shop
    near.parcels.create_index("site")
    near.create_collection("light", viewOn="parcels", pipeline=[])
    with pair.following() as follower:
        with paused([follower.pid]):
            tamper(far, {"dropIndexes": "parcels", "index": "site_1"})
            tamper(far, {"createIndexes": "parcels", "indexes": [{"key": {"stray": 1}, "name": "stray"}]})
            tamper(far, {"drop": "light"})
            tamper(far, {"create": "names"})
            near.create_collection("names", collation={"locale": "en", "strength": 2})
        pair.catch_up()
        eventually(lambda: "light" in far.list_collection_names() and "site_1" in far.parcels.index_information(), "it is mended", 20)
        pair.assert_alike()
        follower.send_signal(signal.SIGTERM)
        assert "copied again" not in finish(follower)
    tamper(far, {"collMod": "parcels", "validator": {"stray": 1}})
    assert "other options" in waybill("standby", "promote", "--uri", pair.standby.uri, "--planned", succeeds=False)
    with pair.following():
        pair.assert_alike()


def test_a_copy_that_differs_from_its_source_is_not_taken(pair):
    pair.near.shop.parcels.insert_many({"text": "x" * 1000} for _ in range(100))
    has_tampered, has_stray = threading.Event(), threading.Event()

    def withholds(name: str, _command: dict, _frame: bytes) -> bool:
        if name == "readSnapshot" and not has_tampered.is_set():
            staging = pair.far.waybill_unfinished_restore
            has_tampered.set()
            change = [{"ns": f"{staging.name}.{staging.list_collection_names()[0]}", "op": "insert", "key": {}}, {"_id": "stray"}]
            serial = Int64(pair.far.admin.command("standbyStatus")["serial"])
            with pair.far.start_session() as session, session.start_transaction():
                pair.far.admin.command("applyStandbyChanges", follower=serial, documents=change, session=session)
            has_stray.set()
        return False

    with relay(pair.source, withholds) as relayed, started("standby", "follow", "--from", relayed, "--to", pair.standby.uri) as follower:
        wait_for(follower, "the standby has reached")
    assert has_stray.is_set()
    pair.assert_alike()


def test_an_index_that_is_building_stops_no_change_and_a_promotion_waits_for_it(pair):
    parcels = shard(pair.near.shop.parcels, {"site": 1})
    parcels.insert_many({"site": number, "scans": list(range(1000))} for number in range(700))
    with pair.following() as follower:
        parcels.create_index(["site", "scans"])
        pair.near.shop.command("collMod", "parcels", index={"name": "site_1", "hidden": True})
        parcels.create_index("scans")
        pair.catch_up()
        follower.send_signal(signal.SIGTERM)
        assert "warning" not in finish(follower)
    pair.promote("--without-source")
    assert pair.far.shop.parcels.index_information() == parcels.index_information()


def test_key_zones_follow_the_sources_through_a_restore(wide_pair, tmp_path):
    near, far = wide_pair.near, wide_pair.far

    def zones(client: MongoClient) -> list:
        return sorted((tag["min"]["region"], tag["tag"]) for tag in client.config.tags.find({"ns": "shop.parcels"}))

    def set_zone(region: str, zone: str | None) -> None:
        near.admin.command("updateZoneKeyRange", "shop.parcels", min={"region": region}, max={"region": region + "~"}, zone=zone)

    for zone, group in [("eu", "g0"), ("us", "g1")]:
        for client in (near, far):
            client.admin.command("addShardToZone", group, zone=zone)
        set_zone(zone, zone)
    shard(near.shop.parcels, {"region": 1}).insert_many([{"region": "eu"}, {"region": "us"}])
    waybill("backup", "--uri", wide_pair.source.uri, "--out", tmp_path / "backup")
    far.admin.command("balancerStop")
    with wide_pair.following():
        waybill("restore", "--uri", wide_pair.source.uri, "--from", tmp_path / "backup", "--collection", "shop.parcels", "--drop")
        wide_pair.catch_up()
        assert locate(far.shop.parcels, [{"region": "eu"}, {"region": "us"}]) == ["g0", "g1"]
        set_zone("eu", None)
        set_zone("ca", "us")
        wide_pair.promote("--planned")
    assert zones(far) == zones(near) == [("ca", "us"), ("us", "us")]


def test_neither_a_large_update_nor_sharding_by_a_changing_field_costs_a_copy(wide_pair):
    shop = wide_pair.near.shop
    shop.manifests.create_index("parcels")
    shop.manifests.insert_one({"_id": 1, "parcels": list(range(70_000))})
    with wide_pair.following() as follower:
        shop.manifests.update_one({"_id": 1}, {"$set": {"parcels": list(range(70_000, 140_000))}})
        for things in (shop[f"things{number}"] for number in range(4)):
            things.insert_many({"_id": number, "site": 0} for number in range(4))
            with repeating(lambda n, things=things: things.update_one({"_id": n % 4}, {"$inc": {"site": 1}}), 4) as done:
                eventually(lambda done=done: len(done) > 4, "it is being updated")
                shard(things, {"site": "hashed"})
        wide_pair.catch_up()
        wide_pair.assert_alike()
        follower.send_signal(signal.SIGTERM)
        assert "copied again" not in finish(follower)


@pytest.mark.parametrize("flag", ["--planned", "--without-source"])
def test_an_id_that_was_called_aborted_cannot_commit_after_a_promotion(pair, flag):
    pair.near.shop.create_collection("payments")
    (_, copied), (_, followed), (_, unasked) = (begin(pair.near) for _ in range(3))
    ahead = {**followed, "transactionNumber": Int64(1000)}
    assert status(pair.near, copied) == "aborted"
    with pair.following():
        assert status(pair.near, ahead) == "aborted"
        pair.catch_up()
        pair.promote(flag)
    for identity in (copied, ahead):
        with fails(TOO_OLD):
            pay(pair.far, identity)
    pay(pair.far, followed)
    if flag == "--planned":
        assert [status(client, copied) for client in (pair.near, pair.far)] == ["aborted", "aborted"]
        with fails(WRITES_BLOCKED):
            status(pair.near, unasked)


def test_a_transaction_that_was_prepared_and_then_aborted_stays_aborted_after_a_switch(wide_pair):
    keys = ids_by_group(shard(wide_pair.near.shop.ledger)).values()
    holder, asker = (wide_pair.source.router(number) for number in range(2))

    @contextlib.contextmanager
    def prepared() -> Iterator[dict]:
        session, identity = begin(holder)
        holder.shop.ledger.insert_many([{"_id": key} for key in keys], session=session)
        holder.admin.command("configureFailPoint", "holdAfterFirstPrepare", mode="alwaysOn", data={"namespace": "shop.ledger"})
        with ThreadPoolExecutor() as pool:
            commit = pool.submit(session.commit_transaction)
            eventually(lambda: holder.admin.command("serverStatus")["parked"]["holdAfterFirstPrepare"], "one group has voted")
            yield identity
            # For the follower to list it.
            time.sleep(1)
            assert status(asker, identity) == "aborted"
            holder.admin.command("configureFailPoint", "holdAfterFirstPrepare", mode="off")
            assert isinstance(commit.exception(), OperationFailure)

    for router in (holder, asker):
        router.admin.command("configureFailPoint", "holdBeforeSettle", mode="alwaysOn")
    with contextlib.ExitStack() as stack:
        with prepared() as copied:
            follower = stack.enter_context(started(*wide_pair.follow_command()))
        wait_for(follower, "the standby has reached")
        with prepared() as followed:
            pass
        wide_pair.promote("--planned")
    assert [status(wide_pair.far, identity) for identity in (copied, followed)] == ["aborted", "aborted"]


def test_a_backup_of_a_standby_knows_every_write_that_it_holds(pair, tmp_path):
    pair.near.shop.create_collection("payments")
    _, identity = begin(pair.near)
    with pair.following():
        pay(pair.near, identity)
        pair.catch_up()
    waybill("backup", "--uri", pair.standby.uri, "--out", tmp_path / "backup")
    with Cluster.running(1) as new, MongoClient(new.uri) as client:
        waybill("restore", "--uri", new.uri, "--from", tmp_path / "backup")
        assert status(client, identity) == "committed"
        with fails(TOO_OLD):
            pay(client, identity)


def test_a_standby_gives_no_stream_of_the_changes_that_it_has_merged(pair):
    pair.far.admin.command("holdChanges", "a consumer from before")
    with pair.following():
        before = pair.far.admin.command("holdSnapshot")["atClusterTime"]
        pair.near.shop.outbox.insert_one({})
        for attempt in (pair.far.watch, lambda: pair.far.admin.command("holdChanges", "an archive")):
            with fails(NOT_SUPPORTED, mentioning="standby"):
                attempt()
        pair.promote("--planned")
    with fails(HISTORY_LOST):
        pair.far.watch(start_at_operation_time=before)
    with pair.far.watch() as stream:
        pair.far.shop.outbox.insert_one({"_id": "its own"})
        assert stream.next()["documentKey"] == {"_id": "its own"}


def test_the_lag_grows_in_a_first_copy_and_whatever_the_sources_clock_says(pair):
    def lag_s() -> float:
        return pair.far.admin.command("standbyStatus").get("lagSeconds", 0)

    def put_ahead(frame: bytes) -> bytes:
        reply = bson.decode(frame[21:])
        if "wallTime" not in reply:
            return frame
        return frame[:21] + bson.encode({**reply, "wallTime": reply["wallTime"] + datetime.timedelta(hours=2)})

    pair.near.shop.parcels.insert_one({})
    is_stalled = True
    with (
        relay(pair.source, lambda name, *_: is_stalled and name == "readSnapshot", put_ahead) as relayed,
        started("standby", "follow", "--from", relayed, "--to", pair.standby.uri) as follower,
    ):
        eventually(lambda: lag_s() > 1, "the first copy shows a lag", 20)
        is_stalled = False
        wait_for(follower, "the standby has reached")
    died = time.monotonic()
    time.sleep(1)
    assert time.monotonic() - died - 0.1 < lag_s() < 3600


def test_a_user_is_dropped_no_later_than_the_writes_that_followed(pair):
    pair.near.shop.command("createUser", "leaver", pwd=PASSWORD, roles=["read"])
    pair.near.shop.create_collection("scans")
    with pair.following():
        pass
    pair.near.shop.command("dropUser", "leaver")
    pair.near.shop.scans.insert_one({"_id": "later"})
    for _ in range(20):
        pair.near.shop.scans.insert_one({"image": os.urandom(1 << 20)})
    pages = itertools.count()

    def withholds(name: str, command: dict, _frame: bytes) -> bool:
        return name == "readChangeFeed" and command[name] == "g0" and next(pages) > 0

    with relay(pair.source, withholds) as relayed, started("standby", "follow", "--from", relayed, "--to", pair.standby.uri):
        eventually(lambda: pair.far.shop.scans.find_one("later"), "it has begun to catch up")
    pair.promote("--without-source")
    assert pair.far.shop.scans.count_documents({}) < 21
    assert pair.far.shop.command("usersInfo")["users"] == []


def test_users_go_by_their_identity_and_only_passwords_are_the_standbys_own():
    def reads(user: str, password: str) -> MongoClient:
        client = MongoClient("127.0.0.1", standby.ports[0], username=user, password=password, maxPoolSize=1)
        assert client.hr.payroll.find_one()
        return client

    def is_refused(client: MongoClient) -> bool:
        try:
            return not client.hr.payroll.find_one()
        except OperationFailure as error:
            return error.code in (UNAUTHORIZED, LOGIN_FAILED)

    with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD), contextlib.ExitStack() as stack:
        source, standby = (stack.enter_context(Cluster.running(1, settings={"auth": "true"})) for _ in range(2))
        near, far = (stack.enter_context(MongoClient(it.uri, username="admin", password=PASSWORD)) for it in (source, standby))
        for client, password in [(near, "near"), (far, "far")]:
            client.admin.command("createUser", "follower", pwd=PASSWORD, roles=FOLLOWERS_ROLES)
            client.admin.command("createRole", "reports", privileges=[], roles=["readAnyDatabase"])
            for user in ("demoted", "leaver", "stayer"):
                client.admin.command("createUser", user, pwd=password, roles=["readAnyDatabase"])
        near.admin.command("createUser", "analyst", pwd="near", roles=["reports"])
        near.admin.command("createUser", "leaked", pwd="near", roles=["readAnyDatabase"])
        far.admin.command("createUser", "local", pwd="far", roles=["readAnyDatabase"])
        near.hr.payroll.insert_one({})
        uris = [cluster.uri.replace("//", "//follower@") for cluster in (source, standby)]
        follower = stack.enter_context(started("standby", "follow", "--from", uris[0], "--to", uris[1], password=PASSWORD))
        wait_for(follower, "the standby has reached")
        logins = {"analyst": "near", "leaked": "near", "demoted": "far", "leaver": "far"}
        doomed = {user: stack.enter_context(reads(user, password)) for user, password in logins.items()}
        with paused([follower.pid]):
            near.admin.command("updateRole", "reports", roles=[])
            near.admin.command("updateUser", "demoted", roles=[])
            near.admin.command("dropUser", "leaver")
            near.admin.command("dropUser", "leaked")
            near.admin.command("createUser", "leaked", pwd="new", roles=["readAnyDatabase"])
            near.admin.command("createUser", "operator", pwd=PASSWORD, roles=["root"])
            with MongoClient(source.uri, username="operator", password=PASSWORD) as operator:
                operator.admin.command("dropUser", "admin")
                operator.admin.command("createUser", "admin", pwd="new", roles=["root"])
        for user, client in doomed.items():
            eventually(lambda client=client: is_refused(client), f"{user} is refused", 20)
        waybill("standby", "promote", "--planned", "--uri", uris[1], password=PASSWORD)
        for user, password in [("leaked", "new"), ("stayer", "far"), ("local", "far"), ("admin", PASSWORD)]:
            reads(user, password).close()
