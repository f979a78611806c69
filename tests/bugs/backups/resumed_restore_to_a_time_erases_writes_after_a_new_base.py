"""An interrupted `restore --to-time --drop`, run again word for word, erases what applications have written if the archiver has finished a base meanwhile.

The time lies within the copying of the archive's second base, which can take hours of each day. The restore is killed in step 4, when some collections are in
place and serve applications. One records a receipt. The base is completed. The operator gives the same command again. It exits 0 with no warning, and the receipt is gone.

Promises broken: P1 and P106; docs/operate/continuous-backup.md: "To carry on after an interruption, give the same time"; and docs/operate/backups.md: "all that they have
done to it is kept".

Cause: `Restore::backup` in crates/backup/src/backup/restore.rs knows its earlier run by the manifest's sum. That of an archive is made afresh by `fold`, with one
file for each partition. Their number depends on the bytes of the chosen base and the events after it, so the same time counts as another backup."""
import os
import signal
import subprocess

from pymongo.errors import OperationFailure

from _backups import IS_CONTROL, Archiver, cluster_time, last_line, restore, spelled
from _cluster import BINARY, Cluster, poll, require, run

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
            collection.insert_many({"_id": number} for number in range(20))
        with Archiver(cluster) as archiver:

            def listed(folder):
                return len(os.listdir(os.path.join(archiver.folder, folder)))

            for _ in range(5):
                last.update_many({}, {"$set": {"scan": os.urandom(300_000)}})
            archiver.await_time(cluster_time(client))
            # The next base falls due, and is slow.
            archiver.stop()
            archiver.command += ["--base-every-hours", "0.0001", "--mib-per-s", "0.5"]
            archiver.start()
            require(lambda: listed("begun") == 2, "the second base to begin")
            moment = cluster_time(client)
            archiver.await_time(moment)
            archiver.process.send_signal(signal.SIGSTOP)
            assert listed("bases") == 1, "the base was too quick"
            options = ["--to-time", spelled(moment), "--drop"]
            client.drop_database("freight")
            command = [BINARY, "restore", "--uri", cluster.uri, "--from", archiver.folder, *options]
            first = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env={**os.environ, "TMPDIR": cluster.temp})
            poll(lambda: count(receipts), 60, every_s=0.001)
            first.kill()
            first.wait()
            assert count(receipts) == 20 and count(last) is None, "the restore was not killed in step 4"
            receipts.insert_one({"_id": "new"})
            if not IS_CONTROL:
                archiver.process.send_signal(signal.SIGCONT)
                require(lambda: listed("bases") >= 2, "the second base", 60)
            done = restore(cluster, archiver.folder, *options)
        print(done.stdout)
        assert done.returncode or count(last) == 20, last_line(done)
        return count(receipts) != 21, f"21 receipts were acknowledged; the second run exits {done.returncode} and leaves {count(receipts)}"


run(finding)
