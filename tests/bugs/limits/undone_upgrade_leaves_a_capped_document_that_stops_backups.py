"""An upgrade is undone before `finalize`. A capped document of 16 MiB, inserted meanwhile, then makes every backup of the cluster unrestorable.

Nor can it be updated in place. With CONTROL=1 it is 19 bytes shorter.

Promise broken: P122 (docs/operate/upgrading.md): an upgrade can be undone, and "fixes and features that need the new format wait" for `finalize`.

Cause: `Cap::fits_without_position`, in crates/document/src/capped.rs, lets a stored document pass the last release's limit, and has no version gate.
No build runs beside 0.3.0 any more, so the old release here is the last, which WAYBILL_LAST names."""
import os
import subprocess

import bson
from pymongo.errors import WriteError

from _cluster import run
from _upgrades import LAST, last_cluster


def finding():
    with last_cluster(groups=1, cache_mib=64) as cluster:
        cluster.cli("restart")
        size = (16 << 20) - (19 if os.environ.get("CONTROL") == "1" else 0)
        with cluster.client() as client:
            scans = client.freight.create_collection("scans", capped=True, size=100 << 20)
            try:
                scans.insert_one({"_id": 1, "image": "x" * (size - len(bson.encode({"_id": 1, "image": ""})))})
            except WriteError:
                return False, "the document is refused until the upgrade is finalised"
        cluster.binary = LAST
        cluster.cli("restart")
        backup = subprocess.run([LAST, "backup", "--uri", cluster.uri, "--out", os.path.join(cluster.temp, "backup")], capture_output=True, text=True)
        return backup.returncode != 0, f"the last release's backup exits {backup.returncode}: {backup.stderr.strip()[-110:]!r}"


run(finding)
