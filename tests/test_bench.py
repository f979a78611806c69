"""`waybill bench` passes a correct server, through faults too, and fails one whose data has been tampered with."""

import contextlib
import json
import signal
import subprocess

import pytest
from bson import Int64
from harness import WAYBILL, Cluster
from pymongo import MongoClient

from drills import launcher


class Bench:
    def __init__(self, process):
        self.process = process

    def wait_for(self, text):
        assert any(text in line for line in self.process.stderr), f"the benchmark ended without saying {text!r}"

    def finish(self, exit_code):
        stdout, stderr = self.process.communicate("\n")
        assert self.process.returncode == exit_code, f"{stdout}{stderr}"
        return json.loads(stdout)


@contextlib.contextmanager
def bench(uri, db, *arguments):
    command = [WAYBILL, "bench", "--uri", uri, "--database", db.name, "--docs", 500, "--json", *arguments]
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    with subprocess.Popen(list(map(str, command)), text=True, **pipes) as process:
        try:
            yield Bench(process)
        finally:
            process.kill()


@pytest.mark.parametrize("workload", ["peak", "hot", "contended"])
def test_each_workload_audits_clean_and_drops_its_database(uri, db, workload):
    with bench(uri, db, "--workload", workload, "--rate", 0, "--clients", 16, "--seconds", 3) as running:
        report = running.finish(0)
    assert (report["failures"], report["wrong_answers"]) == (0, 0)
    assert report["txn_per_s"] > 0 and report["audit"]["documents"] > 500
    assert sum(second["writes"] for second in report["timeline"]) == report["writes"]
    assert db.list_collection_names() == []
    if db.client.is_mongos:
        assert set(report["txn_spread"]) <= {"2", "3", "4", "5"}


def test_a_database_that_holds_data_is_left_alone(uri, db):
    db.precious.insert_one({})
    with bench(uri, db) as running:
        running.wait_for("already has collections")
        assert running.process.wait() != 0
    assert db.precious.count_documents({}) == 1


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_ends_the_run_and_still_audits(uri, db, number):
    with bench(uri, db, "--rate", 200, "--seconds", 1000) as running:
        running.wait_for("move p99")
        running.process.send_signal(number)
        report = running.finish(0)
    assert report["interrupted"] and report["audit"]["documents"] > 500


def change(collection, update, where=None):
    """Updates one document, by its whole key, as a sharded collection may require."""
    document = collection.find_one(where or {})
    key = {field: document[field] for field in ("_id", "customer", "warehouse") if field in document}
    assert collection.update_one(key, update).modified_count == 1


def lose_an_insert(db):
    assert db.customs.delete_many({"_id": {"$gte": 75}}).deleted_count > 0


def invent_a_shipment(db):
    db.shipments.insert_one({**db.shipments.find_one(), "_id": Int64(10**9)})


def shift_stock(db):
    source, destination = db.stock.find({"item": 0}).limit(2)
    change(db.stock, {"$inc": {"units": -1}}, {"_id": source["_id"]})
    change(db.stock, {"$inc": {"units": 1}}, {"_id": destination["_id"]})


def drop_a_move_from_its_invoice(db):
    invoice = next(invoice for invoice in db.invoices.find() if invoice["moves"])
    update = {"$set": {"moves": invoice["moves"][1:]}, "$inc": {"totalCents": -invoice["moves"][0]["feeCents"]}}
    change(db.invoices, update, {"_id": invoice["_id"]})


WRITTEN = {"revision": {"$gt": 0}}
DAMAGE = {
    "missing_document": lose_an_insert,
    "unexpected_document": invent_a_shipment,
    "damaged_document": lambda db: change(db.shipments, {"$set": {"contents.0.count": 0}}),
    "lost_write": lambda db: change(db.shipments, {"$inc": {"revision": -1}}, WRITTEN),
    "extra_write": lambda db: change(db.shipments, {"$inc": {"revision": 1}}, WRITTEN),
    "wrong_writes": lambda db: change(db.shipments, {"$inc": {"proof": 1}}, WRITTEN),
    "stock_not_conserved": lambda db: change(db.stock, {"$inc": {"units": 1}}),
    "stock_misplaced": shift_stock,
    "pallet_misplaced": lambda db: change(db.pallets, {"$inc": {"warehouse": 1}}),
    "invoice_mismatch": drop_a_move_from_its_invoice,
}


@pytest.mark.parametrize("kind", DAMAGE)
def test_the_audit_finds_damage(uri, db, kind):
    with bench(uri, db, "--rate", 300, "--seconds", 1, "--pause-before-audit") as running:
        running.wait_for("Paused")
        DAMAGE[kind](db)
        report = running.finish(1)
    assert report["violations"]["counts"] == {}
    assert set(report["audit"]["violations"]["counts"]) - {"stock_misplaced"} <= {kind}
    assert kind in report["audit"]["violations"]["counts"]


def test_answers_are_checked_as_they_return(uri, db):
    with bench(uri, db, "--rate", 300, "--seconds", 60) as running:
        running.wait_for("Running")
        db.stock.update_many({"item": {"$lt": 200}}, {"$inc": {"units": 1}})
        running.wait_for("WRONG")
        running.process.send_signal(signal.SIGINT)
        report = running.finish(1)
    assert set(report["violations"]["counts"]) == {"stock_not_conserved"}


@pytest.mark.parametrize(
    ("fault", "outcome"),
    [
        ({"errorCode": 8}, "unknown_txns_aborted"),
        ({"writeConcernError": {"code": 100, "errmsg": "impossible"}}, "unknown_txns_committed"),
    ],
)
def test_moves_with_no_clear_answer_are_settled_before_the_audit(uri, db, fault, outcome):
    with bench(uri, db, "--workload", "hot", "--rate", 0, "--clients", 2, "--seconds", 60) as running:
        running.wait_for("Running")
        data = {"failCommands": ["commitTransaction"], **fault}
        db.client.admin.command("configureFailPoint", "failCommand", mode={"times": 3}, data=data)
        running.wait_for("failed")
        running.wait_for("move p99")
        running.process.send_signal(signal.SIGINT)
        report = running.finish(0)
    assert report["failures"] == report["audit"][outcome] == 3


@pytest.mark.waybill_only
@pytest.mark.parametrize("victim", ["primary", "router"])
def test_the_main_job_survives_a_kill(victim):
    with Cluster.running(groups=5) as cluster, MongoClient(cluster.uri) as client:
        with bench(cluster.uri, client.larkspur, "--rate", 300, "--seconds", 200) as running:
            running.wait_for("move p99")
            with cluster.killed(cluster.primary("g1") if victim == "primary" else "router-0"):
                # Past the promised 10 s, so that a group which stays silent shows as a gap that long.
                for _ in range(13):
                    running.wait_for("move p99")
                running.process.send_signal(signal.SIGINT)
                report = running.finish(0)
    assert (report["failures"], report["wrong_answers"]) == (0, 0)
    assert report["longest_gap_ms"] < 10_000


def test_generators_share_one_job_and_the_first_reports_on_all(uri, db):
    with contextlib.ExitStack() as stack:
        job = ["--rate", 300, "--seconds", 3, "--keep", "--generator"]
        generators = [stack.enter_context(bench(uri, db, *job, f"{number}/3")) for number in (1, 2, 3)]
        whole, *parts = [generator.finish(0) for generator in generators]
    assert [report["generators"] for report in (whole, *parts)] == [3, 1, 1]
    assert (whole["failures"], whole["wrong_answers"]) == (0, 0)
    assert whole["writes"] > sum(part["writes"] for part in parts) > 0
    assert sum(second["writes"] for second in whole["timeline"]) == whole["writes"]
    collections = ["shipments", "invoices", "customs", "stock", "pallets"]
    assert whole["audit"]["documents"] == sum(db[name].count_documents({}) for name in collections)


def test_damage_to_one_generators_part_fails_the_whole_report(uri, db):
    job = ["--rate", 100, "--seconds", 1, "--generator"]
    with bench(uri, db, *job, "1/2") as first, bench(uri, db, "--pause-before-audit", *job, "2/2") as second:
        second.wait_for("Paused")
        assert db.customs.delete_one({"_id": Int64(1 << 40)}).deleted_count == 1
        second.finish(1)
        assert first.finish(1)["audit"]["violations"]["counts"] == {"missing_document": 1}


WIDE_READS = {"customer_page", "depot_page", "list", "lists_in_transaction"}


@pytest.mark.parametrize("by_key", [False, True])
def test_generators_share_the_wide_schema(uri, db, by_key):
    job = ["--wide", *["--reads-by-key"] * by_key, "--rate", 400, "--seconds", 3, "--generator"]
    with bench(uri, db, *job, "1/2") as first, bench(uri, db, *job, "2/2") as second:
        second.finish(0)
        report = first.finish(0)
    assert (report["failures"], report["wrong_answers"]) == (0, 0)
    assert WIDE_READS & set(report["operations"]) == (set() if by_key else WIDE_READS)


@pytest.mark.parametrize(
    ("collection", "field", "complaint"),
    [("shipments", "bookedAt", "Customer("), ("shipments", "depot", "Depot("), ("invoices", "shipment", "list")],
)
def test_a_wrong_page_or_list_is_noticed(uri, db, collection, field, complaint):
    with bench(uri, db, "--wide", "--rate", 200, "--seconds", 60) as running:
        running.wait_for("Running")
        db[collection].update_many({}, {"$unset": {field: 1}})
        running.wait_for("WRONG")
        running.process.send_signal(signal.SIGINT)
        report = running.finish(1)
    assert complaint in str(report["violations"]["examples"])


@pytest.mark.waybill_only
@pytest.mark.parametrize("clients", [[], ["--clients", 20]])
def test_work_that_queues_in_the_generator_behind_a_frozen_group_is_reported(clients):
    with Cluster.running(groups=2) as cluster, MongoClient(cluster.uri) as client:
        with bench(cluster.uri, client.larkspur, "--rate", 200, "--seconds", 4, *clients) as running:
            running.wait_for("Running")
            pid = cluster.process(cluster.primary("g1"))["pid"]
            with launcher.paused([pid]):
                report = running.finish(0)
    assert (report["waited_for_client"] > 0) == bool(clients)
