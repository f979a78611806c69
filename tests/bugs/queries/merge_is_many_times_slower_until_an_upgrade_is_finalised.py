"""After a rolling upgrade, and until `finalize`, a `$merge` is many times slower than on release 0.3.0, so that one with a time limit stops half way.

A job merges 10,000 results on 0.3.0 (WAYBILL_OLD). After the upgrade it is given five times as long as it took, and times out. The control finalises first.

Promises broken: P122, and docs/operate/upgrading.md ("Run for as long as you like").

Cause: until the gate opens, `merge_one_by_one` in crates/router/src/ddl/merge.rs waits for one or two replicated writes for each result."""
import time

from pymongo.errors import ExecutionTimeout

from _cluster import run
from _plans import IS_CONTROL
from _upgrades import old_cluster, stop_and_start

RESULTS = 10_000


def finding():
    with old_cluster(groups=1, cache_mib=64) as cluster:
        freight = cluster.client().freight
        freight.scans.insert_many({"_id": number} for number in range(RESULTS))

        def merge(target, **options):
            began = time.monotonic()
            freight.scans.aggregate([{"$merge": target}], **options)
            return time.monotonic() - began

        before = merge("before")
        stop_and_start(cluster)
        if IS_CONTROL:
            cluster.cli("finalize")
        limit = max(5 * before, 2)
        try:
            return False, f"it took {before:.1f} s before, and {merge('after', maxTimeMS=int(1000 * limit)):.1f} s after"
        except ExecutionTimeout:
            return True, f"it took {before:.1f} s before; after {limit:.1f} s it has now written {freight.after.count_documents({})} of {RESULTS} results"


run(finding)
