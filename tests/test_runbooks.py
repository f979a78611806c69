"""The runbooks of docs/operate/backups.md and docs/operate/disasters.md, with their commands taken from the page, and the restores of part of a backup."""

import contextlib
import datetime
import os
import re
import subprocess

import pytest
from commotion import state
from harness import ROOT, WAYBILL, Cluster, eventually, fails, ids, shard, status, transaction_id
from pymongo import MongoClient
from pymongo.errors import OperationFailure
from test_identity import form_again, members
from test_restored_outcomes import OUTCOME_UNKNOWN
from tools import relay, waybill

pytestmark = pytest.mark.waybill_only

PASSWORD = "correct horse battery"


def commands_under(heading, page="backups"):
    section = (ROOT / f"docs/operate/{page}.md").read_text().split(f"# {heading}\n")[1]
    lines = map(str.strip, re.search(r"```sh\n(.*?)```", section, re.DOTALL)[1].splitlines())
    return [line for line in lines if line.startswith("waybill ")]


def follow(commands, cluster, directory):
    """Only the cluster's address and the directory of backups differ from the page."""
    assert commands
    script = "\n".join(commands).replace("/backups/", f"{directory}/")
    environment = {**os.environ, "WAYBILL_URI": cluster.uri}
    script = f'waybill() {{ "{WAYBILL}" "$@"; }}\n{script}'
    done = subprocess.run(["bash", "-ec", script], env=environment, capture_output=True, text=True, timeout=300, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout + done.stderr


def accept_loss(client, group):
    (host,) = (entry["host"] for entry in client.admin.command("listShards")["shards"] if entry["_id"] == group)

    def is_refused():
        try:
            client.admin.command("addShard", host)
        except OperationFailure as error:
            return "acceptDataLoss" in str(error)

    eventually(is_refused, "the router has met the new nodes")
    client.admin.command("addShard", host, acceptDataLoss=True)


@contextlib.contextmanager
def losing(cluster, client, group):
    """Step 4 of the runbook for a group with no primary, as far as the restore."""
    cluster.expects_dead |= {node["name"] for node in members(cluster, group)}
    with form_again(cluster, group):
        accept_loss(client, group)
        yield


@pytest.fixture
def own():
    with Cluster.running(groups=2) as cluster, cluster.router(0) as client:
        client.admin.command("balancerStop")
        yield cluster, client


def commit(client, work):
    with client.start_session() as session:
        session.with_transaction(work)
        return transaction_id(session)


def move(client, collection, low, high, group):
    key = next(iter(client.config.collections.find_one({"_id": collection.full_name})["key"]))
    client.admin.command("moveRange", collection.full_name, min={key: low}, max={key: high}, toShard=group)


def laid_out(client, name, key, owners):
    """Ten keys for each owner, from 0."""
    collection = shard(client.freight[name], {key: 1})
    for place, group in enumerate(owners):
        move(client, collection, 10 * place, 10 * place + 10, group)
    return collection


def test_the_runbook_for_a_lost_group_puts_back_its_ranges_and_nothing_else(own, tmp_path):
    cluster, client = own
    assert "disasters.md#a-group-is-lost" in (ROOT / "docs/operate/runbooks.md").read_text()
    crates = laid_out(client, "crates", "_id", ["g0", "g1", "g0", "g1", "g0", "g1"])
    crates.insert_many({"_id": id, "day": "monday"} for id in range(60))
    follow(commands_under("Backups"), cluster, tmp_path)

    move(client, crates, 20, 30, "g1")
    move(client, crates, 30, 40, "g0")
    crates.delete_many({"_id": {"$in": [1, 31, 41]}})
    across_groups = commit(client, lambda it: crates.update_many({"_id": {"$in": [2, 12]}}, {"$set": {"day": "tuesday"}}, session=it))
    lost_whole = commit(client, lambda it: crates.delete_one({"_id": 15}, session=it))
    with losing(cluster, client, "g1"):
        move(client, crates, 40, 50, "g1")
        move(client, crates, 50, 60, "g0")
        crates.insert_one({"_id": 13, "day": "wednesday"})
        said = follow(commands_under("A group is lost", "disasters"), cluster, tmp_path)
        assert "Restored 29 documents" in said and "1 others" in said and "PARTIAL" in said
        days = {id: "monday" for id in range(60) if id not in (1, 31, 41)} | {2: "tuesday", 13: "wednesday"}
        assert {crate["_id"]: crate["day"] for crate in crates.find()} == days
        for spoiled in across_groups, lost_whole:
            with fails(OUTCOME_UNKNOWN):
                status(client, spoiled)

        crates.delete_one({"_id": 14})
        assert "Restored 0 documents" in follow(commands_under("A group is lost", "disasters"), cluster, tmp_path)
        waybill("backup", "--uri", cluster.uri, "--out", tmp_path / "friday")
        for backup, group, complaint in [("friday", "g1", "taken after"), ("monday", "g0", "no loss"), ("monday", "g7", "no record")]:
            assert complaint in waybill("restore", "--uri", cluster.uri, "--from", tmp_path / backup, "--lost-group", group, succeeds=False)
        assert crates.count_documents({}) == len(days) - 1


def test_a_lost_document_is_not_doubled_and_its_collection_is_not_mistaken(own, tmp_path):
    cluster, client = own
    freight, pallets = client.freight, laid_out(client, "pallets", "site", ["g0", "g1"])
    pallets.create_index([("site", 1), ("slot", 1)], unique=True)
    pallets.insert_many({"_id": id, "site": site} for id, site in [("moved", 11), ("twin", 2), ("twin", 12), ("ousted", 13)])
    for name in ("renamed", "replaced"):
        freight[name].insert_one({"_id": "old"})
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path)

    pallets.update_one({"_id": "moved", "site": 11}, {"$set": {"site": 1}})
    freight.renamed.rename("new_name")
    freight.replaced.drop()
    for name in ("replaced", "renamed"):
        freight.create_collection(name)
    for name in ("new_name", "replaced", "renamed"):
        client.admin.command("moveCollection", f"freight.{name}", toShard="g1")
    with losing(cluster, client, "g1"):
        pallets.insert_one({"_id": "newcomer", "site": 13})
        restore = ["restore", "--uri", cluster.uri, "--from", tmp_path, "--lost-group", "g1"]
        said = waybill(*restore, succeeds=False)
        assert "freight.replaced: it has been dropped" in said and '_id "ousted": E11000' in said
        assert sorted((it["site"], it["_id"]) for it in pallets.find()) == [(1, "moved"), (2, "twin"), (12, "twin"), (13, "newcomer")]
        assert [ids(freight[name].find()) for name in ("new_name", "renamed", "replaced")] == [["old"], [], []]

        pallets.delete_one({"_id": "newcomer"})
        waybill(*restore, "--collection", "freight.replaced", "--collection", "freight.pallets")
        assert ids(freight.replaced.find()) == ["old"] and ids(pallets.find({"site": 13})) == ["ousted"]


def test_a_lost_document_comes_back_though_its_twin_has_moved(own, tmp_path):
    cluster, client = own
    pallets = laid_out(client, "pallets", "site", ["g0", "g1"])
    pallets.insert_many({"_id": "twin", "site": site} for site in (1, 11))
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path)
    pallets.update_one({"site": 1}, {"$set": {"site": 2}})
    with losing(cluster, client, "g1"):
        said = waybill("restore", "--uri", cluster.uri, "--from", tmp_path, "--lost-group", "g1")
        assert sorted(pallets.distinct("site")) == [2, 11] and '_id "twin": several documents' in said


def test_a_repair_follows_collections_that_are_renamed_before_it_or_under_it(own, tmp_path):
    cluster, client = own
    freight, renamed = client.freight, []
    for name in ("left", "right", "scans"):
        freight[name].insert_one({"_id": name})
        client.admin.command("moveCollection", f"freight.{name}", toShard="g1")
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path)
    for old, new in [("left", "spare"), ("right", "left"), ("spare", "right")]:
        freight[old].rename(new)

    def rename_at_the_insert(name, *_):
        if name == "insert" and not renamed:
            renamed.append(freight.scans.rename("archive"))

    with losing(cluster, client, "g1"):
        restore = ["restore", "--from", tmp_path, "--lost-group", "g1"]
        waybill(*restore, "--uri", cluster.uri, "--collection", "freight.left")
        assert [ids(freight[name].find()) for name in ("left", "right")] == [[], ["left"]]
        with relay(cluster, rename_at_the_insert) as uri:
            assert "renamed or dropped" in waybill(*restore, "--uri", uri, "--collection", "freight.scans", succeeds=False)
        waybill(*restore, "--uri", cluster.uri)
        assert [ids(freight[name].find()) for name in ("left", "right", "archive")] == [["right"], ["left"], ["scans"]]


@pytest.mark.parametrize("ousted", [2, 300])
def test_a_repair_tries_its_refused_documents_again_and_while_they_are_few_no_others(own, tmp_path, ousted):
    cluster, client = own
    slots = client.freight.slots
    slots.create_index("slot", unique=True)
    slots.insert_many({"_id": id, "slot": id} for id in range(400))
    client.admin.command("moveCollection", slots.full_name, toShard="g1")
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path)
    with losing(cluster, client, "g1"):
        restore = ["restore", "--uri", cluster.uri, "--from", tmp_path, "--lost-group", "g1"]
        slots.insert_many({"slot": slot, "is_new": True} for slot in range(ousted))
        waybill(*restore, succeeds=False)
        slots.delete_one({"slot": 0})
        waybill(*restore, succeeds=False)
        deleted = [0, 399] if ousted == 2 else []
        assert slots.delete_many({"_id": {"$in": deleted}}).deleted_count == len(deleted)
        slots.delete_many({"is_new": True})
        waybill(*restore)
        assert set(ids(slots.find())) == set(range(400)) - set(deleted)


def test_the_roles_that_the_pages_name_suffice(tmp_path, monkeypatch):
    monkeypatch.setenv("WAYBILL_ADMIN_PASSWORD", PASSWORD)
    with Cluster.running(groups=2, settings={"auth": "true"}) as cluster, cluster.router(0, username="admin", password=PASSWORD) as client:
        pallets = shard(client.freight.pallets, {"site": "hashed"})
        pallets.insert_many({"site": site} for site in range(20))

        def run_as(roles, verb, *arguments):
            name = "-".join(roles)
            client.admin.command("createUser", name, pwd=PASSWORD, roles=[{"role": it, "db": "freight" if it == "readWrite" else "admin"} for it in roles])
            waybill(verb, "--uri", cluster.uri.replace("//", f"//{name}@"), *arguments, password=PASSWORD)

        run_as(["backup"], "backup", "--out", tmp_path / "monday")
        with losing(cluster, client, "g1"):
            run_as(["restore", "readAnyDatabase"], "restore", "--from", tmp_path / "monday", "--lost-group", "g1")
            assert pallets.count_documents({}) == 20
            run_as(["restore"], "restore", "--from", tmp_path / "monday", "--collection", "freight.*", "--drop")
            (tmp_path / "pallets.csv").write_text("site\n7")
            run_as(["readWrite"], "import", "--from", tmp_path / "pallets.csv", "--db", "freight", "--drop")
            assert pallets.distinct("site") == [7]


def test_an_interrupted_repair_goes_on_where_it_stopped(own, tmp_path):
    cluster, client = own
    scans, inserts = client.freight.scans, []
    scans.insert_many({"_id": id} for id in range(5000))
    client.admin.command("moveCollection", scans.full_name, toShard="g1")
    waybill("backup", "--uri", cluster.uri, "--out", tmp_path)

    def fail_the_second_batch(name, *_):
        if name == "insert" and not inserts.append(name) and len(inserts) == 2:
            client.admin.command("configureFailPoint", "failCommand", mode={"times": 1}, data={"failCommands": ["insert"], "errorCode": 8})

    with losing(cluster, client, "g1"):
        restore = ["restore", "--from", tmp_path, "--lost-group", "g1"]
        with relay(cluster, fail_the_second_batch) as uri:
            assert "UNFINISHED" in waybill(*restore, "--uri", uri, succeeds=False)
        deleted = scans.delete_many({}).deleted_count
        waybill(*restore, "--uri", cluster.uri)
        assert 0 < deleted < 5000 and scans.count_documents({}) == 5000 - deleted


def test_the_runbook_for_a_new_cluster_brings_back_everything_and_the_balancers_settings(own, tmp_path):
    cluster, client = own
    client.admin.command("configureBalancer", chunkSize=7)
    client.config.settings.update_one({"_id": "balancer"}, {"$set": {"activeWindow": {"start": "0:00", "stop": "23:59"}}})
    shard(client.shop.invoices).insert_many({"_id": id} for id in range(20))
    client.shop.command("createUser", "ada", pwd="secret", roles=["read"])
    follow(commands_under("Backups"), cluster, tmp_path)
    up, *rest = commands_under("Restoring")
    with Cluster.running(groups=int(re.search(r"cluster up .*--groups (\d+)", up)[1])) as new, MongoClient(new.uri) as restored:
        follow(rest, new, tmp_path)
        assert state(restored) == state(client)
        assert list(restored.config.settings.find()) == list(client.config.settings.find())
        assert restored.admin.command("balancerStatus")["mode"] == "off"

        client.admin.command("balancerStart")
        waybill("backup", "--uri", cluster.uri, "--out", tmp_path / "running")
        restored.admin.command("configureBalancer", chunkSize=9)
        waybill("restore", "--uri", new.uri, "--from", tmp_path / "running", "--drop")
        settings = restored.admin.command("balancerStatus")
        assert (settings["mode"], settings["chunkSize"]) == ("off", 9)


def test_a_backup_of_format_2_is_restored(own):
    """f7cc7526 made it."""
    cluster, client = own
    waybill("restore", "--uri", cluster.uri, "--from", ROOT / "tests/backup_f7cc7526")
    assert sorted(ids(client.shop.invoices.find())) == list(range(20)) and len(ids(client.shop.few.find())) == 2
    assert client.config.collections.find_one()["key"] == {"_id": "hashed"}
    assert client.shop.command("usersInfo", "ada")["users"] and client.admin.command("balancerStatus")["mode"] == "off"


def test_the_runbook_for_one_collection_leaves_all_else_alone(own, tmp_path):
    cluster, client = own
    shop = client.shop
    shard(shop.invoices).insert_many({"_id": id} for id in range(20))
    monday = commit(client, lambda session: shop.scans.insert_one({"_id": "monday"}, session=session))
    shop.command("createUser", "ada", pwd="secret", roles=["read"])
    follow(commands_under("Backups"), cluster, tmp_path)
    shop.scans.insert_one({"_id": "tuesday"})
    shop.command("dropUser", "ada")
    before = state(client)
    mistake = commit(client, lambda session: shop.invoices.delete_many({"_id": {"$lt": 10}}, session=session))
    follow(commands_under("Chosen collections"), cluster, tmp_path)
    assert state(client) == before
    assert status(client, monday) == "committed"
    with fails(OUTCOME_UNKNOWN, mentioning="erased"):
        status(client, mistake)
    with Cluster.running(groups=1) as other, MongoClient(other.uri) as elsewhere:
        follow(commands_under("Chosen collections"), other, tmp_path)
        with fails(OUTCOME_UNKNOWN, mentioning="were not restored"):
            status(elsewhere, monday)
        waybill("restore", "--uri", other.uri, "--from", tmp_path / "monday", "--drop")
        assert status(elsewhere, monday) == "committed"
    assert "has no shop.invoice" in waybill("restore", "--uri", cluster.uri, "--from", tmp_path / "monday", "-c", "shop.invoice", succeeds=False)


def test_a_backup_is_not_dated_by_the_cluster_time_that_a_loss_has_sent_ahead(own, tmp_path):
    cluster, client = own
    client.freight.pallets.insert_one({})
    with losing(cluster, client, "g1"):
        before = datetime.datetime.now(datetime.UTC).replace(microsecond=0)
        taken = waybill("backup", "--uri", cluster.uri, "--out", tmp_path)
        assert before <= datetime.datetime.fromisoformat(re.search(r"as of (\S+Z)", taken)[1]) <= datetime.datetime.now(datetime.UTC)
