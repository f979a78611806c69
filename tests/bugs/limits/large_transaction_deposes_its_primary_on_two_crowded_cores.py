"""On two cores with ten busy neighbours, a transaction within every limit deposes its primary, and often fails with `TransientTransactionError`. No fault is needed.

The whole cluster shares those cores, so no backup is better off.
The transaction is that of large_transaction_deposes_its_primary, in a group of three.

Promise broken: P38, that large requests depose no primary (docs/reference/guarantees.md); a variation of that fixed bug.

Cause: where the kernel shares processors out by session, a node's thread gets a fiftieth of one. A turn then outlasts the five seconds for which the watchdog
repeats heartbeats (server/src/node/pulse.rs), or the watchdog waits for links that a starved thread holds (`lock_links` in watchdog.rs).

With CONTROL=1 the scans are of 1 MB.
"""
import contextlib
import os
import subprocess
import time

from pymongo.errors import PyMongoError

from _cluster import Cluster, run
from _outages import one_warehouse_each, through
from _stress import CONTROL, Bystander, record_changes

NEIGHBOURS, TRANSACTIONS, IMAGE = 10, 3, os.urandom(1_000_000 if CONTROL else 15_500_000)


def store(client):
    with client.start_session() as session:
        try:
            session.start_transaction()
            for scan in [{"warehouse": 0, "image": IMAGE} for _ in range(4)] + [{"warehouse": 1}]:
                client.freight.scans.insert_one(scan, session=session)
            session.commit_transaction()
        except PyMongoError as error:
            return getattr(error, "code", None) or type(error).__name__


def finding():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    with Cluster(groups=2, cache_mib=64, log_retention_mib=64) as cluster:
        client = through(cluster, 0, timeoutMS=60000)
        record_changes(client)
        one_warehouse_each(client, "freight.scans", groups=2)
        with contextlib.ExitStack() as stack:
            for _ in range(NEIGHBOURS):
                spin = f"while kill -0 {os.getpid()}; do :; done"
                stack.callback(subprocess.Popen(["sh", "-c", spin], start_new_session=True).kill)
            time.sleep(2)
            before = cluster.term("g0")
            with Bystander(cluster, router=0):
                outcomes = [store(client) for _ in range(TRANSACTIONS)]
        elections = cluster.term("g0") - before
        return elections > 0, f"the term rose by {elections} in {TRANSACTIONS} transactions; their errors: {outcomes}"


run(finding)
