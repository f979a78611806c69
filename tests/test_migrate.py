"""`waybill migrate`, between two Waybill clusters. `make drill NAME=migrate` has MongoDB on one side."""

import contextlib
import datetime
import itertools
import random
import re
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import ObjectId, Timestamp
from harness import Cluster, eventually, locate, shard
from pymongo import MongoClient
from pymongo.collection import Collection
from test_runbooks import losing
from tools import awkward_documents, contents, definition, finish, relay, started, wait_for, waybill


@pytest.fixture(scope="module")
def pair():
    with Cluster.running(groups=2) as source, Cluster.running(groups=3) as target:
        yield source, target


class Migration:
    def __init__(self, pair, clients, state):
        name = f"m{uuid.uuid4().hex}"
        self.old, self.new = (client[name] for client in clients)
        self.flags = ["migrate", "--from", pair[0].uri, "--to", pair[1].uri, "--state", state, "-c", f"{name}.*"]

    @contextlib.contextmanager
    def following(self):
        with started(*self.flags) as process:
            wait_for(process, "Following")
            yield process

    def go_through(self, uri, side="--to"):
        self.flags[self.flags.index(side) + 1] = uri

    def cut_over(self, *flags, succeeds=True):
        return waybill(*self.flags, "--cut-over", *flags, succeeds=succeeds)

    def check(self):
        assert sorted(self.new.list_collection_names()) == sorted(self.old.list_collection_names())
        for name in self.old.list_collection_names():
            describe = Collection.options if name == "view" else definition
            assert describe(self.new[name]) == describe(self.old[name])
            assert contents(self.new[name]) == contents(self.old[name]), name
            keys = [it.client.config.collections.find_one(it[name].full_name, {"key": 1}) for it in (self.old, self.new)]
            assert keys[0] == keys[1]


@pytest.fixture
def migration(pair, tmp_path):
    with MongoClient(pair[0].uri) as source, MongoClient(pair[1].uri) as target:
        yield Migration(pair, (source, target), tmp_path)


def churn(db, stop):
    """Transfers, changes of shard key, and swaps of unique keys."""
    choose = random.Random(7)

    def swap(session):
        pair = [db.plates.find_one(n, session=session) for n in choose.sample(range(2000), 2)]
        for plate, document in (("held", pair[0]), (pair[0]["plate"], pair[1]), (pair[1]["plate"], pair[0])):
            db.plates.update_one({"_id": document["_id"]}, {"$set": {"plate": plate}}, session=session)

    def transfer(session):
        account = db.accounts.find_one(choose.randrange(5000), session=session)
        db.accounts.update_one(account, {"$inc": {"cents": 1}, "$set": {"site": choose.randrange(9)}}, session=session)
        db.ledger.insert_one({"account": account["_id"]}, session=session)

    while not stop.is_set():
        with db.client.start_session() as session:
            session.with_transaction(swap)
            session.with_transaction(transfer)
        db.ledger.delete_one({"account": {"$lt": 500}})


def test_a_busy_source_arrives_whole_through_kills(pair, migration):
    old, stop = migration.old, threading.Event()
    old.client.admin.command("shardCollection", old.accounts.full_name, key={"site": "hashed"})
    old.accounts.insert_many({"_id": n, "site": n % 9, "cents": 0} for n in range(5000))
    old.plates.create_index("plate", unique=True)
    old.plates.insert_many({"_id": n, "plate": n} for n in range(2000))
    old.mixed.insert_many({"_id": key} for n in range(1500) for key in (n, str(n), ObjectId(), {"n": n}))
    old.awkward.insert_many(awkward_documents())
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(churn, old, stop)
        try:
            for name in ("accounts", "mixed", "plates"):
                with started(*migration.flags, "--threads", 1):
                    eventually(migration.new[name].find_one, f"{name} is being copied")
            with migration.following() as process:
                for cluster in pair:
                    with cluster.killed("router-0"), cluster.killed(cluster.primary("g0")):
                        marker = old.mixed.insert_one({}).inserted_id
                        eventually(lambda marker=marker: migration.new.mixed.find_one(marker), "the marker has come")
                assert process.poll() is None
        finally:
            stop.set()
        writer.result()
    migration.cut_over()
    migration.check()


def test_a_changed_document_is_replaced_in_place_unless_the_target_cannot_take_that(migration):
    old, new = migration.old, migration.new
    old.client.admin.command("shardCollection", old.pallets.full_name, key={"site": "hashed"})
    old.pallets.insert_many({"_id": name, "site": 1} for name in ("busy", "moved", "dollar", "deep", "stamped"))
    old.plates.create_index("plate", unique=True)
    old.plates.insert_many({"_id": n, "plate": n} for n in range(2))
    migration.flags += ["--threads", 1]
    with migration.following():
        pass
    deep = 1
    for _ in range(178):
        deep = {"a": deep}
    old.pallets.update_one({"_id": "busy"}, {"$inc": {"scans": 1}})
    old.pallets.update_one({"_id": "moved", "site": 1}, {"$set": {"site": 2}})
    old.pallets.update_one({"_id": "stamped"}, {"$set": {"at": Timestamp(0, 0)}})
    for name, fields in ("dollar", {"$price": 1}), ("deep", {"v": deep}):
        old.pallets.delete_one({"_id": name})
        old.pallets.insert_one({"_id": name, "site": 1, **fields})
    for number, plate in (0, "held"), (1, 0), (0, 1):
        old.plates.update_one({"_id": number}, {"$set": {"plate": plate}})
    with new.pallets.watch([{"$match": {"documentKey._id": "busy"}}]) as changes:
        migration.cut_over()
        assert changes.next()["operationType"] == "replace"
    migration.check()


def test_the_lag_rises_while_the_target_does_not_answer(pair, migration):
    migration.old.pallets.insert_one({"_id": 1})
    answers = threading.Event()
    with relay(pair[1], lambda name, *_: name == "update" and not answers.wait(60)) as uri:
        migration.go_through(uri)
        with migration.following() as process:
            migration.old.pallets.update_one({"_id": 1}, {"$inc": {"scans": 1}})
            lags = (int(found[1]) for line in process.stderr if (found := re.search(r"(\d+) s behind", line)))
            assert any(lag >= 2 for lag in itertools.islice(lags, 20)) and "scans" not in migration.new.pallets.find_one()
            answers.set()
            eventually(lambda: migration.new.pallets.find_one({"scans": 1}), "the change has come")


def test_a_name_that_a_restore_closes_in_the_source_stays_open_in_the_target(migration):
    old = migration.old
    old.prices.insert_one({})
    with migration.following():
        pass
    old.command("collMod", "prices", restoring="replacing")
    with started(*migration.flags) as process:
        eventually(lambda: process.poll() is not None, "it meets the closed name")
    assert migration.new.prices.count_documents({}) == 1
    old.command("collMod", "prices", restoring="off")
    old.prices.insert_one({})
    migration.cut_over()
    migration.check()


def test_changes_of_definition_are_followed(migration):
    old = migration.old
    for name in ("kept", "dropped", "renamed", "returns", "remade"):
        old[name].insert_one({"from": name})
    old.kept.create_index("gone")
    old.command("collMod", "kept", validator={"from": {"$exists": True}})
    with migration.following():
        old.dropped.drop()
        old.renamed.rename("arrived")
    old.returns.rename("away")
    old.away.insert_one({})
    old.away.rename("returns")
    old.kept.aggregate([{"$out": "remade"}])
    old.kept.drop_index("gone_1")
    old.kept.create_index("from", unique=True)
    old.command("collMod", "kept", validator={"never": 1})
    old.kept.insert_one({"from": "beyond the validator"}, bypass_document_validation=True)
    old.create_collection("view", viewOn="kept", pipeline=[{"$project": {"_id": 0}}])
    migration.cut_over()
    migration.check()


def test_expiry_starts_at_the_cut_over_and_nothing_is_copied_after_it(migration):
    migration.old.scans.create_index("at", expireAfterSeconds=3600)
    migration.old.scans.insert_one({"at": datetime.datetime.now(datetime.UTC)})
    with migration.following():
        assert "expireAfterSeconds" not in migration.new.scans.index_information()["at_1"]
        assert "stop it first" in migration.cut_over(succeeds=False)
    migration.cut_over("--counts-only")
    migration.check()
    migration.cut_over()
    migration.old.scans.delete_many({})
    assert "has been cut over" in waybill(*migration.flags, succeeds=False)
    assert "has since changed" in migration.cut_over(succeeds=False)
    assert migration.new.scans.count_documents({}) == 1


def test_a_target_that_differs_is_not_called_done(migration):
    migration.old.things.insert_one({"cents": 1})
    with migration.following():
        migration.new.things.update_one({}, {"$set": {"cents": 2}})
    assert "these differ" in migration.cut_over(succeeds=False)
    migration.cut_over()
    migration.check()


def test_a_source_that_is_still_written_is_not_called_done(migration):
    migration.old.things.insert_one({})
    with ThreadPoolExecutor() as pool:
        attempt = pool.submit(migration.cut_over, succeeds=False)
        while not attempt.done():
            migration.old.things.update_one({}, {"$inc": {"n": 1}})
    assert "still changing" in attempt.result()


def test_nothing_is_replaced_by_mistake(pair, migration, tmp_path):
    migration.old.things.insert_one({"_id": "old"})
    migration.new.things.insert_one({"_id": "new"})
    assert "the target has it already" in migration.cut_over(succeeds=False)
    same = ["--from", pair[0].uri, "--to", pair[0].uri, "--state", tmp_path / "same"]
    assert "one cluster" in waybill("migrate", *same, "--drop", succeeds=False)
    assert migration.new.things.find_one() == {"_id": "new"}
    migration.cut_over("--drop")
    swapped = ["--from", pair[1].uri, "--to", pair[0].uri, "--state", tmp_path]
    assert "is of a migration from" in waybill("migrate", *swapped, "--drop", succeeds=False)
    assert migration.old.things.find_one() == migration.new.things.find_one() == {"_id": "old"}


def test_a_view_may_take_the_name_of_a_collection_that_had_changes(migration):
    migration.old.view.insert_many({"_id": n} for n in range(12_000))
    with migration.following():
        pass
    migration.old.view.update_many({}, {"$set": {"n": 1}})
    migration.old.view.rename("things")
    migration.old.create_collection("view", viewOn="things", pipeline=[])
    migration.cut_over("--threads", 1)
    migration.check()


def test_a_misspelt_exclusion_replaces_nothing(migration):
    for name in ("things", "other"):
        migration.old[name].insert_one({"_id": "old"})
    migration.new.things.insert_one({"_id": "new"})
    for mistake in ("things", f"{migration.old.name}.thing*", f"{migration.old.name}.thing"):
        assert "the source has no" in migration.cut_over("--drop", "--exclude", mistake, succeeds=False)
    assert migration.new.things.find_one() == {"_id": "new"}


def test_a_collection_that_is_excluded_later_is_left_as_it_is(migration):
    for name in ("things", "other"):
        migration.old[name].insert_one({"_id": "old"})
    with migration.following():
        pass
    migration.new.things.insert_one({"_id": "new"})
    migration.cut_over("--exclude", migration.old.things.full_name)
    assert migration.new.things.count_documents({}) == 2


def test_the_index_of_a_shard_key_may_be_replaced(migration):
    old = migration.old
    for name in ("longer", "unique"):
        old.client.admin.command("shardCollection", old[name].full_name, key={"plate": 1})
        old[name].insert_one({"plate": 1})
    with migration.following():
        pass
    for name in ("longer", "unique"):
        old[name].create_index(["plate", "site"])
        old[name].drop_index("plate_1")
    old.unique.create_index("plate", unique=True)
    old.unique.drop_index("plate_1_site_1")
    migration.cut_over()
    migration.check()


def test_definitions_that_were_changed_in_the_target_are_put_right(migration):
    migration.old.things.create_index("plate", unique=True)
    migration.old.command("collMod", "things", validator={"plate": {"$gt": 0}})
    migration.old.create_collection("view", viewOn="things", pipeline=[{"$project": {"secret": 0}}])
    with migration.following():
        pass
    migration.new.things.drop_index("plate_1")
    migration.new.things.create_index("plate")
    migration.new.command("collMod", "things", validator={"plate": 5})
    migration.new.command("collMod", "view", viewOn="things", pipeline=[])
    migration.cut_over()
    migration.check()


def test_collations_and_special_indexes_are_carried(migration):
    old = migration.old
    things = old.create_collection("things", collation={"locale": "en", "strength": 2})
    old.client.admin.command("shardCollection", things.full_name, key={"site": 1}, collation={"locale": "simple"})
    things.create_index([("note", "text")], collation={"locale": "simple"})
    things.create_index([("at", "2dsphere")])
    things.create_index("$**")
    old.create_collection("readings", timeseries={"timeField": "at", "metaField": "truck"}).insert_one(
        {"at": datetime.datetime(2027, 1, 1)}
    )
    things.insert_many({"_id": f"{letter}{n}", "site": letter} for letter in "aBcD" for n in range(700))
    with migration.following():
        things.delete_one({"_id": "a1"})
        things.insert_one({"_id": "A1", "site": "A"})
        things.update_many({"site": "b"}, {"$set": {"note": "late"}})
        old.command("collMod", "things", validator={"site": {"$exists": True}})
    migration.cut_over()
    migration.check()


def test_documents_stay_in_their_zones(migration):
    old, new, zone = migration.old, migration.new, migration.old.name
    old.client.admin.command("addShardToZone", "g0", zone=zone)
    old.client.admin.command("shardCollection", old.pallets.full_name, key={"site": 1})
    old.client.admin.command("updateZoneKeyRange", old.pallets.full_name, min={"site": 0}, max={"site": 3}, zone=zone)
    old.pallets.insert_many({"site": n % 9} for n in range(90))
    assert "addShardToZone" in migration.cut_over(succeeds=False)
    assert not new.list_collection_names()
    waybill(*migration.flags, "--check", "--exclude-zones")

    for client, group, name in ((new.client, "g2", zone), (new.client, "g1", "later"), (old.client, "g1", "later")):
        client.admin.command("addShardToZone", group, zone=name)
    with migration.following():
        assert locate(new.pallets, [{"site": 1}]) == ["g2"]
    old.client.admin.command("updateZoneKeyRange", old.pallets.full_name, min={"site": 3}, max={"site": 6}, zone="later")
    migration.cut_over()
    migration.check()
    assert locate(new.pallets, [{"site": 1}, {"site": 4}]) == ["g2", "g1"]


def is_comparison(command, name):
    return command.get("find") == name and "filter" not in command


@pytest.mark.parametrize("change", ["zones", "index", "collection", "index of the target"])
def test_a_change_during_the_comparison_is_not_called_done(pair, migration, change):
    old, new = migration.old, migration.new
    for side in old, new:
        side.client.admin.command("addShardToZone", "g0", zone=old.name)
    old.client.admin.command("shardCollection", old.pallets.full_name, key={"site": 1})
    old.pallets.insert_many({"site": n % 9} for n in range(90))
    bounds = {"min": {"site": 0}, "max": {"site": 3}, "zone": old.name}
    changes = {
        "zones": lambda: old.client.admin.command("updateZoneKeyRange", old.pallets.full_name, **bounds),
        "index": lambda: old.pallets.create_index("n"),
        "collection": lambda: old.later.insert_one({}),
        "index of the target": lambda: new.pallets.create_index(["site", "_id"], unique=True),
    }
    with relay(pair[1], lambda _, command, frame: is_comparison(command, "pallets") and changes.pop(change, bool)() and False) as uri:
        migration.go_through(uri)
        assert "again" in migration.cut_over(succeeds=False)
        migration.cut_over()
    migration.check()


@pytest.mark.parametrize("is_killed", [True, False])
def test_a_cut_over_that_has_started_expiry_can_still_resume(pair, migration, is_killed):
    old, new, reached, may_go_on = migration.old, migration.new, threading.Event(), threading.Event()
    for name in "ab":
        old[name].create_index("at", expireAfterSeconds=3600)
        old[name].insert_one({})

    def hold(_name, command, _frame):
        if command.get("collMod") == "b" and not reached.is_set():
            reached.set()
            return may_go_on.wait() and is_killed

    with relay(pair[1], hold) as uri:
        migration.go_through(uri)
        with started(*migration.flags, "--cut-over") as process:
            eventually(reached.is_set, "expiry has started")
            # As its expiry may.
            new.a.delete_many({})
            old.invoices.insert_one({})
            if not is_killed:
                may_go_on.set()
                assert "still changing" in finish(process, succeeds=False)
        may_go_on.set()
        with migration.following():
            assert "expireAfterSeconds" not in new.a.index_information()["at_1"]
        migration.cut_over()
    migration.check()


def test_a_time_series_stops_expiring_after_a_failed_cut_over(pair, migration):
    old, new = migration.old, migration.new
    old.create_collection("readings", timeseries={"timeField": "at"}, expireAfterSeconds=3600)
    with relay(pair[1], lambda _, command, __: command.get("expireAfterSeconds") == 3600 and old.trucks.insert_one({}) and False) as uri:
        migration.go_through(uri)
        assert "still changing" in migration.cut_over(succeeds=False)
        old.command("collMod", "readings", expireAfterSeconds="off")
        migration.cut_over()
    assert new.readings.options() == old.readings.options()


def test_the_sources_changes_are_read_throughout_the_comparison(pair, migration):
    """Or the source would forget the cursor during a long one."""
    migration.old.things.insert_one({})
    polls, waits = threading.Event(), []

    def hold(name, command, _frame):
        if name == "getMore":
            polls.set()
        elif is_comparison(command, "things"):
            polls.clear()
            waits.append(polls.wait(20))

    with relay(pair[0], hold) as uri:
        migration.go_through(uri, "--from")
        migration.cut_over()
    assert waits == [True]


def test_what_the_target_has_lost_or_gained_is_put_right(migration):
    old, new = migration.old, migration.new
    old.client.admin.command("shardCollection", old.remade.full_name, key={"_id": 1})
    for name in "dropped", "remade", "guarded":
        old[name].insert_one({"_id": 1})
    with migration.following():
        pass
    new.dropped.drop()
    new.remade.drop()
    new.remade.insert_one({"_id": 1})
    new.guarded.create_index("plate", unique=True)
    new.guarded.create_index("at", expireAfterSeconds=1)
    migration.cut_over()
    migration.check()


def test_an_exclusion_outlasts_a_run_that_fails_at_once(pair, migration):
    for name in "things", "other":
        migration.old[name].insert_one({})
    with migration.following():
        pass
    migration.new.things.insert_one({})
    migration.go_through(f"mongodb://127.0.0.1:{pair[0].ports[0]}/", "--from")
    with pair[0].router(0) as router:
        router.admin.command("configureFailPoint", "failCommand", mode={"times": 1}, data={"failCommands": ["aggregate"], "errorCode": 43})
    assert "Resuming" in migration.cut_over("--exclude", migration.old.things.full_name)
    assert migration.new.things.count_documents({}) == 2


def test_a_database_in_a_uri_replaces_nothing(pair, migration):
    migration.old.things.insert_one({"_id": "old"})
    migration.new.things.insert_one({"_id": "new"})
    migration.go_through(pair[1].uri + "staging")
    assert "names the database staging" in migration.cut_over("--drop", succeeds=False)
    assert migration.new.things.find_one() == {"_id": "new"}


def test_a_group_that_is_lost_after_its_comparison_is_not_called_done(pair, tmp_path):
    with Cluster.running(groups=2) as target, target.router(0) as new, pair[0].router(0) as old, contextlib.ExitStack() as stack:
        migration, losses = Migration((pair[0], target), (old, new), tmp_path), []
        shard(migration.old.things).insert_many({"_id": n} for n in range(100))
        migration.old.things.create_index("at", expireAfterSeconds=3600)

        def lose(name, *_):
            if name == "collMod" and not losses:
                losses.append(stack.enter_context(losing(target, new, "g1")))

        with relay(target, lose) as uri:
            migration.go_through(uri)
            assert "a group was lost" in migration.cut_over(succeeds=False)
            migration.cut_over()
        migration.check()
