"""`waybill backup --follow` and `waybill restore --to-time`."""

import contextlib
import datetime
import itertools
import os
import re
import secrets
import signal
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import pytest
from harness import Cluster, eventually, fails, ids, shard, status
from pymongo import MongoClient
from pymongo.errors import OperationFailure
from raw import Connection
from s3 import BUCKET, s3_server
from test_bad_disks import await_waiting_for, put_an_old_disk_beside_a_laggard
from test_restored_outcomes import OUTCOME_UNKNOWN, PASSWORD, bill, new_id, running
from test_runbooks import laid_out, losing
from test_wrong_clocks import restart_with_clock
from tools import RAW, awkward_documents, contents, definition, finish, relay, started, wait_for, waybill

BEING_RESTORED = 117
TRANSACTION_TOO_OLD = 225


@pytest.fixture(scope="module")
def clusters():
    with running(groups=2) as source, running(groups=1) as target:
        yield source, target


@pytest.fixture
def source(clusters):
    clear(clusters[0][1])
    return clusters[0]


@pytest.fixture
def target(clusters):
    clear(clusters[1][1])
    return clusters[1]


def collections(client):
    databases = [client[name] for name in client.list_database_names() if name != "config"]
    return [(database[entry["name"]], entry) for database in databases for entry in database.list_collections()]


def clear(client):
    for collection, _ in collections(client):
        collection.drop()


def everything(client):
    keys = {entry["_id"]: entry.get("key") for entry in client.config.collections.find()}
    return {
        it.full_name: entry["options"] if entry["type"] == "view" else (definition(it), keys.get(it.full_name), contents(it))
        for it, entry in collections(client)
    }


@contextlib.contextmanager
def following(uri, archive, *flags, password=None):
    with started("backup", "--uri", uri, "--follow", "--out", archive, "--every-s", 0.2, *flags, password=password) as process:
        wait_for(process, "Following")
        yield process


def now(client):
    """A cluster time that covers every write so far, and no later one."""
    moment = client.admin.command("holdSnapshot")["atClusterTime"]
    return moment.time, moment.inc


def stretches(archive, *flags):
    found = re.findall(r"times (\d+),(\d+) to (\d+),(\d+)", waybill("restore", "--from", archive, "--list-times", *flags))
    return [((int(a), int(b)), (int(c), int(d))) for a, b, c, d in found]


def archived(client, archive, *flags):
    moment = now(client)
    eventually(lambda: stretches(archive, *flags)[-1][1] >= moment, "the archive has caught up")
    return moment


def restore(uri, archive, moment, *flags, **options):
    moment = moment if isinstance(moment, str) else f"{moment[0]},{moment[1]}"
    return waybill("restore", "--uri", uri, "--from", archive, "--to-time", moment, *flags, **options)


def next_second():
    second = int(time.time()) + 1
    eventually(lambda: time.time() > second, "the next second")
    return datetime.datetime.fromtimestamp(second, datetime.UTC).isoformat()


def changes_of_every_kind(client):
    """Pauses wherever the cluster is to be compared."""
    shop = client.shop
    shop.awkward.update_many({}, {"$set": {"w.0": {"1": [1, 2, 3]}, "z": 1}})
    shop.awkward.update_many({}, {"$pop": {"w.0.1": 1}, "$unset": {"z": 1}, "$set": {"b": 1, "a": [{"k": 1}]}})
    shop.awkward.update_many({}, {"$push": {"w.0.1": 9}, "$inc": {"a.0.k": 0.5}, "$rename": {"v": "u"}})
    shop.awkward.replace_one({"_id": 1}, {"other": True})
    shop.awkward.delete_one({"_id": 2})
    shop.twins.update_one({"_id": 1, "at.site": 9}, {"$set": {"which": "second"}})
    shop.twins.update_one({"_id": 1, "at.site": None}, {"$set": {"which": "first"}})
    shop.log.insert_many([{"_id": -number} for number in range(3, 7)])
    client.admin.notes.insert_one({"_id": 1})
    shop["system.js"].insert_one({"_id": "f"})
    with client.start_session() as session:
        session.with_transaction(lambda _: shop.implicit.insert_one({"_id": 1, "k": 1}, session=session))
        with session.start_transaction():
            shop.command("create", "empty", clusteredIndex={"key": {"_id": 1}, "unique": True, "name": "by id"}, session=session)
            shop.command("create", "defined", collation={"locale": "en", "strength": 2}, session=session)
            shop.defined.create_index("k", unique=True, session=session)
            shop.defined.insert_one({"_id": "a", "k": 1}, session=session)
    shop.create_collection("made", validator={"k": {"$gt": 0}}, collation={"locale": "en", "strength": 2})
    shop.made.create_index("when", expireAfterSeconds=1000)
    shop.made.insert_many([{"_id": number, "k": number} for number in range(1, 30)])
    shop.create_collection("seen", viewOn="made", pipeline=[{"$match": {"k": 1}}])
    shop.create_collection("series", timeseries={"timeField": "t"}, expireAfterSeconds=10**9)
    shop.series.insert_one({"t": datetime.datetime(2027, 1, 1)})
    shop.create_collection("ring", capped=True, size=4096, changeStreamPreAndPostImages={"enabled": True})
    shop.ring.create_index("k", hidden=True)
    shop.late.with_options(RAW).insert_many(awkward_documents())
    yield
    shop.command("collMod", "made", validator={}, index={"name": "when_1", "expireAfterSeconds": 2000})
    shop.command("collMod", "seen", viewOn="made", pipeline=[])
    shop.command("collMod", "series", expireAfterSeconds="off")
    shop.command("collMod", "ring", changeStreamPreAndPostImages={"enabled": False}, index={"name": "k_1", "hidden": False})
    shard(shop.awkward, {"b": 1})
    shop.awkward.update_one({"_id": 3, "b": 1}, {"$set": {"b": 2}})
    shard(shop.hashed).insert_many([{"_id": number, "k": number} for number in range(20)])
    shop.hashed.create_index("k", **{"global": True})
    shop.hashed.update_many({}, {"$inc": {"k": 100}})
    shop.hashed.aggregate([{"$match": {"_id": {"$lt": 5}}}, {"$out": "implicit"}])
    shop.twins.delete_one({"_id": 1, "at.site": None})
    client.admin.command("renameCollection", "admin.notes", to="shop.notes")
    yield
    shop.made.drop_index("when_1")
    shop.made.rename("notes", dropTarget=True)
    shop.made.insert_one({"_id": 1, "again": True})
    shop.awkward.drop()
    shop.awkward.insert_one({"_id": 3})
    shop.seen.drop()
    yield
    client.drop_database("shop")
    client.other.things.insert_one({"_id": 1})
    yield


@pytest.mark.parametrize("in_one_segment", [False, True])
def test_each_time_comes_back_byte_for_byte(source, target, tmp_path, in_one_segment):
    (old, client), (new, restored) = source, target
    client.shop.awkward.with_options(RAW).insert_many(awkward_documents())
    client.shop.create_collection("log", capped=True, size=4096, max=5).insert_many([{"_id": -number} for number in range(3)])
    shard(client.shop.twins, {"at.site": 1})
    client.admin.command("split", "shop.twins", middle={"at.site": 5})
    for site, group in [(0, "g0"), (9, "g1")]:
        client.admin.command("moveChunk", "shop.twins", find={"at.site": site}, to=group)
    owners = client.config.chunks.find({"min": {"at.site": 5}})
    assert [chunk["shard"] for chunk in owners] == ["g1"]
    client.shop.twins.insert_many([{"_id": 1, "at": {"site": 9}}, {"_id": 1}])
    with following(old.uri, tmp_path) as archiver:
        if in_one_segment:
            archiver.kill()
        states = [(now(client), everything(client), ids(client.shop.log.find())) for _ in changes_of_every_kind(client)]
    with following(old.uri, tmp_path):
        archived(client, tmp_path)
    assert len(list((tmp_path / "bases").iterdir())) == 1
    for moment, state, log in states:
        clear(restored)
        restore(new.uri, tmp_path, moment)
        assert everything(restored) == state
        assert ids(restored.shop.log.find()) == log


def test_a_base_has_what_an_out_had_half_written(source, target, tmp_path):
    (old, _), (new, restored) = source, target
    pipeline = [{"$project": {"_id": 0, "n": {"$range": [0, 100_000]}}}, {"$unwind": "$n"}, {"$out": "report"}]
    with old.router(0) as writer, old.router(1) as client, ThreadPoolExecutor() as pool:
        client.shop.seed.insert_one({})
        router = old.process("router-0")["pid"]

        def stop_half_way():
            with client.watch([{"$match": {"operationType": "insert"}}], batch_size=1) as stream:
                output = pool.submit(writer.shop.seed.aggregate, pipeline)
                temporary = client.shop[next(stream)["ns"]["coll"]]
                os.kill(router, signal.SIGSTOP)
            if 0 < temporary.count_documents({}) < 100_000:
                return output
            # The signal came too late, so there is nothing to test yet.
            os.kill(router, signal.SIGCONT)
            output.result()
            client.shop.report.drop()

        try:
            output = eventually(stop_half_way, "a $out is stopped half way")
            with following(f"mongodb://127.0.0.1:{old.ports[1]}/", tmp_path):
                assert "report" not in client.shop.list_collection_names()
                during = now(client)
                os.kill(router, signal.SIGCONT)
                output.result()
                after = archived(client, tmp_path)
        finally:
            os.kill(router, signal.SIGCONT)
        restore(new.uri, tmp_path, during)
        assert list(everything(restored)) == ["shop.seed"]
        restore(new.uri, tmp_path, after, "--drop")
        assert everything(restored) == everything(client)


def test_a_wrong_delete_is_undone_beside_the_live_collection(source, target, tmp_path):
    cluster, client = source
    invoices = shard(client.shop.invoices)
    with following(cluster.uri, tmp_path):
        invoices.insert_many([{"_id": number} for number in range(500)])
        invoices.insert_one({"_id": 500, "scan": b"x" * ((16 << 20) - 100)})
        before, second = contents(invoices), next_second()
        invoices.delete_many({})
        invoices.insert_one({"_id": "since"})
        archived(client, tmp_path)

        def reported():
            with urllib.request.urlopen(cluster.process("router-0")["http"] + "/metrics") as page:
                return float(re.search(r"^waybill_archived_timestamp_seconds (\S+)", page.read().decode(), re.MULTILINE)[1])

        eventually(lambda: reported() >= datetime.datetime.fromisoformat(second).timestamp(), "the metric shows the archive")
    restore(cluster.uri, tmp_path, second, "--collection", "shop.invoices", "--rename", "shop.invoices=shop.before")
    assert contents(client.shop.before) == before and ids(invoices.find()) == ["since"]
    assert "already has shop.invoices" in restore(cluster.uri, tmp_path, second, succeeds=False)
    for outside in ("2020-01-01T00:00:00Z", "2100-01-01T00:00:00Z"):
        assert "does not have that time" in restore(cluster.uri, tmp_path, outside, "--drop", succeeds=False)
    assert "give --to-time" in waybill("restore", "--uri", cluster.uri, "--from", tmp_path, succeeds=False)
    restore(cluster.uri, tmp_path, second, "--drop")
    assert contents(invoices) == before
    # The restores are themselves archived.
    with following(cluster.uri, tmp_path):
        restore(target[0].uri, tmp_path, archived(client, tmp_path))
    assert everything(target[1]) == everything(client)


def test_no_status_is_false_and_no_retry_applies_twice(tmp_path):
    def count(cluster, identity, upsert=True):
        command = {"update": "counts", "updates": [{"q": {"_id": 1}, "u": {"$inc": {"n": 1}}, "upsert": upsert}]}
        with Connection(cluster.ports[0]) as connection:
            return connection.command("shop", {**command, "lsid": identity["sessionId"], "txnNumber": identity["transactionNumber"]})

    with running(groups=2) as (old, client), running() as (new, restored):
        shard(client.shop.invoices)
        session, write = new_id()["sessionId"], new_id()
        committed = [bill(old, new_id(1, session), "before the base")]
        with following(old.uri, tmp_path):
            committed.append(bill(old, new_id(2, session), "in an earlier segment"))
            archived(client, tmp_path)
        idle_write = new_id()
        assert count(old, idle_write, upsert=False)["n"] == 0
        with following(old.uri, tmp_path):
            pass
        committed += [bill(old, new_id(700, session), "in the last segment"), bill(old, new_id(), "alone")]
        aborted = [new_id(3, session), bill(old, new_id(), "aborted", "abortTransaction")]
        assert count(old, write)["n"] == 1
        moment = now(client)
        just_after = bill(old, new_id(701, session), "just after")
        with following(old.uri, tmp_path):
            later = bill(old, new_id(702, session), "in a later segment")
            archived(client, tmp_path)

        for cluster, asker, unknown, gone in [(new, restored, [], [just_after, later]), (old, client, [just_after, later], [])]:
            restore(cluster.uri, tmp_path, moment, "--drop")
            assert asker.shop.invoices.count_documents({}) == 4 * len(committed)
            assert {status(asker, identity) for identity in committed} == {"committed"}
            assert {status(asker, identity) for identity in aborted + gone} == {"aborted"}
            for identity in unknown:
                with fails(OUTCOME_UNKNOWN):
                    status(asker, identity)
            assert {status(asker, identity) for identity in (write, idle_write)} == {"committed"}
            retries = [count(cluster, write), count(cluster, idle_write, upsert=False)]
            assert [it.get("code", it.get("n")) for it in retries] == [TRANSACTION_TOO_OLD] * 2
            assert asker.shop.counts.find_one()["n"] == 1
        refusal = waybill("backup", "--uri", new.uri, "--follow", "--out", tmp_path, succeeds=False)
        assert "another cluster's" in refusal


def test_one_routers_slow_clock_does_not_move_the_restored_second(target, tmp_path):
    with running() as (cluster, _), cluster.router(1) as client:
        restart_with_clock(cluster, "router-0", "-600")
        uri = f"mongodb://127.0.0.1:{cluster.ports[0]}/"
        with following(uri, tmp_path):
            next_second()
            client.shop.things.insert_one({"_id": "precious"})
            second = next_second()
            client.shop.things.delete_many({})
        with following(uri, tmp_path, "--base-every-hours", 0.00001):
            eventually(lambda: len(list((tmp_path / "bases").iterdir())) > 1, "there is a base from after the deletion")
    restore(target[0].uri, tmp_path, second)
    assert ids(target[1].shop.things.find()) == ["precious"]


def test_lost_history_is_a_gap_that_no_restore_crosses(target, tmp_path):
    with running() as (cluster, client):
        client.shop.things.insert_one({"_id": "early"})
        with following(cluster.uri, tmp_path):
            early = archived(client, tmp_path)
        client.admin.command("configureChangeStreams", retentionMiB=1)
        client.shop.things.insert_one({"_id": "missed"})
        missed = now(client)

        def is_forgotten():
            client.shop.filler.insert_one({"bytes": os.urandom(200_000)})
            first = client.admin.command("changeStreamStatus")["completeFrom"]
            return (first.time, first.inc) > missed

        eventually(is_forgotten, "the cluster has let go of the changes")
        with started("backup", "--uri", cluster.uri, "--follow", "--out", tmp_path, "--every-s", 0.2) as archiver:
            wait_for(archiver, "GAP")
            wait_for(archiver, "Following")
    new, restored = target
    assert len(stretches(tmp_path)) == 2
    assert "does not have that time" in restore(new.uri, tmp_path, missed, succeeds=False)
    for moment, expected in [(early, ["early"]), ("latest", ["early", "missed"])]:
        restore(new.uri, tmp_path, moment, "--drop")
        assert sorted(ids(restored.shop.things.find())) == expected


def test_a_vouching_makes_one_gap_and_no_more(target, tmp_path):
    archive = tmp_path / "archive"
    with running(groups=1) as (cluster, client):
        client.shop.things.insert_one({"_id": "early"})
        with following(cluster.uri, archive):
            archived(client, archive)
        holder, old = put_an_old_disk_beside_a_laggard(cluster, client.shop.things, tmp_path / "copy", "kept")
        await_waiting_for(cluster, old, "vouch")
        cluster.run("vouch", old["name"], "--accept-data-loss")
        client.shop.things.insert_one({"_id": "late"})
        cluster.run("start", holder["name"])
        with following(cluster.uri, archive):
            client.shop.things.insert_one({"_id": "later"})
            archived(client, archive)
    assert len(stretches(archive)) == 2
    restore(target[0].uri, archive, "latest")
    assert sorted(ids(target[1].shop.things.find())) == ["early", "late", "later"]


def test_a_lost_groups_ranges_come_back_as_they_last_were(tmp_path):
    with running(groups=2) as (cluster, _), cluster.router(0) as client:
        client.admin.command("balancerStop")
        crates = laid_out(client, "crates", "_id", ["g0", "g1"])
        with following(cluster.uri, tmp_path) as archiver:
            crates.insert_many({"_id": number} for number in range(20))
            archived(client, tmp_path)
            with losing(cluster, client, "g1"):
                wait_for(archiver, "GAP")
                wait_for(archiver, "Following")
                crates.delete_one({"_id": 0})
                assert "taken after" in restore(cluster.uri, tmp_path, "latest", "--lost-group", "g1", succeeds=False)
                restore(cluster.uri, tmp_path, stretches(tmp_path)[0][1], "--lost-group", "g1")
                assert sorted(ids(crates.find())) == list(range(1, 20))

                # The cluster's time is now an hour ahead of the wall clock.
                second = next_second()
                crates.delete_many({})
                archived(client, tmp_path)
                restore(cluster.uri, tmp_path, second, "--drop")
                assert sorted(ids(crates.find())) == list(range(1, 20))


def test_machines_share_a_base_and_a_restart_keeps_what_is_copied(source, target, tmp_path):
    (old, client), (new, restored) = source, target
    shard(client.shop.things).insert_many([{"_id": number} for number in range(100)])
    command = ["backup", "--uri", old.uri, "--follow", "--out", tmp_path, "--every-s", 0.2, "--part"]
    for part in ("1/2", "2/2"):
        with started(*command, part) as machine:
            wait_for(machine, "MiB in")
        client.shop.things.update_many({}, {"$inc": {"n": 1}})
        assert len(list((tmp_path / "parts").iterdir())) == int(part[0])
        assert "first base" in restore(new.uri, tmp_path, "latest", succeeds=False)
    with following(old.uri, tmp_path):
        restore(new.uri, tmp_path, archived(client, tmp_path))
    assert len(list((tmp_path / "parts").iterdir())) == 2
    assert everything(restored) == everything(client)


def test_one_of_two_archivers_stops(source, target, tmp_path):
    (old, client), (new, restored) = source, target
    command = ["backup", "--uri", old.uri, "--follow", "--out", tmp_path, "--every-s", 0.2]
    with following(old.uri, tmp_path) as first, started(*command) as second:
        eventually(lambda: client.shop.things.insert_one({}) and (first.poll() or second.poll()), "one has stopped")
        assert "another archiver" in finish(first if first.poll() else second, succeeds=False)
        restore(new.uri, tmp_path, archived(client, tmp_path))
    assert everything(restored) == everything(client)


def test_damage_is_refused_or_does_no_harm(source, target, tmp_path):
    (old, client), (new, restored) = source, target
    client.shop.things.insert_one({"_id": 1})
    with following(old.uri, tmp_path):
        client.shop.things.insert_one({"_id": 2})
        moment = archived(client, tmp_path)
    refused = set()
    for file in [file for file in tmp_path.rglob("*") if file.is_file()]:
        whole = file.read_bytes()
        for damaged in (None, whole[:-1] + bytes([whole[-1] ^ 1])):
            file.unlink() if damaged is None else file.write_bytes(damaged)
            with started("restore", "--check", "--from", tmp_path, "--to-time", f"{moment[0]},{moment[1]}") as check:
                output, complaint = check.communicate()
            assert "nothing was changed" in complaint if check.returncode else "2 documents in 1 collections" in output
            refused |= {file.relative_to(tmp_path).parts[0]} if check.returncode else set()
        file.write_bytes(whole)
    assert refused == {"bases", "data", "segments"}
    restore(new.uri, tmp_path, moment)
    assert everything(restored) == everything(client)


def test_an_interrupted_restore_carries_on(source, target, tmp_path, monkeypatch):
    (old, client), (new, restored), archive = source, target, tmp_path / "archive"
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    shard(client.shop.first).insert_many([{"_id": number} for number in range(2000)])
    with following(old.uri, archive):
        client.shop.second.insert_one({})
        moment = archived(client, archive)
    held = []

    def withholds(name, command, _):
        return name == "renameCollection" and command["to"] == "shop.second" and not held.append(name)

    with relay(new, withholds) as uri, started("restore", "--uri", uri, "--from", archive, "--to-time", f"{moment[0]},{moment[1]}"):
        eventually(lambda: held, "one collection is in place")
    assert "Restoring" not in restore(new.uri, archive, moment)
    assert everything(restored) == everything(client)


@pytest.mark.parametrize("is_archive", [False, True])
def test_machines_share_a_restore_and_each_carries_on(source, target, tmp_path, monkeypatch, is_archive):
    (old, client), (new, restored), backup = source, target, tmp_path / "backup"
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    things = shard(client.shop.things)
    things.insert_many({"_id": number, "bytes": os.urandom(10_000)} for number in range(2000))
    command = ["restore", "--from", backup, "--jobs", 1]
    with following(old.uri, backup) if is_archive else contextlib.nullcontext():
        client.shop.others.insert_many({"_id": number} for number in range(50))
    for _ in range(2):
        things.update_many({"_id": {"$mod": [2, 0]}}, {"$set": {"bytes": os.urandom(10_000)}})
    things.delete_many({"_id": {"$lt": 10}})
    if is_archive:
        with following(old.uri, backup):
            command += ["--to-time", "{},{}".format(*archived(client, backup))]
    else:
        waybill("backup", "--uri", old.uri, "--out", backup)

    def amount(doing, said):
        return float(re.search(rf"{doing}: \d+ documents, (\S+) MiB in", said)[1])

    inserts = []
    with started(*command, "--uri", new.uri, "--part", "1/2") as first:
        wait_for(first, "Waiting for part 2/2")
    with relay(new, lambda name, *_: name == "insert" and (inserts.append(name) or len(inserts) > 7)) as uri:
        with started(*command, "--uri", uri, "--part", "2/2"):
            eventually(lambda: len(inserts) > 7, "it has loaded some")
    assert everything(restored).keys().isdisjoint(everything(client))
    said = waybill(*command, "--uri", new.uri, "--part", "2/2")
    assert "Carrying on" in (rest := waybill(*command, "--uri", new.uri, "--part", "1/2"))
    assert everything(restored) == everything(client)
    assert all(amount("Restoring", it) < amount("Verifying", it) for it in (said, rest))
    if is_archive:
        assert amount("Reading the archive", said) < 0.8 * amount("Reading the archive", waybill(*command, "--check"))


@pytest.mark.parametrize("replaces", [False, True])
def test_no_client_sees_a_restore_half_done(source, target, tmp_path, replaces):
    (old, client), (new, restored), names = source, target, ["a", "b", "c", "view"]
    for database, state in [(client.shop, "new"), (restored.shop, "old")][: 1 + replaces]:
        shard(database.b)
        for name in names[:3]:
            database[name].insert_one({"_id": state})
        database.create_collection("view", viewOn="a", pipeline=[])
    waybill("backup", "--uri", old.uri, "--out", tmp_path)
    seen = []

    def look(*_):
        found = set()
        for name in names:
            try:
                found.add(tuple(ids(restored.shop[name].find())))
            except OperationFailure as error:
                assert error.code == BEING_RESTORED
                if name != "view":
                    with fails(BEING_RESTORED):
                        restored.shop[name].insert_one({})
        seen.append(found)

    with relay(new, lambda name, *_: name not in ("hello", "isMaster") and look()) as uri:
        waybill("restore", "--uri", uri, "--from", tmp_path, "--jobs", 1, *["--drop"] * replaces)
    assert [found for found, _ in itertools.groupby(seen)] == [{("old",) * replaces}, set(), {("new",)}]


def test_the_role_backup_suffices_and_users_come_back(target, tmp_path):
    with mock.patch.dict(os.environ, WAYBILL_ADMIN_PASSWORD=PASSWORD), Cluster.running(1, settings={"auth": "true"}) as cluster:
        with MongoClient(cluster.uri, username="admin", password=PASSWORD) as client:
            client.admin.command("createUser", "archiver", pwd=PASSWORD, roles=["backup"])
            with following(cluster.uri.replace("//", "//archiver@"), tmp_path, password=PASSWORD):
                client.admin.command("createUser", "reader", pwd=PASSWORD, roles=["readAnyDatabase"])
                archived(client, tmp_path)
        with MongoClient(cluster.uri, username="reader", password=PASSWORD) as reader, fails(13):
            reader.admin.aggregate([{"$changeStream": {"allChangesForCluster": True, "forBackup": True}}])
        with MongoClient(cluster.uri, username="reader", password=PASSWORD) as reader, reader.watch() as stream, fails(13):
            reader.admin.command("readChangeFeed", "g0", startAfter=stream.resume_token)
    restore(target[0].uri, tmp_path, "latest")
    assert {user["user"] for user in target[1].admin.command("usersInfo")["users"]} == {"admin", "archiver", "reader"}


def test_an_encrypted_archive_needs_its_key(source, target, tmp_path):
    (old, client), (new, restored), archive = source, target, tmp_path / "archive"
    for name, text in [("key", secrets.token_hex(32) + "\n"), ("other", secrets.token_hex(32)), ("short", "abcd")]:
        (tmp_path / name).write_text(text)
    key, secret = ["--key-file", tmp_path / "key"], os.urandom(4000)
    client.shop.things.insert_one({"secret": secret})
    with following(old.uri, archive, *key):
        client.shop.things.insert_one({"secret": secret})
        moment = archived(client, archive, *key)
    assert not any(secret[2000:2016] in file.read_bytes() for file in archive.rglob("*") if file.is_file())
    assert "give --key-file" in waybill("backup", "--uri", old.uri, "--follow", "--out", archive, succeeds=False)
    for name, complaint in [("other", "another key"), ("short", "64 hexadecimal")]:
        assert complaint in restore(new.uri, archive, moment, "--key-file", tmp_path / name, succeeds=False)
    restore(new.uri, archive, moment, *key)
    assert everything(restored) == everything(client)


def test_a_restore_leaves_nothing_readable_in_tmpdir(source, target, tmp_path, monkeypatch):
    (old, client), (new, _), archive, scratch = source, target, tmp_path / "archive", tmp_path / "scratch"
    (tmp_path / "key").write_text(secrets.token_hex(32))
    key, secret, held = ["--key-file", tmp_path / "key"], os.urandom(4000), []
    client.shop.things.insert_one({"secret": secret})
    with following(old.uri, archive, *key):
        pass
    scratch.mkdir()
    monkeypatch.setenv("TMPDIR", str(scratch))
    with (
        relay(new, lambda name, *_: name == "insert" and not held.append(name)) as uri,
        started("restore", "--uri", uri, "--from", archive, "--to-time", "latest", *key) as process,
    ):
        eventually(lambda: held, "it is loading")
        process.send_signal(signal.SIGSTOP)
        assert not list(scratch.iterdir())
        stored = b"".join(it.read_bytes() for it in Path(f"/proc/{process.pid}/fd").iterdir() if it.is_file())
        assert len(stored) > len(secret) and secret[2000:2016] not in stored


def test_an_archive_in_s3_is_fenced_and_pruned(source, target, tmp_path):
    (old, client), (new, restored), archive = source, target, f"s3://{BUCKET}/some/prefix"
    shard(client.shop.things).insert_many([{"_id": number, "bytes": os.urandom(1000)} for number in range(1000)])
    with s3_server(tmp_path / "s3") as (server, environment), mock.patch.dict(os.environ, environment):
        with following(old.uri, archive) as deposed:
            server.send_signal(signal.SIGSTOP)
            client.shop.things.update_many({}, {"$set": {"during": "an outage"}})
            # Its chunk goes in parts.
            client.shop.things.insert_one({"_id": -1, "bytes": os.urandom(12 << 20)})
            server.send_signal(signal.SIGCONT)
            first, state = archived(client, archive), everything(client)
            deposed.send_signal(signal.SIGSTOP)
            client.shop.things.delete_many({"_id": {"$lt": 500}})
            with following(old.uri, archive, "--base-every-hours", 0.0001, "--keep-days", 1) as archiver:
                deposed.send_signal(signal.SIGCONT)
                assert "another archiver" in finish(deposed, succeeds=False)
                for _ in range(2):
                    wait_for(archiver, "MiB in")
        restore(new.uri, archive, first)
        assert everything(restored) == state

        with following(old.uri, archive, "--base-every-hours", 0.0001, "--keep-days", 0.000001) as archiver:
            for _ in range(2):
                wait_for(archiver, "MiB in")
        assert "does not have that time" in restore(new.uri, archive, first, "--drop", succeeds=False)
        restore(new.uri, archive, "latest", "--drop")
        assert everything(restored) == everything(client)
        with mock.patch.dict(os.environ, AWS_SECRET_ACCESS_KEY="wrong"):
            assert "403" in waybill("backup", "--uri", old.uri, "--follow", "--out", archive, succeeds=False)
