"""`restore --part 2/2`, if it is run again after the first machine has finished, waits for ever.

A part whose connection or terminal is lost as it ends is run again, as the manual says. By then the first machine has finished
the restore. The second then prints "Waiting for part 1/2 to create the collections", and never ends. An operator who takes the hint,
and runs part 1 again, restores a second time: with `--drop` that erases all that applications have written since.

Promise: of the machines that share a restore, "any may be run again" (docs/operate/backups.md).

Cause: `Restore::help` (backup/src/backup/restore.rs) loops until the staging database shows a run, with no limit, and cannot tell a
restore that has ended from one that has not begun.

With CONTROL=1 the second machine is not run again.
"""
import subprocess

from _backups import IS_CONTROL, back_up, last_line, restore, waybill
from _cluster import BINARY, Cluster, run


def finding():
    with Cluster(groups=1) as cluster:
        for name in ("pallets", "invoices"):
            cluster.client().freight[name].insert_one({})
        folder = back_up(cluster)
        words = ["restore", "--uri", cluster.uri, "--from", folder, "--drop", "--part", "2/2"]
        second = subprocess.Popen([BINARY, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            assert restore(cluster, folder, "--drop", "--part", "1/2").returncode == 0 == second.wait(60)
        finally:
            second.kill()
        if IS_CONTROL:
            return False, "both parts ended"
        try:
            return False, f"it ended: {last_line(waybill(*words, seconds=15))}"
        except subprocess.TimeoutExpired as waiting:
            said = waiting.stdout.decode().strip().splitlines()[-1]
            return "finished" not in said, f"after 15 s the second part still says: {said}"


run(finding)
