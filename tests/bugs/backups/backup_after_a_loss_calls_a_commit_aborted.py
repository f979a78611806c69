"""A transaction commits in one group, its session goes on, and its document moves to another. The first loses all its disks, and its loss is accepted,
so the status is unknown, as it should be. The cluster is backed up, and restored elsewhere. There the status is `aborted`, though the document is there.

Cause: a backup listed only the groups' ledgers (crates/router/src/outcomes.rs), and not the numbers that a lost group may have committed."""
import contextlib
import os
import subprocess

from _cluster import BINARY, Cluster, run
from _losses import lose, settled_status
from _outages import one_warehouse_each, through


def finding():
    with Cluster(groups=2, cache_mib=128) as old, Cluster(groups=1, port_offset=4, cache_mib=128) as new, contextlib.ExitStack() as stack:
        client = through(old, timeoutMS=60_000)
        one_warehouse_each(client, "freight.pallets", groups=2)
        session = client.start_session()
        session.with_transaction(lambda _: client.freight.pallets.insert_one({"_id": "billed", "warehouse": 1}, session=session))
        transaction = session.session_id, session._transaction_id
        client.freight.pallets.insert_one({"warehouse": 1}, session=session)
        client.admin.command("moveRange", "freight.pallets", min={"warehouse": 1}, toShard="g0")

        lose(old, client, "g1", stack)
        assert settled_status(client, *transaction) == "unknown"
        backup = os.path.join(old.temp, "backup")
        subprocess.run([BINARY, "backup", "--uri", old.uri, "--out", backup], capture_output=True, check=True)
        subprocess.run([BINARY, "restore", "--uri", new.uri, "--from", backup], capture_output=True, check=True)
        restored = through(new, timeoutMS=60_000)
        assert restored.freight.pallets.count_documents({"_id": "billed"}) == 1
        status = settled_status(restored, *transaction)
        return status == "aborted", f"the transaction's document was restored, and its status is {status}"


run(finding)
