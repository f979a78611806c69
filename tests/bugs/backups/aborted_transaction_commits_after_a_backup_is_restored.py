"""A transaction whose status was settled as `aborted` before a backup commits in the cluster that is restored from it, and its status becomes `committed`.

A worker saves its transaction's ID, as docs/develop/transactions.md shows, and stalls before its first statement. The recovery job asks for the status, gets `aborted`, and so makes the payment itself.
The cluster is then backed up, and restored to new machines at the same address. The worker wakes, and its transaction commits there under the same ID. The invoice is paid twice. Only a stock driver's
ordinary calls are used. A retryable write's number does the same.

Promises broken: P4, P34 (the answer never changes; after a restore only `OutcomeUnknown` is excepted) and P36 (asking stops an unbegun transaction from ever committing).

Cause: that of `aborted_transaction_commits_after_a_planned_switch`, which was mended for standbys alone. A follower carries the catalog's fences (`list_fences` in crates/backup/src/backup/standby/outcomes.rs),
and a backup (crates/backup/src/backup/outcomes.rs) only the numbers that have committed.

CONTROL=1 stops and starts the cluster on its own disks."""
import shutil
import subprocess

import pymongo
from bson import Int64

from _clients import IS_CONTROL
from _cluster import BINARY, Cluster, run


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        worker, job, backup = cluster.client(), cluster.client(), f"{cluster.temp}/backup"
        job.freight.create_collection("payments")
        session = worker.start_session()
        question = {"transactionStatus": 1, "sessionId": session.session_id, "transactionNumber": Int64(1)}
        session.start_transaction()
        before = job.admin.command(question)["status"]
        job.freight.payments.insert_one({"invoice": 7, "by": "the recovery job"})

        subprocess.run([BINARY, "backup", "--uri", cluster.uri, "--out", backup], check=True, capture_output=True)
        job.close()
        cluster.down()
        if not IS_CONTROL:
            shutil.rmtree(cluster.dir)
        cluster.launch(cluster.port, cluster.groups, cluster.settings)
        if not IS_CONTROL:
            subprocess.run([BINARY, "restore", "--uri", cluster.uri, "--from", backup], check=True, capture_output=True)

        try:
            worker.freight.payments.insert_one({"invoice": 7, "by": "the worker"}, session=session)
            session.commit_transaction()
            outcome = "committed"
        except pymongo.errors.OperationFailure as error:
            outcome = f"got {error.details['codeName']}"
        job = cluster.client()
        after, payments = job.admin.command(question)["status"], job.freight.payments.count_documents({"invoice": 7})
    return payments != 1 or after == "committed", f"the status was {before}, the worker {outcome}, the status is {after}, and the invoice has {payments} payments"


run(finding)
