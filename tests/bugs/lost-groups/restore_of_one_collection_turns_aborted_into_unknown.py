"""Restoring one collection under another name turns the `aborted` statuses of the live cluster into `OutcomeUnknown`.

A cluster once lost its only group, or lost any group after some router had been killed. Long afterwards it is backed up. A transaction is then begun,
and its status is `aborted`. An operator restores one collection beside the live one, with `--collection` and `--rename`. The same status now fails
with `OutcomeUnknown`. The control leaves out the loss.

Promises broken: P4 (docs/reference/guarantees.md), that only the acceptance of a loss, or a restore that replaces collections, changes an answer;
docs/operate/backups.md, "A restore that only adds collections changes no status".

Cause: `list_outcomes` (crates/router/src/admin/outcomes.rs) puts the marker `unknown` in every backup from after such a loss. `restore_outcomes`
(crates/backup/src/backup/outcomes.rs) stores it even in the cluster that the backup came from, and there it outranks that cluster's own proofs."""
import contextlib
import os
import subprocess
import time

from _by_hand import Session, is_applied
from _cluster import BINARY, Cluster, run
from _fates import IS_CONTROL, insert
from _losses import lose, settled_status
from _members import kill
from _outages import one_warehouse_each, through


def finding():
    with Cluster(groups=3, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client, backup = through(cluster, 1), os.path.join(cluster.temp, "backup")
        one_warehouse_each(client, "freight.pallets")
        assert is_applied(Session(cluster).numbered(0, "freight", insert(0, "write")))
        router = cluster.routers()[0]
        kill(cluster, router)
        cluster.cli("start", router["name"])
        if not IS_CONTROL:
            lose(cluster, client, "g2", stack)
        subprocess.run([BINARY, "backup", "--uri", cluster.uri, "--to", backup], check=True, capture_output=True)

        def abandoned():
            session = Session(cluster)
            assert is_applied(session.start(0, "freight", insert(0, "transaction")))
            return session.lsid, session.number

        earlier = abandoned()
        assert settled_status(client, *earlier) == "aborted"
        beside = ["--collection", "freight.pallets", "--rename", "freight.pallets=freight.before"]
        subprocess.run([BINARY, "restore", "--uri", cluster.uri, "--from", backup, *beside], check=True, capture_output=True)
        time.sleep(2)
        again, later = settled_status(client, *earlier), settled_status(client, *abandoned())
        return again != "aborted", f"a status that was aborted is {again} after the restore, and that of a new transaction is {later}"


run(finding)
