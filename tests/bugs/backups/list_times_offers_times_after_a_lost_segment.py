"""After the store has lost one segment, `--list-times` goes on offering the later times of that stretch, though no restore opens them.

The archiver notices the loss, prints `GAP`, and takes a new base. But the list puts the gap where the loss was noticed, and not where it is. With a base every
24 hours, up to a day that cannot be restored is listed as if it could, for good. Nor does anything tell the operator the last time that does work.

Promises: `--list-times` prints "the times that an archive can restore"; P111.

Cause: `stretches` in crates/backup/src/backup/archive/layout.rs finds a stretch's end by a binary search, which sees a missing segment only if it happens to try
that one. It has just listed all their numbers, in `last_number`.

With CONTROL=1 nothing is lost.
"""
import os
import re

from _backups import IS_CONTROL, Archiver, last_line, waybill
from _cluster import Cluster, require, run


def finding():
    with Cluster(groups=1) as cluster:
        pallets = cluster.client().freight.pallets
        with Archiver(cluster, every_s=0.3) as archiver:
            segments = os.path.join(archiver.folder, "segments")
            require(lambda: pallets.insert_one({}) and len(os.listdir(segments)) > 12, "twelve segments", 60)
            if not IS_CONTROL:
                os.remove(os.path.join(segments, f"{2:012}"))
                require(lambda: "Following" in archiver.log().partition("GAP")[2], "a gap and a new base", 60)
        ends = re.findall(r"to (\d+,\d+)\)", waybill("restore", "--from", archiver.folder, "--list-times").stdout)
        assert ends
        for end in ends:
            checked = waybill("restore", "--from", archiver.folder, "--to-time", end, "--check")
            if checked.returncode != 0:
                return True, f"--list-times offers {end}, and a restore to it says: {last_line(checked).rpartition(': ')[2]}"
        return False, "the end of every stretch that is listed can be restored"


run(finding)
