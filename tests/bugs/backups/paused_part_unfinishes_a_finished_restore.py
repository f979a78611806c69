"""A machine of a shared restore that hangs, and is replaced, makes the finished restore unfinished again when it wakes.

Part 2/2 is paused while it loads. The operator runs that part on another machine, as "any may be run again", and the first says `Restored`. The paused one then
goes on: its inserts make `waybill_unfinished_restore` again, and it exits 0. From then on every backup is refused, with the advice to finish the restore.
To do so, with the same `--drop`, would erase all that has been written since.

Promises: P106, P104; "While that database exists, the restore is unfinished" (docs/operate/backups.md).

Cause: `Restore::help` in crates/backup/src/backup/restore.rs never looks for its run's marker again. When its permit is revoked it takes another, and both its
inserts and `LoadProgress::note` make their collections.

With CONTROL=1 it is killed rather than paused.
"""
import os
import signal
import subprocess

from _backups import IS_CONTROL, back_up, last_line, restore, waybill
from _cluster import BINARY, Cluster, require, run


def finding():
    with Cluster(groups=1) as cluster:
        client = cluster.client()
        client.freight.create_collection("depots")
        client.freight.photos.insert_many({"jpeg": os.urandom(100_000)} for _ in range(80))
        folder, staging = back_up(cluster), client.waybill_unfinished_restore
        command = [BINARY, "restore", "--uri", cluster.uri, "--from", folder, "--drop", "--mib-per-s", "1", "--part"]
        first, second = (subprocess.Popen([*command, part], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for part in ("1/2", "2/2"))
        try:
            require(lambda: any(name.startswith("part.") and staging[name].find_one() for name in staging.list_collection_names()), "loading")
            second.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
            assert restore(cluster, folder, "--drop", "--part", "2/2").returncode == 0
            assert first.wait(60) == 0
            second.send_signal(signal.SIGCONT)
            second.wait(60)
        finally:
            first.kill()
            second.kill()
        taken = waybill("backup", "--uri", cluster.uri, "--out", os.path.join(cluster.temp, "next"))
        return taken.returncode != 0, f"after `Restored`, the next backup exits {taken.returncode}: {last_line(taken)[:130]}"


run(finding)
