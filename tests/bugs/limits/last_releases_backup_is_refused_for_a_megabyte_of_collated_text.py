"""A good backup of 0.3.0 is refused whole, for one document that is well within the size that the changelog calls safe.

A customs declaration has 1 MB of Hungarian text, under one index with the collation `hu`. 0.3.0 stores it, backs it up, and calls the backup whole.
This build refuses to restore that backup, and has no option to leave out the index or the document. After an upgrade in place every new backup fails
in the same way, though `validate` calls the collection valid. With eight such indexes, 300 kB is enough.

Promises: P124, "Older releases' backups restore too" (docs/operate/backups.md). CHANGELOG.md warns only of "over about 1.8 MB".
Under one index the limit is 0.7 to 0.9 MB, for hu, sv, cs, da, ru, ja, th and vi alike.

Cause: letters that may begin a contraction are now charged for, and a restored document gets the same budget as a new one. `Rules::admit` in
crates/backup/src/backup/rehearsal.rs excuses no index of a backup of this format.

WAYBILL_OLD names the last release. With CONTROL=1 the text has 300 kB.
"""
import os
import subprocess

from _backups import IS_CONTROL, last_line, restore
from _cluster import Cluster, run
from _upgrades import OLD, old_cluster

WORDS, BYTES = "szállítmány csomag ", 300_000 if IS_CONTROL else 1_000_000


def finding():
    with old_cluster(groups=1) as old, Cluster(groups=1, port_offset=4) as new:
        declarations, folder = old.client().customs.declarations, os.path.join(old.temp, "backup")
        declarations.create_index("text", collation={"locale": "hu"})
        declarations.insert_one({"_id": 1, "text": WORDS * (BYTES // len(WORDS.encode()))})
        subprocess.run([OLD, "backup", "--uri", old.uri, "--out", folder], check=True, capture_output=True)
        restored = restore(new, folder)
        count = new.client().customs.declarations.count_documents({})
        return count != 1, f"the restore exited {restored.returncode}, and brought back {count} of 1: {last_line(restored)[-120:]}"


run(finding)
