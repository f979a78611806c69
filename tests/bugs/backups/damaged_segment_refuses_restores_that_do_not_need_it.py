"""One flipped bit, in the small segment beside an archive's newest base, makes every time in the archive unrestorable.

The archive has several bases. A restore to a time before the newest needs nothing from that base's number on, yet it is refused, and so is
`--list-times`. With `--keep-days 14`, two weeks of sound bases and changes are refused for one object of a few hundred bytes.

Promise: `--to-time` gives any archived second, and refuses only "if an object that it needs is damaged" (docs/operate/continuous-backup.md).

Cause: `Moment::locate` (backup/src/backup/archive/moment.rs) goes through the bases from the newest, and fails on the first whose segment
it cannot read, without trying an earlier one.

With CONTROL=1 the segment before that one is damaged instead, which the restore does not need either.
"""
import time
from pathlib import Path

from _backups import IS_CONTROL, Archiver, cluster_time, last_line, spelled, waybill
from _cluster import Cluster, require, run


def finding():
    with Cluster(groups=1) as cluster:
        client = cluster.client()
        client.freight.pallets.insert_one({})
        with Archiver(cluster, "--base-every-hours", "0.001") as archiver:
            folder, moment = Path(archiver.folder), cluster_time(client)

            def newest(kind):
                return max(int(path.name) for path in (folder / kind).iterdir() if path.name.isdigit())

            archiver.await_time(moment)
            last_needed = newest("segments")
            require(lambda: newest("bases") > last_needed + 1, "a later base")
            time.sleep(1)
        damaged = folder / "segments" / f"{newest('bases') - IS_CONTROL:012}"
        contents = bytearray(damaged.read_bytes())
        contents[-1] ^= 1
        damaged.write_bytes(contents)
        checked = waybill("restore", "--from", folder, "--to-time", spelled(moment), "--check")
        return checked.returncode != 0, f"a restore that needs segments up to {last_needed} said: {last_line(checked)[-120:]}"


run(finding)
