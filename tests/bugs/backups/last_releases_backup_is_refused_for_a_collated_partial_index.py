"""A good backup of 0.3.0 is refused whole, for one document of 1.3 MB under a collated partial index. Upgraded in place, it can be neither updated nor moved.

The collection has the Spanish collation, and an index of the manifests that have a line "peligroso". One manifest has 11,000 lines of 100 bytes.
The changelog gives no warning. With CONTROL=1 it has 3,000.

Promises broken: P124 ("Older releases' backups restore too") and P122. It is `last_releases_backup_is_refused_for_a_megabyte_of_collated_text` again.

Cause: b9eef011 took `compare`, in crates/document/src/collation/icu.rs, out of `work::repriced`. But a partial index's filter compares, so a stored document
now pays ten times the price of format 30, from the half budget that its keys may take. Needs WAYBILL_OLD."""
import os
import subprocess

from _backups import IS_CONTROL, last_line, restore
from _cluster import run
from _streams import outcome
from _upgrades import OLD, old_cluster, stop_and_start

LINES = 3_000 if IS_CONTROL else 11_000


def finding():
    with old_cluster(groups=1, cache_mib=64) as cluster:
        manifests, folder = cluster.client().freight.create_collection("manifests", collation={"locale": "es"}), os.path.join(cluster.temp, "backup")
        manifests.create_index("ship", partialFilterExpression={"lines.text": "peligroso"})
        manifests.insert_one({"_id": 1, "ship": 7, "lines": [{"text": f"caja {number} " + "de limones frescos " * 5} for number in range(LINES)]})
        subprocess.run([OLD, "backup", "--uri", cluster.uri, "--out", folder], check=True, capture_output=True)
        stop_and_start(cluster)
        cluster.cli("finalize")
        update = getattr(outcome(lambda: cluster.client().freight.manifests.update_one({"_id": 1}, {"$set": {"paid": True}})), "code", "ok")
        restored = restore(cluster, folder, "--drop")
        return restored.returncode != 0 or update != "ok", f"an update gave {update}; the restore exited {restored.returncode}: {last_line(restored)[-120:]}"


run(finding)
