"""`waybill standby`: what a standby holds, what it refuses, and what a promotion makes of it."""

import contextlib
import datetime
import json
import os
import re
import shutil
import signal
import threading
import time
import urllib.request
from collections.abc import Iterator
from subprocess import Popen
from unittest import mock

import pytest
from bson import Int64
from harness import Cluster, eventually, fails, shard, status, transaction_id
from pymongo import MongoClient
from pymongo.errors import PyMongoError
from tools import awkward_documents, contents, definition, finish, relay, started, wait_for, waybill

from drills.launcher import paused

WRITES_BLOCKED, OUTCOME_UNKNOWN, TOO_OLD, DUPLICATE_KEY = 371, 900021, 225, 11000
LOGIN_FAILED, PASSWORD = 18, "one for both clusters"
FOLLOWERS_ROLES = ["backup", "restore", "clusterManager"]
ACCOUNTS, BALANCE = 40, 100


class Pair:
    """A source and a cluster that is to be its standby."""

    def __init__(self, source: Cluster, standby: Cluster):
        self.source, self.standby = source, standby
        self.near, self.far = MongoClient(source.uri), MongoClient(standby.uri)

    @classmethod
    @contextlib.contextmanager
    def running(cls, source_groups: int, standby_groups: int) -> Iterator["Pair"]:
        with Cluster.running(source_groups) as source, Cluster.running(standby_groups) as standby:
            pair = cls(source, standby)
            with pair.near, pair.far:
                yield pair

    def follow_command(self) -> list[str]:
        return ["standby", "follow", "--from", self.source.uri, "--to", self.standby.uri, "--every-s=0.05"]

    @contextlib.contextmanager
    def following(self) -> Iterator[Popen]:
        with started(*self.follow_command()) as follower:
            wait_for(follower, "the standby has reached")
            yield follower

    def status(self) -> dict:
        return json.loads(waybill("standby", "status", "--uri", self.standby.uri, "--json"))

    def catch_up(self) -> None:
        now = self.near.admin.command("holdSnapshot")["atClusterTime"]
        eventually(lambda: self.far.admin.command("standbyStatus")["consistentTime"] >= now, "the standby has caught up")

    def promote(self, *flags: str) -> dict:
        lines = waybill("standby", "promote", "--uri", self.standby.uri, "--json", *flags).splitlines()
        return json.loads(lines[0])

    def assert_alike(self) -> None:
        assert everything(self.far) == everything(self.near)


def everything(client: MongoClient) -> dict:
    """Each collection's options, indexes, shard key and very bytes; each view; and the users and roles."""
    keys = {entry["_id"]: entry["key"] for entry in client.config.collections.find()}
    found: dict = {}
    for database in (client[name] for name in client.list_database_names() if name != "config"):
        for listed in database.list_collections():
            collection = database[listed["name"]]
            defined = listed["options"] if listed["type"] == "view" else definition(collection)
            found[collection.full_name] = (defined, keys.get(collection.full_name), contents(collection))
    users = client.admin.command("usersInfo", {"forAllDBs": True}, showCredentials=True)["users"]
    found["users"] = sorted((user["_id"], str(user["roles"]), str(user["credentials"])) for user in users)
    found["roles"] = client.shop.command("rolesInfo", 1, showPrivileges=True)["roles"]
    return found


def transfer(client: MongoClient, payer: int, payee: int) -> dict:
    """Gives the transaction's ID, and `{lsid, txnNumber}` with which to repeat it."""
    with client.start_session() as session:

        def move(session) -> None:
            client.bank.accounts.update_one({"_id": payer}, {"$inc": {"balance": -1, "moves": 1}}, session=session)
            client.bank.accounts.update_one({"_id": payee}, {"$inc": {"balance": 1}}, session=session)

        session.with_transaction(move)
        return transaction_id(session)


def open_accounts(client: MongoClient) -> None:
    shard(client.bank.accounts).insert_many({"_id": number, "balance": BALANCE, "moves": 0} for number in range(ACCOUNTS))


@contextlib.contextmanager
def repeating(work, threads: int = 1) -> Iterator[list]:
    """Yields the results so far. A thread stops at an error from the server, and any other fails the test."""
    results, failures, done = [], [], threading.Event()

    def repeat(number: int) -> None:
        try:
            while not done.is_set():
                results.append(work(number + len(results)))
        except PyMongoError:
            pass
        except BaseException as failure:
            failures.append(failure)

    workers = [threading.Thread(target=repeat, args=(number,)) for number in range(threads)]
    for worker in workers:
        worker.start()
    try:
        yield results
    finally:
        done.set()
        for worker in workers:
            worker.join()
    assert not failures


def moves_in(client: MongoClient) -> int:
    accounts = list(client.bank.accounts.find())
    assert sum(account["balance"] for account in accounts) == ACCOUNTS * BALANCE, "it shows half of a transaction"
    return sum(account["moves"] for account in accounts)


def fill(database) -> None:
    """Collections with every kind of rule."""
    shard(database.odd).insert_many(awkward_documents())
    database.create_collection("log", capped=True, size=1 << 20, max=5).insert_many({"_id": -number} for number in range(8))
    database.create_collection("names", collation={"locale": "en", "strength": 2}).create_index("name", unique=True)
    database.names.insert_many([{"_id": "a", "name": "Ann"}, {"_id": "b", "name": "Bob"}])
    database.checked.insert_one({"_id": 0, "weight": -1})
    database.command("collMod", "checked", validator={"weight": {"$gt": 0}})
    database.create_collection("readings", timeseries={"timeField": "at", "metaField": "probe"})
    database.readings.insert_one({"at": datetime.datetime(2027, 1, 1), "probe": {"b": 1, "a": 2}})
    database.create_collection("heavy", viewOn="checked", pipeline=[{"$match": {"weight": {"$gt": 5}}}])
    shard(database.parcels, {"to.city": 1, "size": 1})
    database.client.admin.command("split", database.parcels.full_name, middle={"to.city": "m", "size": 0})
    database.parcels.insert_many({"_id": city, "to": {"city": city}, "size": 1, "scans": [1, 2, 3]} for city in "aqz")


def change(database) -> None:
    """Writes that would trip an applier which held them to the rules, one at a time."""
    client = database.client
    with client.start_session() as session, session.start_transaction():
        for key, name in [("a", "spare"), ("b", "ann"), ("a", "BOB")]:
            database.names.update_one({"_id": key}, {"$set": {"name": name}}, session=session)
        database.made_in_transaction.insert_one({"_id": 1}, session=session)
    database.log.insert_many({"_id": number} for number in range(1, 4))
    database.log.update_one({"_id": 3}, {"$set": {"seen": True}})
    database.checked.insert_one({"_id": 1, "weight": -2}, bypass_document_validation=True)
    database.odd.update_many({}, {"$set": {"z.y": 1, "a": [1]}})
    database.odd.replace_one({"_id": 3}, {"replaced": True})
    database.odd.delete_one({"_id": 4})
    database.odd.insert_one({"_id": 4})
    database.parcels.update_one({"to.city": "a", "size": 1}, {"$set": {"to.city": "y"}, "$pop": {"scans": 1}})
    database.parcels.update_one({"to.city": "q", "size": 1}, {"$pop": {"scans": 1}, "$unset": {"nothing": 1}})
    database.parcels.delete_one({"to.city": "z", "size": 1})
    database.readings.insert_one({"at": datetime.datetime(2027, 1, 2), "probe": {"b": 1, "a": 2}})


def redefine(database) -> None:
    database.odd.create_index("a")
    database.odd.create_index("z.y", name="doomed")
    database.odd.drop_index("doomed")
    database.command("collMod", "odd", index={"name": "a_1", "hidden": True})
    database.command("collMod", "checked", validationLevel="moderate")
    database.command("collMod", "heavy", viewOn="checked", pipeline=[])
    database.checked.aggregate([{"$out": "gathered"}])
    database.gathered.rename("made_in_transaction", dropTarget=True)
    database.made_in_transaction.insert_one({"_id": "after the rename"})
    database.gone.insert_one({})
    database.gone.drop()
    database.gone.insert_one({"_id": "another of the name"})
    database.client.admin.command("shardCollection", database.gone.full_name, key={"_id": 1})
    database.client.elsewhere.things.insert_one({})
    database.client.drop_database("elsewhere")


def test_it_holds_what_the_source_does_and_takes_no_writes_of_its_own():
    with Pair.running(3, 2) as pair:
        near, far = pair.near, pair.far
        far.own.things.insert_one({})
        assert "only an empty one" in waybill(*pair.follow_command(), succeeds=False)
        assert "no standby" in waybill("standby", "promote", "--uri", pair.standby.uri, succeeds=False)
        assert far.own.things.count_documents({}) == 1
        far.drop_database("own")

        fill(near.copied)
        near.shop.command("createRole", "clerk", privileges=[], roles=["read"])
        near.shop.command("createUser", "ann", pwd="first", roles=["clerk"])
        near.copied.expiring.create_index("at", expireAfterSeconds=3600)
        with pair.following() as follower:
            pair.assert_alike()
            fill(near.followed)
            for database in (near.copied, near.followed):
                change(database)
                redefine(database)
            near.shop.command("createUser", "bob", pwd="second", roles=["readWrite"])
            near.shop.command("dropUser", "ann")
            pair.catch_up()
            pair.assert_alike()
            assert [entry["_id"] for entry in far.followed.log.find()] == [-6, -7, 1, 2, 3]
            assert pair.status()["state"] == "following"

            with far.start_session() as session:
                attempts = [
                    lambda: far.copied.odd.insert_one({}),
                    lambda: far.copied.odd.update_one({"_id": 1}, {"$set": {"v": 1}}),
                    lambda: far.copied.odd.delete_many({}),
                    lambda: far.copied.odd.find_one_and_delete({"_id": 1}),
                    lambda: session.with_transaction(lambda it: far.copied.odd.insert_one({}, session=it)),
                    lambda: far.copied.new.insert_one({}),
                    lambda: far.copied.create_collection("new"),
                    lambda: far.copied.odd.aggregate([{"$out": "new"}]),
                    lambda: far.copied.odd.aggregate([{"$merge": "names"}]),
                    lambda: far.copied.odd.create_index("b"),
                    lambda: far.copied.odd.rename("new"),
                    lambda: far.copied.odd.drop(),
                    lambda: far.drop_database("copied"),
                    lambda: far.shop.command("createUser", "eve", pwd="third", roles=[]),
                ]
                for attempt in attempts:
                    with fails(WRITES_BLOCKED, mentioning="standby"):
                        attempt()
            pair.assert_alike()
            follower.send_signal(signal.SIGTERM)
            assert "warning" not in finish(follower)


def test_sharding_a_collection_that_is_in_use_costs_no_copy():
    with Pair.running(2, 3) as pair, pair.following() as follower:
        for things in (pair.near.shop[f"things{number}"] for number in range(8)):
            things.insert_one({"_id": 0, "site": 0})
            with repeating(lambda _, things=things: things.update_one({"_id": 0}, {"$inc": {"count": 1}}), 2):
                shard(things, {"site": "hashed"})
        pair.catch_up()
        pair.assert_alike()
        follower.send_signal(signal.SIGTERM)
        assert "copied again" not in finish(follower)


def test_after_the_source_is_lost_it_opens_at_one_time_and_knows_what_it_holds():
    with Pair.running(2, 3) as pair:
        near, far = pair.near, pair.far
        open_accounts(near)
        held = [transfer(near, 0, 1)]
        seen = [0]

        def look(_: int) -> None:
            seen.append(moves_in(far))
            assert seen[-1] >= seen[-2], "it has gone back"

        with pair.following() as first, repeating(look), repeating(lambda n: transfer(near, n % ACCOUNTS, (n + 7) % ACCOUNTS), 3) as done:
            eventually(lambda: seen[-1] > 50, "the standby shows transfers")
            first.kill()
            with pair.following(), pair.standby.killed(pair.standby.primary("g1")):
                target = len(done) + 50
                eventually(lambda: seen[-1] > target, "the standby shows more")
        with pair.following() as follower:
            held += [*done[-3:], transfer(near, 2, 3)]
            with near.start_session() as session:
                write = {"update": "accounts", "updates": [{"q": {"_id": 5}, "u": {"$inc": {"fees": 1}}}], "txnNumber": Int64(10**6)}
                near.bank.command(write, session=session)
                writer = session.session_id["id"]
            pair.catch_up()
            expected = contents(near.bank.accounts)
            with paused([follower.pid]):
                lost = transfer(MongoClient(pair.source.uri), 4, 5)
                assert pair.promote("--without-source")["drained"] is False
            assert "promoted" in finish(follower, succeeds=False)
        assert "promoted" in waybill(*pair.follow_command(), succeeds=False)

        assert contents(far.bank.accounts) == expected
        assert pair.status()["state"] == "promoted"
        assert {status(far, identity) for identity in held} == {"committed"}
        with fails(OUTCOME_UNKNOWN):
            status(far, lost)
        for router in range(2):
            with pair.standby.router(router) as client, client.start_session() as session:
                session.session_id["id"] = writer
                with fails(TOO_OLD):
                    client.bank.command(write, session=session)
        assert status(far, transfer(far, 0, 1)) == "committed"
        assert far.bank.accounts.find_one({"_id": 5})["fees"] == 1


@pytest.mark.parametrize(("point", "is_kept"), [("holdBeforePrepare", False), ("holdAfterVotes", True)])
def test_a_batch_that_is_half_applied_is_kept_whole_or_not_at_all(point, is_kept):
    def is_holding(router: MongoClient) -> bool:
        return router.admin.command("serverStatus")["parked"][point] > 0

    with Pair.running(1, 2) as pair:
        open_accounts(pair.near)
        routers = [pair.standby.router(number) for number in range(2)]
        with pair.following() as follower:
            for router in routers:
                router.admin.command("configureFailPoint", point, mode="alwaysOn", data={"namespace": "bank.accounts"})
            with pair.near.start_session() as session, session.start_transaction():
                pair.near.bank.accounts.update_many({}, {"$inc": {"moves": 1}}, session=session)
                identity = transaction_id(session)
            eventually(lambda: any(map(is_holding, routers)), "the batch is held")
            holder = [*map(is_holding, routers)].index(True)
            # The follower would otherwise send the batch again through the other router, before the promotion.
            with paused([follower.pid, pair.standby.process(f"router-{holder}")["pid"]]):
                routers[1 - holder].admin.command("configureFailPoint", point, mode="off")
                pair.promote("--without-source")
                assert moves_in(routers[1 - holder]) == ACCOUNTS * is_kept
            routers[holder].admin.command("configureFailPoint", point, mode="off")
            assert "promoted" in finish(follower, succeeds=False)
        assert moves_in(pair.far) == ACCOUNTS * is_kept
        with contextlib.nullcontext() if is_kept else fails(OUTCOME_UNKNOWN):
            assert status(pair.far, identity) == "committed"
        transfer(pair.far, 0, 1)


def test_a_lost_group_on_either_side_is_never_taken_for_a_whole_copy():
    def lose(cluster: Cluster, client: MongoClient) -> None:
        members = cluster.processes(group="g1")
        cluster.kill(*(member["name"] for member in members))
        eventually(lambda: not any(member["pid"] for member in cluster.processes(group="g1")), "the group is gone")
        for member in members:
            shutil.rmtree(member["data_dir"])
        for member in members:
            cluster.run("start", member["name"])
        eventually(lambda: all("vouch for one" in str(it) for it in cluster.processes(group="g1")), "they wait for an operator")
        cluster.run("vouch", members[0]["name"], "--accept-data-loss")
        cluster.primary("g1")
        (host,) = (group["host"] for group in client.admin.command("listShards")["shards"] if group["_id"] == "g1")
        client.admin.command("addShard", host, acceptDataLoss=True)

    with Pair.running(2, 2) as pair:
        open_accounts(pair.near)
        with pair.following(), repeating(lambda n: transfer(pair.near, n % ACCOUNTS, (n + 7) % ACCOUNTS), 2) as done:
            eventually(lambda: len(done) > 50, "there are transfers")
            lose(pair.standby, pair.far)
        with pair.following() as follower:
            pair.catch_up()
            pair.assert_alike()
            whole = moves_in(pair.far)
            lose(pair.source, pair.near)
            assert "--accept-source-loss" in finish(follower, succeeds=False)
        pair.promote("--without-source")
        assert moves_in(pair.far) == whole >= len(done)


def test_a_planned_switch_loses_nothing_and_the_emptied_source_can_follow():
    with Pair.running(2, 2) as pair:
        near, far = pair.near, pair.far
        open_accounts(near)
        with near.start_session() as session, session.start_transaction():
            near.bank.accounts.delete_many({}, session=session)
            aborted = transaction_id(session)
            session.abort_transaction()
        with pair.following(), repeating(lambda n: transfer(near, n % ACCOUNTS, (n + 7) % ACCOUNTS), 4) as done:
            eventually(lambda: len(done) > 100, "there are transfers")
            promotion = ["standby", "promote", "--uri", pair.standby.uri]
            with paused([member["pid"] for member in pair.standby.processes(group="g1")]), started(*promotion):
                time.sleep(3)
                assert near.admin.command("standbyStatus")["state"] != "stopped", "neither cluster takes writes"
            assert pair.promote()["drained"] is True
        assert moves_in(far) == moves_in(near) >= len(done)
        assert [status(far, identity) for identity in (done[0], done[-1], aborted)] == ["committed", "committed", "aborted"]
        pair.source.restart(pair.source.primary("g0"))
        for attempt in (lambda: transfer(near, 0, 1), lambda: near.bank.accounts.drop(), lambda: near.bank.new.insert_one({})):
            with fails(WRITES_BLOCKED, mentioning="handed over"):
                attempt()

        later = transfer(far, 0, 1)
        back = Pair(pair.standby, pair.source)
        assert "only an empty one" in waybill(*back.follow_command(), succeeds=False)
        near.drop_database("bank")
        with back.following():
            assert back.promote("--planned")["drained"] is True
        assert moves_in(near) == moves_in(far)
        assert {status(near, identity) for identity in (done[0], later, transfer(near, 1, 2))} == {"committed"}


def test_after_too_long_an_outage_it_copies_again_and_keeps_what_it_has_meanwhile():
    with Pair.running(1, 2) as pair:
        near, far = pair.near, pair.far
        open_accounts(near)
        near.bank.doomed.insert_one({})
        near.admin.command("configureChangeStreams", retentionMiB=1)
        with pair.following():
            first = transfer(near, 0, 1)
            pair.catch_up()
        before, checkpoint = everything(far), far.admin.command("standbyStatus")["consistentTime"]

        second = transfer(near, 2, 3)
        near.bank.doomed.drop()
        near.bank.create_collection("doomed", viewOn="accounts", pipeline=[])

        def has_forgotten() -> bool:
            near.bank.filler.insert_many({"text": "x" * 10_000} for _ in range(100))
            return near.admin.command("changeStreamStatus")["completeFrom"] > checkpoint

        eventually(has_forgotten, "the source has let go of the changes")
        with started(*pair.follow_command(), "--mib-per-s=0.01") as slow:
            wait_for(slow, "must be copied again")
            wait_for(slow, "Copying")
            assert pair.status()["state"] == "copying"
            assert {name: held for name, held in everything(far).items() if "unfinished" not in name} == before
            assert "too far behind" in waybill("standby", "promote", "--uri", pair.standby.uri, succeeds=False)
            with fails(OUTCOME_UNKNOWN):
                status(far, second)
        with pair.following():
            pair.catch_up()
            pair.assert_alike()
        with paused([process["pid"] for process in pair.source.processes()]):
            assert pair.promote()["drained"] is False
        assert {status(far, identity) for identity in (first, second)} == {"committed"}


def test_a_unique_value_may_go_from_group_to_group_while_both_clusters_grow():
    def hand_on(parcels, giver: int, taker: int, **options) -> None:
        parcels.update_one({"_id": giver}, {"$set": {"tracking": f"spare {giver}"}}, **options)
        parcels.update_one({"_id": taker}, {"$set": {"tracking": "wanted"}}, **options)

    with Pair.running(2, 3) as pair:
        copied, followed = (shard(pair.near.shop[name]) for name in ("copied", "followed"))
        for parcels in (copied, followed):
            parcels.insert_many({"_id": number, "tracking": number or "wanted"} for number in range(12))
        copied.create_index("tracking", unique=True)
        with pair.following() as first:
            followed.create_index("tracking", unique=True)
            pair.catch_up()
            with paused([first.pid]):
                for parcels in (copied, followed):
                    for number in range(6):
                        hand_on(parcels, number, number + 1)
                    with pair.near.start_session() as session, session.start_transaction():
                        for number in range(6, 11):
                            hand_on(parcels, number, number + 1, session=session)
            pair.catch_up()
            pair.assert_alike()
            with pair.following():
                assert "another follower" in finish(first, succeeds=False)
                for cluster, client in [(pair.source, pair.near), (pair.standby, pair.far)]:
                    added = cluster.run("add-group").strip()
                    client.admin.command("moveChunk", "shop.followed", find={"_id": 3}, to=added)
                hand_on(followed, 11, 3)
                pair.catch_up()
                pair.assert_alike()
                with pair.standby.router(0) as router, fails(WRITES_BLOCKED):
                    router.shop.followed.delete_one({"_id": 3})
                assert pair.promote("--planned")["drained"] is True
        for parcels, holder in [(pair.far.shop.copied, 11), (pair.far.shop.followed, 3)]:
            assert parcels.find_one({"tracking": "wanted"})["_id"] == holder
            for number in range(20, 28):
                with fails(DUPLICATE_KEY):
                    parcels.insert_one({"_id": number, "tracking": "wanted"})


def test_it_needs_only_the_manuals_roles_and_expires_nothing_until_it_is_promoted():
    def log_in(cluster: Cluster, name: str) -> tuple[MongoClient, str]:
        uri = cluster.report()["uri"]
        client = MongoClient(uri, username="admin", password=PASSWORD)
        client.admin.command("createUser", name, pwd=PASSWORD, roles=FOLLOWERS_ROLES)
        return client, uri.replace("//", f"//{name}@")

    def lag_s() -> float:
        with urllib.request.urlopen(standby.process("router-0")["http"] + "/metrics", timeout=30) as page:
            return float(re.search(r"^waybill_standby_lag_seconds\S* (\S+)", page.read().decode(), re.MULTILINE)[1])

    with (
        mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD),
        Cluster.running(1, settings={"auth": "true", "tls": "true"}) as source,
        Cluster.running(1, settings={"auth": "true"}) as standby,
    ):
        (near, source_uri), (far, standby_uri) = log_in(source, "reader"), log_in(standby, "writer")
        with near, far:
            near.shop.tokens.create_index("at", expireAfterSeconds=5)
            near.shop.tokens.insert_one({"_id": "lasting"})
            with started("standby", "follow", "--from", source_uri, "--to", standby_uri, password=PASSWORD) as follower:
                wait_for(follower, "the standby has reached")
                near.shop.command("createUser", "ann", pwd=PASSWORD, roles=["read"])
                shard(near.shop.things).create_index("name")
                near.shop.tokens.insert_one({"_id": "brief", "at": datetime.datetime.now(datetime.UTC)})
                eventually(lambda: far.shop.tokens.find_one({"_id": "brief"}), "the token arrives")
                with paused([follower.pid]):
                    eventually(lambda: lag_s() > 11, "the metric shows a lag of the token's lifetime and a pass of expiry")
                    assert far.shop.tokens.count_documents({}) == 2
                    assert "s behind" in waybill("standby", "status", "--uri", standby_uri, password=PASSWORD)
                    near.shop.tokens.update_one({"_id": "lasting"}, {"$set": {"at": datetime.datetime(2020, 1, 1)}})
                    waybill("standby", "promote", "--planned", "--uri", standby_uri, password=PASSWORD)
            eventually(lambda: far.shop.tokens.count_documents({}) == 0, "the tokens expire")
            assert [user["user"] for user in far.shop.command("usersInfo")["users"]] == ["ann"]


@pytest.mark.parametrize("flag", ["--planned", "--without-source"])
def test_an_old_source_that_follows_in_its_turn_gives_up_its_users(flag):
    def follow(source: Cluster, standby: Cluster, flag: str) -> None:
        source_uri, standby_uri = (cluster.uri.replace("//", "//follower@") for cluster in (source, standby))
        with started("standby", "follow", "--from", source_uri, "--to", standby_uri, password=PASSWORD) as follower:
            wait_for(follower, "the standby has reached")
        waybill("standby", "promote", flag, "--uri", standby_uri, password=PASSWORD)

    def count_as(user: str, password: str) -> int:
        with MongoClient(old.uri, username=user, password=password) as client:
            return client.shop.things.count_documents({})

    with (
        mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD),
        Cluster.running(1, settings={"auth": "true"}) as old,
        Cluster.running(1, settings={"auth": "true"}) as new,
        MongoClient(old.uri, username="admin", password=PASSWORD) as near,
        MongoClient(new.uri, username="admin", password=PASSWORD) as far,
    ):
        for client in (near, far):
            client.admin.command("createRole", "follows", privileges=[], roles=FOLLOWERS_ROLES)
            client.admin.command("createUser", "follower", pwd=PASSWORD, roles=["follows"])
        near.admin.command("createRole", "clerk", privileges=[], roles=["readAnyDatabase"])
        for user in ("bob", "eve"):
            near.admin.command("createUser", user, pwd="old", roles=["readAnyDatabase"])
        near.shop.things.insert_one({})
        follow(old, new, flag)
        far.admin.command("dropUser", "eve")
        far.admin.command("dropRole", "clerk")
        far.admin.command("updateUser", "bob", pwd="new")
        near.drop_database("shop")
        follow(new, old, "--planned")
        assert count_as("bob", "new") == 1
        for user in ("bob", "eve"):
            with fails(LOGIN_FAILED):
                count_as(user, "old")
        assert [role["role"] for role in near.admin.command("rolesInfo", 1)["roles"]] == ["follows"]


def test_a_follower_that_dies_as_an_emptied_source_becomes_a_standby_leaves_it_no_old_users():
    with (
        mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD),
        Cluster.running(1, settings={"auth": "true"}) as old,
        Cluster.running(1, settings={"auth": "true"}) as new,
        MongoClient(old.uri, username="admin", password=PASSWORD) as far,
        MongoClient(f"mongodb://127.0.0.1:{old.ports[0]}", username="admin", password=PASSWORD) as router,
    ):
        far.admin.command("createUser", "eve", pwd="old", roles=["readAnyDatabase"])
        far.admin.command("changeClusterMode", "stopped", **{"from": Int64(0), "serial": Int64(1)})
        follow = ["standby", "follow", "--from", new.uri.replace("//", "//admin@"), "--to", f"mongodb://admin@127.0.0.1:{old.ports[0]}"]
        router.admin.command("configureFailPoint", "failCommand", mode={"times": 1}, data={"failCommands": ["listDatabases"], "errorCode": 2})
        waybill(*follow, password=PASSWORD, succeeds=False)
        assert far.admin.command("standbyStatus")["state"] == "copying"
        with started(*follow, password=PASSWORD) as follower:
            wait_for(follower, "the standby has reached")
        assert [user["user"] for user in far.admin.command("usersInfo", 1)["users"]] == ["admin"]


def test_a_promotion_just_as_a_pipeline_begins_its_output_leaves_no_temporary_collection():
    has_created = threading.Event()

    def withholds(name: str, command: dict, _frame: bytes) -> bool:
        if has_created.is_set():
            return True
        if name == "create" and command[name].startswith("tmp.agg_out."):
            has_created.set()
        return False

    with Pair.running(1, 1) as pair, relay(pair.standby, withholds) as relayed:
        open_accounts(pair.near)
        with started("standby", "follow", "--from", pair.source.uri, "--to", relayed) as follower:
            wait_for(follower, "the standby has reached")
            pair.near.bank.accounts.aggregate([{"$out": "report"}])
            eventually(lambda: len(pair.far.bank.list_collection_names()) == 2, "the standby has the temporary collection")
            pair.promote("--without-source")
        assert pair.far.bank.list_collection_names() == ["accounts"]


def test_a_source_whose_first_router_hangs_is_still_stopped_and_drained():
    with Pair.running(1, 1) as pair:
        with pair.following():
            open_accounts(pair.near)
        transfer(pair.near, 0, 1)
        with paused([pair.source.process("router-0")["pid"]]):
            assert pair.promote()["drained"]
        pair.assert_alike()
