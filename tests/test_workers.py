"""A primary calls its workers in, and lets them go, in the middle of its clients' requests."""

import signal
import time

from harness import Cluster, eventually
from pymongo import MongoClient
from test_bench import bench
from test_operations import metric
from traffic import Traffic

from drills import launcher

ALWAYS = {"workers_from_percent": 0, "worker_threads": 2}


def drafted(cluster):
    return metric(cluster.process(cluster.primary("g0")), "drafted_edits_total")


def test_messages_of_any_size_survive_as_workers_come_and_go():
    with Cluster.running(1, settings={"workers_from_percent": 8, "worker_threads": 2}) as cluster:
        with MongoClient(cluster.uri, retryReads=False, retryWrites=False) as client:
            manifests, sent = client.freight.manifests, []

            def insert(size):
                sent.append({"_id": len(sent), "text": str(len(sent) % 10) * size})
                manifests.insert_one(sent[-1])
                assert manifests.find_one(sent[-1]["_id"]) == sent[-1]

            def is_drafted(sizes):
                before = drafted(cluster)
                for size in sizes:
                    insert(size)
                return drafted(cluster) > before

            def is_alone_after_a_rest():
                time.sleep(0.3)
                return not is_drafted([10])

            for _ in range(3):
                eventually(lambda: is_drafted([10] * 50 + [6 << 20] + [10] * 50), "workers are called in")
                eventually(is_alone_after_a_rest, "workers are let go")
            assert list(manifests.find(sort=[("_id", 1)])) == sent


def test_a_draft_gives_a_random_filter_or_update_no_second_chance():
    with Cluster.running(1, settings=ALWAYS) as cluster, MongoClient(cluster.uri) as client:
        pallets = client.freight.pallets
        eventually(lambda: pallets.insert_one({}) and drafted(cluster) > 0, "workers draft edits")
        pallets.insert_one({"_id": 1, "n": 0})
        sampled = {"_id": 1, "$sampleRate": 0.5}
        maybe_more = [{"$set": {"n": {"$add": ["$n", {"$cond": [{"$lt": [{"$rand": {}}, 0.5]}, 1, 0]}]}}}]
        trials = [
            lambda: len(list(pallets.find(sampled))),
            lambda: pallets.update_one(sampled, {"$inc": {"n": 1}}).matched_count,
            lambda: pallets.update_one({"_id": 1}, maybe_more).modified_count,
        ]
        # Six standard deviations each way. A second chance would give 450.
        counts = [sum(trial() for _ in range(600)) for trial in trials]
        assert all(225 < count < 375 for count in counts), counts


def test_small_statements_about_large_documents_do_not_hold_up_a_worker():
    with Cluster.running(1, settings=ALWAYS) as cluster, MongoClient(cluster.uri) as client:
        db = client.freight
        db.manifests.insert_many({"_id": key, "items": [None] * 1_500_000} for key in range(6))
        primary = cluster.process(cluster.primary("g0"))
        with open(primary["log_file"]) as log:
            log.read()
            for name, field, statement in [
                ("insert", "documents", lambda key: {"_id": key}),
                ("delete", "deletes", lambda key: {"q": {"_id": key, "lost": True}, "limit": 1}),
                ("delete", "deletes", lambda key: {"q": {"_id": key, "$expr": {"$size": "$_id"}}, "limit": 1}),
            ]:
                statements = [statement(key % 6) for key in range(60)]
                assert db.command({name: "manifests", field: statements, "ordered": False})["n"] == 0
            assert "holding up the primary" not in log.read()
        assert cluster.process(cluster.primary("g0"))["term"] == primary["term"]


def test_a_primary_with_workers_hands_over_unnoticed():
    with Cluster.running(1, settings=ALWAYS) as cluster:
        with Traffic.running(cluster.uri, reruns_transactions=True) as traffic:
            for _ in range(2):
                eventually(lambda: drafted(cluster) > 0, "workers draft edits")
                cluster.run("step-down", "g0")
                traffic.flows()


def test_the_main_job_audits_clean_when_primaries_with_workers_are_killed_and_paused():
    with Cluster.running(2, settings=ALWAYS) as cluster, MongoClient(cluster.uri) as client:
        with bench(cluster.uri, client.freight, "--rate", 0, "--clients", 16, "--seconds", 1000) as running:
            running.wait_for("move p99")
            with cluster.killed(cluster.primary("g0")):
                eventually(lambda: drafted(cluster) > 0, "the successor's workers draft edits")
            paused = cluster.process(cluster.primary("g0"))
            with launcher.paused([paused["pid"]]):
                eventually(lambda: cluster.primary("g0") != paused["name"], "another member leads")
            eventually(lambda: drafted(cluster) > 0, "its workers draft edits")
            running.process.send_signal(signal.SIGINT)
            report = running.finish(0)
    assert report["wrong_answers"] == 0 and report["audit"]["documents"] > 500
