"""A `restore --drop` that carries on keeps an application's transaction, but turns its status from `committed` to `OutcomeUnknown`.

The restore is killed in step 4. An application commits in a collection that is in place. The second run says that all of that is kept, and it is.

Promises broken: P4 and P27, that a status settles once; P108 excepts only commits that `--drop` erases.

Cause: `publish` in crates/backup/src/backup/restore.rs marks every commit that the backup lacks, even once all names have been closed, after which no commit can be erased."""
import subprocess

from bson import Int64
from pymongo.errors import OperationFailure

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import BINARY, Cluster, poll, run
from _losses import settled_status

NAMES = [f"c{number:02}" for number in range(40)]


def count(collection):
    """None while its name is closed."""
    try:
        return len(list(collection.find()))
    except OperationFailure as error:
        if error.code != 117:
            raise


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client()
        receipts, *_, last = collections = [client.freight[name] for name in NAMES]
        for collection in collections:
            collection.insert_one({"_id": 1})
        backup = back_up(cluster)
        receipts.delete_many({})
        first = subprocess.Popen([BINARY, "restore", "--uri", cluster.uri, "--from", backup, "--drop"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        poll(lambda: count(receipts), 60, every_s=0.001)
        first.kill()
        first.wait()
        assert count(receipts) == 1 and count(last) is None, "the restore was not killed in step 4"
        done = IS_CONTROL and restore(cluster, backup, "--drop")
        session = client.start_session()
        session.with_transaction(lambda it: receipts.insert_one({"_id": 2}, session=it))
        asked = client, session.session_id, Int64(session._server_session.transaction_id)
        before = settled_status(*asked)
        done = done or restore(cluster, backup, "--drop")
        assert done.returncode == 0 and count(receipts) == 2, last_line(done)
        after = settled_status(*asked)
        return after != "committed", f"the transaction's write is kept, and its status went from {before} to {after}"


run(finding)
