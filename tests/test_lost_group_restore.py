"""Backups and restores that meet the loss of a group lose nothing in silence, and bring back nothing that was seen deleted."""

import contextlib
import os
import shutil
from pathlib import Path

import pytest
from bson import MinKey
from harness import eventually, fails, ids, status, transaction_id
from pymongo.errors import OperationFailure
from test_identity import by_hand, members
from test_restored_outcomes import OUTCOME_UNKNOWN
from test_runbooks import accept_loss, laid_out, losing, move, own  # noqa: F401
from tools import relay, waybill

# ruff: noqa: F811

pytestmark = pytest.mark.waybill_only


@contextlib.contextmanager
def losing_at(cluster, client, is_moment):
    """The address of a router. g1 is lost just before the first such command reaches it."""
    with contextlib.ExitStack() as stack:
        moments = []

        def lose(name, command, _frame):
            if is_moment(name, command) and not moments:
                moments.append(name)
                stack.enter_context(losing(cluster, client, "g1"))

        with relay(cluster, lose) as uri:
            yield uri


def repair(cluster, backup, *flags, **options):
    return waybill("restore", "--uri", cluster.uri, "--from", backup, "--lost-group", "g1", *flags, **options)


def test_a_backup_across_a_loss_fails(own, tmp_path):
    cluster, client = own
    laid_out(client, "crates", "_id", ["g0", "g1"]).insert_many({"_id": id} for id in range(20))
    with losing_at(cluster, client, lambda name, _: name == "readSnapshot") as uri:
        assert "loss of g1" in waybill("backup", "--uri", uri, "--out", tmp_path, "--jobs", 1, succeeds=False)


def test_a_restore_across_a_loss_fails_and_says_how_to_make_it_good(own, tmp_path):
    cluster, client = own
    crates = laid_out(client, "crates", "_id", ["g0", "g1"])
    crates.insert_many({"_id": id} for id in range(20))
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path)
    with losing_at(cluster, client, lambda _, command: command.get("to") == crates.full_name) as uri:
        said = waybill("restore", "--uri", uri, "--from", tmp_path, "--drop", succeeds=False)
        assert "--lost-group g1 --collection freight.crates" in said and crates.count_documents({}) < 20
        repair(cluster, tmp_path, "--collection", "freight.crates")
        assert sorted(ids(crates.find())) == list(range(20))


def test_a_repair_names_what_may_be_lost_and_doubles_nothing(own, tmp_path):
    cluster, client = own
    freight, caseless = client.freight, {"locale": "en", "strength": 2}
    pallets = laid_out(client, "pallets", "site", ["g0", "g1"])
    pallets.insert_many({"_id": id, "site": site} for id, site in [("twin", 11), ("moved in", 1), ("moved on", 2), ("plain", 12)])
    freight.late.insert_many({"_id": id} for id in (1, 11))
    for name in "accounts", "owners":
        freight.create_collection(name, collation=caseless).insert_many({"_id": id, "site": 11} for id in ("ada", "bob"))
    client.admin.command("moveCollection", "freight.accounts", toShard="g1")
    client.admin.command("shardCollection", "freight.owners", key={"site": 1}, collation={"locale": "simple"})
    for low, group in (0, "g0"), (10, "g1"):
        move(client, freight.owners, low, low + 10, group)
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path)

    pallets.insert_one({"_id": "twin", "site": 3})
    for old, new in (1, 13), (2, 4):
        pallets.update_one({"site": old}, {"$set": {"site": new}})
    freight.late.update_many({}, [{"$set": {"site": "$_id"}}])
    move(client, laid_out(client, "late", "site", ["g0", "g1"]), MinKey(), 0, "g0")
    with losing(cluster, client, "g1"):
        for name in "accounts", "owners":
            freight[name].insert_one({"_id": "ADA", "site": 1})
        said = repair(cluster, tmp_path, succeeds=False)
        named = {line.split(":")[0].removeprefix("freight.") for line in said.splitlines() if ", _id " in line}
        assert named == {'pallets, _id "twin"', 'pallets, _id "moved in"', "late, _id 11", 'owners, _id "ada"'}
        assert sorted(pallets.distinct("site")) == [3, 4, 12]
        assert [sorted(ids(freight[name].find())) for name in ("accounts", "owners")] == [["ADA", "bob"]] * 2
        assert "Restored 0 documents" in repair(cluster, tmp_path)


def test_a_repair_gives_no_key_to_a_second_document_but_keeps_the_backups_duplicates(own, tmp_path):
    cluster, client = own
    caseless = {"locale": "en", "strength": 2}
    accounts = client.freight.create_collection("accounts", collation=caseless)
    log = client.freight.create_collection("log", capped=True, size=1 << 20)
    logins = {"taken": "ada", "old 1": "bob", "old 2": "bob", "both taken 1": "cy", "both taken 2": "cy", "mixed": ["bob", "ada"]}
    logins |= {"empty 1": [], "empty 2": [], "raced": "dee", "respelt": "eve"}
    for collection in accounts, log:
        collection.insert_many({"_id": id, "login": login} for id, login in logins.items())
        collection.create_index("login")
        client.freight.command("collMod", collection.name, index={"name": "login_1", "prepareUnique": True})
        client.admin.command("moveCollection", collection.full_name, toShard="g1")
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path)
    raced = []

    def race(_name, command, _frame):
        if command.get("insert") == "accounts" and not raced:
            raced.append(accounts.insert_many([{"_id": "racer", "login": "dee"}, {"_id": "RESPELT", "login": "fay"}]))

    with losing(cluster, client, "g1"), relay(cluster, race) as uri:
        accounts.insert_one({"_id": "new", "login": ["ADA", "cy"]})
        log.insert_one({"_id": "new", "login": ["ada", "cy"]})
        said = waybill("restore", "--uri", uri, "--from", tmp_path, "--lost-group", "g1", succeeds=False)
        common = {"new", "old 1", "old 2", "empty 1", "empty 2"}
        assert set(ids(accounts.find())) == common | {"racer", "RESPELT"} and set(ids(log.find())) == common | {"raced", "respelt"}
        assert "9 items were left out" in said
        for collection in accounts, log:
            collection.delete_many({"_id": {"$in": ["new", "racer"]}})
        repair(cluster, tmp_path)
        assert [collection.count_documents({}) for collection in (accounts, log)] == [len(logins)] * 2


def test_a_repair_doubles_no_key_that_changes_hands_after_its_look_up(own, tmp_path):
    cluster, client = own
    caseless = {"locale": "en", "strength": 2}
    accounts = client.freight.create_collection("accounts")
    log = client.freight.create_collection("log", capped=True, size=1 << 20, collation=caseless)
    accounts.insert_many([{"_id": 1, "login": "bob"}, {"_id": 2, "login": "bob"}])
    logins = {"z": "bob", "raced": "ada", "y": "bob", "respelt": "eve", "x": ["bob", "cy"], "w": "dee"}
    log.insert_many({"_id": id, "login": login} for id, login in logins.items())
    for collection in accounts, log:
        collection.create_index("login")
        client.freight.command("collMod", collection.name, index={"name": "login_1", "prepareUnique": True})
        client.admin.command("moveCollection", collection.full_name, toShard="g1")
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path)
    raced = set()

    def race(_name, command, _frame):
        name = command.get("insert")
        if command.get("allowTwins") and name not in raced:
            raced.add(name)
            if name == "log":
                log.insert_one({"_id": "RESPELT", "login": ["ada", "cy"]})
            else:
                accounts.delete_many({})
                accounts.insert_one({"_id": 3, "login": "bob"})

    with losing(cluster, client, "g1"), relay(cluster, race) as uri:
        waybill("restore", "--uri", uri, "--from", tmp_path, "--lost-group", "g1", succeeds=False)
        assert ids(accounts.find()) == [3]
        assert ids(log.find()) == ["z", "y", "w", "RESPELT"]


def test_a_repair_undoes_no_deletion_since_the_loss_even_while_it_runs(own, tmp_path):
    cluster, client = own
    pallets, scans = laid_out(client, "pallets", "site", ["g0", "g1"]), client.freight.scans
    pallets.insert_many({"_id": id, "site": 11} for id in ("untouched", "moved", "rewritten"))
    scans.insert_many({"_id": id} for id in range(5000))
    client.admin.command("moveCollection", scans.full_name, toShard="g1")
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path)
    pallets.update_one({"_id": "moved", "site": 11}, {"$set": {"site": 1}})
    meddled = []

    def meddle(_name, command, _frame):
        if command.get("insert") == "scans" and not meddled:
            meddled.append(scans.delete_one({"_id": scans.insert_one({"_id": 4999}).inserted_id}))

    with losing(cluster, client, "g1"), relay(cluster, meddle) as uri:
        pallets.insert_one({"_id": "rewritten", "site": 11})
        assert pallets.delete_many({}).deleted_count == 2
        said = waybill("restore", "--uri", uri, "--from", tmp_path, "--lost-group", "g1", succeeds=False)
        assert '_id "moved"' in said and "1 item was left out" in said
        assert ids(pallets.find()) == ["untouched"] and sorted(ids(scans.find())) == list(range(4999))
        assert not client.admin.command("changeStreamStatus")["consumers"]


@pytest.mark.parametrize("collation", [None, {"locale": "en", "strength": 2}])
def test_a_repair_heeds_what_becomes_of_an_id_while_its_insert_is_on_the_way(own, tmp_path, collation):
    cluster, client = own
    pallets = client.freight.create_collection("pallets", collation=collation)
    client.admin.command("shardCollection", pallets.full_name, key={"site": 1}, collation={"locale": "simple"})
    for low, group in (0, "g0"), (10, "g1"):
        move(client, pallets, low, low + 10, group)
    pallets.insert_many({"_id": id, "site": 11} for id in ("untouched", "delivered", "elsewhere", "beside", "gone elsewhere"))
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path)
    spell, meddled = str.upper if collation else str.lower, []

    def meddle(name, _command, _frame):
        if name == "insert" and not meddled:
            pallets.insert_many({"_id": spell(id), "site": site} for id, site in [("delivered", 11), ("elsewhere", 1), ("beside", 12)])
            pallets.delete_many({"_id": pallets.insert_one({"_id": spell("gone elsewhere"), "site": 2}).inserted_id})
            meddled.append(pallets.delete_one({"_id": spell("delivered"), "site": 11}).deleted_count)

    with losing(cluster, client, "g1"), relay(cluster, meddle) as uri:
        said = waybill("restore", "--uri", uri, "--from", tmp_path, "--lost-group", "g1", succeeds=False)
        assert meddled == [1] and '_id "elsewhere"' in said and '_id "beside"' in said and "3 items were left out" in said
        assert {it["site"]: it["_id"] for it in pallets.find()} == {11: "untouched", 1: spell("elsewhere"), 12: spell("beside")}
        assert pallets.count_documents({}) == 3


def test_a_repair_refuses_to_begin_if_deletions_have_passed_out_of_the_history(own, tmp_path):
    cluster, client = own
    crates = laid_out(client, "crates", "_id", ["g0", "g1"])
    for id, day in (11, "monday"), (12, "tuesday"):
        crates.insert_one({"_id": id})
        waybill("backup", "--uri", cluster.uri, "--out", tmp_path / day)
    with losing(cluster, client, "g1"):
        client.admin.command("configureChangeStreams", retentionMiB=1, alwaysOn=True)
        accepted_by = client.admin.command("holdSnapshot")["atClusterTime"]

        def is_forgotten():
            client.freight.filler.insert_one({"bytes": os.urandom(200_000)})
            return client.admin.command("changeStreamStatus")["completeFrom"] > accepted_by

        eventually(is_forgotten, "the cluster has let go of the changes")
        for flags in [], ["--collection", crates.full_name]:
            said = repair(cluster, tmp_path / "monday", *flags, succeeds=False)
            assert "nothing was changed" in said and "not all deletions" in said and not ids(crates.find())
        assert "may be back" in repair(cluster, tmp_path / "monday", "--ignore-missing-deletions")
        assert crates.delete_one({"_id": 11}).deleted_count == 1
        assert "not all deletions" in repair(cluster, tmp_path / "tuesday", succeeds=False)
        assert not ids(crates.find())


def test_a_repair_leaves_an_earlier_loss_alone_once_that_is_made_good(own, tmp_path):
    cluster, client = own
    crates, docks = (laid_out(client, name, "_id", ["g0", "g1"]) for name in ("crates", "docks"))
    for collection in crates, docks:
        collection.insert_many({"_id": id} for id in (11, 12))
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path / "monday")
    crates.delete_one({"_id": 11})
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path / "tuesday")
    nodes = members(cluster, "g1")
    commands = [Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1] for node in nodes]
    with losing(cluster, client, "g1"):
        repair(cluster, tmp_path / "tuesday")
        move(client, crates, 10, 20, "g0")
    for node in nodes:
        shutil.rmtree(node["data_dir"])
    with by_hand([[word for word in words if word != "--new-group"] + ["--new-group"] for words in commands]):
        accept_loss(client, "g1")
        repair(cluster, tmp_path / "monday")
        assert ids(crates.find()) == [12] and sorted(ids(docks.find())) == [11, 12]


def test_only_the_transactions_between_the_backup_and_the_loss_become_unknown(own, tmp_path):
    cluster, client = own
    stock = laid_out(client, "stock", "_id", ["g0", "g1"])
    stock.insert_many({"_id": id} for id in (1, 11))
    sessions = [client.start_session() for _ in range(12)]

    def transfer_in_each():
        for session in sessions:
            session.with_transaction(lambda it: stock.update_many({}, {"$inc": {"crates": 1}}, session=it))
        return [transaction_id(session) for session in sessions]

    whole = transfer_in_each()
    # A read waits until both groups have the last decision, so that the backup is certain of it.
    assert stock.distinct("crates") == [len(sessions)]
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path)
    halved = transfer_in_each() + transfer_in_each()
    with losing(cluster, client, "g1"):
        whole += transfer_in_each()
        repair(cluster, tmp_path)
        assert {status(client, identity) for identity in whole + transfer_in_each()} == {"committed"}
        for identity in halved:
            with fails(OUTCOME_UNKNOWN):
                status(client, identity)


def test_a_repair_calls_a_transaction_committed_only_while_it_is_whole(own, tmp_path):
    cluster, client = own
    shipments, invoices = (laid_out(client, name, "_id", ["g0", "g1"]) for name in ("shipments", "invoices"))

    def ship(shipment, invoice):
        pairs = (shipments, shipment), (invoices, invoice)
        identity = commit_alone(client, lambda it: [collection.insert_one({"_id": id}, session=it) for collection, id in pairs])
        assert all(collection.find_one({"_id": id}) for collection, id in pairs)
        return identity

    def statuses():
        with cluster.router(1) as other:
            found = [[status_or_unknown(router, it) for it in identities] for router in (client, other)]
        assert found[0] == found[1]
        return found[0]

    identities = [ship(11, 11), ship(2, 12)]
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path / "monday")
    identities += [ship(13, 13), ship(4, 14)]
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path / "tuesday")
    with losing(cluster, client, "g1"):
        repair(cluster, tmp_path / "monday", "--collection", shipments.full_name)
        assert statuses() == ["unknown"] * 4
        for day in "monday", "tuesday":
            repair(cluster, tmp_path / day)
            assert statuses() == ["committed"] * 2 + ["unknown"] * 2
        waybill("restore", "--uri", cluster.uri, "--from", tmp_path / "tuesday", "--drop")
        assert statuses() == ["committed"] * 4


def test_a_repair_in_a_restored_cluster_does_too(own, tmp_path):
    cluster, client = own
    collections = [laid_out(client, name, "_id", ["g0", "g1"]) for name in ("shipments", "invoices")]
    identity = commit_alone(client, lambda it: [collection.insert_one({"_id": 11}, session=it) for collection in collections])
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path)
    waybill("restore", "--uri", cluster.uri, "--from", tmp_path, "--drop")
    for collection in collections:
        client.admin.command("moveChunk", collection.full_name, find={"_id": 11}, to="g1")
    with losing(cluster, client, "g1"):
        for collection, expected in zip(collections, ["unknown", "committed"], strict=True):
            repair(cluster, tmp_path, "--collection", collection.full_name)
            assert status_or_unknown(client, identity) == expected


@pytest.mark.parametrize("is_renamed", [True, False])
def test_a_repair_tells_a_renamed_copy_from_a_new_collection(own, tmp_path, is_renamed):
    cluster, client = own
    shipments, invoices = collections = [laid_out(client, name, "_id", ["g0", "g1"]) for name in ("shipments", "invoices")]
    identity = commit_alone(client, lambda it: [collection.insert_one({"_id": 11}, session=it) for collection in collections])
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path)
    waybill("restore", "--uri", cluster.uri, "--from", tmp_path, "--drop")
    for collection in collections:
        client.admin.command("moveChunk", collection.full_name, find={"_id": 11}, to="g1")
    if is_renamed:
        invoices.rename("bills")
    laid_out(client, "returns", "_id", ["g0", "g1"])
    with losing(cluster, client, "g1"):
        repair(cluster, tmp_path, "--collection", f"{shipments.database.name}.*")
        if is_renamed:
            assert status_or_unknown(client, identity) == "unknown"
            invoices.database.bills.rename("invoices")
            repair(cluster, tmp_path, "--collection", invoices.full_name)
        assert invoices.find_one({"_id": 11})
        assert status_or_unknown(client, identity) == "committed"


def commit_alone(client, work):
    """In a session that is not used again, so that its router remembers it."""
    with client.start_session() as session:
        session.with_transaction(work)
        session._server_session.mark_dirty()
        return transaction_id(session)


def status_or_unknown(client, identity):
    try:
        return status(client, identity)
    except OperationFailure as error:
        assert error.code == OUTCOME_UNKNOWN
        return "unknown"


def test_a_repair_from_a_backup_that_has_a_shorter_shard_key_tells_twins_apart(own, tmp_path):
    cluster, client = own
    pallets, key = laid_out(client, "pallets", "site", ["g0", "g1"]), {"site": 1, "bay": 1}
    pallets.insert_many({"_id": id, "site": site, "bay": bay} for id, site, bay in [("twin", 1, 0), ("twin", 11, 0), ("lost", 2, 9), ("kept", 2, 1)])
    pallets.create_index(list(key.items()))
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path)
    with pallets.watch():
        pallets.delete_one({"_id": "twin", "site": 1})
    client.admin.command("refineCollectionShardKey", pallets.full_name, key=key)
    client.admin.command("moveRange", pallets.full_name, min={"site": 2, "bay": 5}, toShard="g1")
    with losing(cluster, client, "g1"):
        assert ids(pallets.find()) == ["kept"]
        repair(cluster, tmp_path)
        assert sorted((it["_id"], it["site"]) for it in pallets.find()) == [("kept", 2), ("lost", 2), ("twin", 11)]
