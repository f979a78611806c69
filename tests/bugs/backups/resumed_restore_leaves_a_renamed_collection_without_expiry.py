"""A restore that carries on exits 0, but never starts the TTL index of a collection that an application has renamed meanwhile.

The restore is killed in step 4. An application rotates a collection that is in place, by renaming it. The second run warns that the old name "is missing", and says
nothing of expiry. The index has lost its lifetime for good. So has one that was only hidden meanwhile.

Promise broken: P106, that a restore reproduces a backup, and resumes.

Cause: `awaiting_expiry` in crates/backup/src/backup/comparison.rs finds the collection by name, and the index by its whole definition."""
import subprocess

from pymongo.errors import OperationFailure

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import BINARY, Cluster, poll, run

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
        receipts.create_index("made", expireAfterSeconds=3600)
        backup = back_up(cluster)
        receipts.delete_many({})
        first = subprocess.Popen([BINARY, "restore", "--uri", cluster.uri, "--from", backup, "--drop"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        poll(lambda: count(receipts), 60, every_s=0.001)
        first.kill()
        first.wait()
        assert count(receipts) == 1 and count(last) is None, "the restore was not killed in step 4"
        name = NAMES[0] if IS_CONTROL else "rotated"
        if not IS_CONTROL:
            receipts.rename(name)
        done = restore(cluster, backup, "--drop")
        lifetime = client.freight[name].index_information()["made_1"].get("expireAfterSeconds")
        return lifetime != 3600 and not done.returncode, f"the index's lifetime is {lifetime}, and the second run exits {done.returncode}: {last_line(done)}"


run(finding)
