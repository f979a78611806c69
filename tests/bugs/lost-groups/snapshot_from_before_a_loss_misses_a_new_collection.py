"""A snapshot from before a group's loss sees half of a transaction, if the other half made a collection in that group.

One transaction takes 8 crates from the stock in g0, and records each in a new collection, some of which are in g1. It is acknowledged. g1
loses all its disks a moment later, and the loss is accepted. A snapshot from between the commit and the loss shows the smaller stock. Its read of
a new collection in g1 should fail with `SnapshotUnavailable`, but finds nothing. In the control the collections are there before the transaction.

Promises broken (docs/reference/guarantees.md): P57, that no snapshot sees half of a transaction across a loss, and that a read at an earlier snapshot
which needs the group fails; P2.

Cause: the catalog still has the collection as provisional. `Operation::route` (crates/router/src/operation/route.rs) asks `is_unused`
(crates/router/src/ddl/provisional.rs), which takes the empty successor's word that nothing was written, even for a time before that was listed.
The read is then answered as for a missing collection, and never reaches `check_listed_at`."""
import contextlib
import os
import shutil
import signal
import time

from _by_hand import Session
from _cluster import Cluster, paused, run
from _fates import IS_CONTROL
from _members import ByHand, command_of, flag, require
from _outages import one_warehouse_each, through

NAMES = [f"shipments{number}" for number in range(8)]


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client = through(cluster, 0)
        freight = client.freight
        one_warehouse_each(client, "freight.stock", 2)
        freight.stock.insert_one({"warehouse": 0, "crates": 10})
        (host,) = (shard["host"] for shard in client.admin.command("listShards")["shards"] if shard["_id"] == "g1")
        nodes = cluster.nodes("g1")
        commands = [command_of(node) for node in nodes]
        for name in NAMES if IS_CONTROL else []:
            freight.create_collection(name)

        catalog, session = [node["pid"] for node in cluster.nodes("catalog")], client.start_session()
        session.start_transaction()
        for name in NAMES:
            freight[name].insert_one({"crates": 1}, session=session)
        freight.stock.update_one({"warehouse": 0}, {"$inc": {"crates": -len(NAMES)}}, session=session)
        # The catalog is slow for a moment, so that g1 is surely lost before the next round of confirming collections.
        with paused(catalog):
            time.sleep(0.1)
            session.commit_transaction()
            first = freight.command("find", "stock", filter={"warehouse": 0}, readConcern={"level": "snapshot"})["cursor"]
            for node in nodes:
                os.kill(node["pid"], signal.SIGKILL)
        require(lambda: not any(node["pid"] for node in cluster.nodes("g1")), "killed nodes to go")
        for command in commands:
            shutil.rmtree(flag(command, "--data-dir"))
        started = [stack.enter_context(ByHand(command + ["--new-group"])) for command in commands]
        require(lambda: all(node.is_ready() for node in started), "the group to serve again")
        client.admin.command("addShard", host, acceptDataLoss=True)

        assert first["firstBatch"][0]["crates"] == 10 - len(NAMES)
        then = {"level": "snapshot", "atClusterTime": first["atClusterTime"]}
        replies = [Session(cluster).send(0, "freight", {"find": name, "readConcern": then}) for name in NAMES]
        failures = [reply["codeName"] for reply in replies if reply["ok"] != 1]
        missed = sum(reply["ok"] == 1 and not reply["cursor"]["firstBatch"] for reply in replies)
        assert missed or failures, "no collection was in g1"
        return missed > 0, f"a snapshot that showed the smaller stock found nothing in {missed} of its shipments; the reads that failed: {failures}"


run(finding)
