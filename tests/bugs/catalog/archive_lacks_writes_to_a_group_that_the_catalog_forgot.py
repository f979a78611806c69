"""After a vouched catalog has forgotten an `addShard`, a new archive silently lacks every later write to that group, and its restore exits 0.

The story and the cause are those of streams_skip_a_group_that_the_catalog_forgot.py. The archive's base is whole, and it goes on claiming later times.

Promises: P111, that `--to-time` gives any archived second; P112.

With CONTROL=1 the survivor knows of g2, and misses only the move. Release 0.3.0 adopts nothing, and fails the write.
"""
import pymongo

from _backups import Archiver, cluster_time, restore, spelled
from _cluster import Cluster, poll, run
from _streams import outcome
from _unlisted_group import forget_an_added_group


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        pallets = forget_an_added_group(cluster)
        with pymongo.timeout(10):
            if isinstance(outcome(lambda: pallets.insert_one({"_id": 10})), Exception):
                return False, "the range takes no write"
        cluster.uri = f"mongodb://127.0.0.1:{cluster.port}/"
        with Archiver(cluster) as archiver:
            pallets.insert_many([{"_id": 20}, {"_id": -1}])
            moment = cluster_time(pallets.database.client)
            if not poll(lambda: archiver.reached() >= moment, 20):
                return False, "the archive does not claim that time"
        copy = ("--collection", pallets.full_name, "--rename", f"{pallets.full_name}=freight.copy")
        code = restore(cluster, archiver.folder, "--to-time", spelled(moment), *copy).returncode
        missing = sorted(set(pallets.distinct("_id")) - set(pallets.database.copy.distinct("_id")))
        return code == 0 and bool(missing), f"the restore exited {code}, and lacks {missing}"


run(finding)
