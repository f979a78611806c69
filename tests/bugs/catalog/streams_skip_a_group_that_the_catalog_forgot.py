"""After a vouched catalog has forgotten an `addShard`, new change streams silently lack every later write to that group.

While one member of the catalog is down, g2 is added and given a range. The catalog loses its other two disks, and the operator vouches for the survivor. The move is
adopted, and routers go on serving the range, but g2 is not listed. A stream that is opened now gives the writes to g0, and passes over earlier ones to g2.

Promises: P95, that a stream has every write sent after `watch()` returns; P97, that there is never a gap.

Cause: `reconcile_catalog` (crates/router/src/ddl/vouching/catalog.rs) adopts entries that name a group without listing that group. Streams seem to read only those listed.

With CONTROL=1 the survivor knows of g2, and misses only the move. Release 0.3.0 adopts nothing, and fails the write.
"""
import pymongo

from _cluster import Cluster, run
from _streams import outcome
from _unlisted_group import forget_an_added_group


def first_event(pallets):
    with pymongo.timeout(15), pallets.watch() as stream:
        for key in (20, -1):
            pallets.insert_one({"_id": key})
        return stream.next()["documentKey"]["_id"]


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        pallets = forget_an_added_group(cluster)
        first = outcome(lambda: first_event(pallets))
        return first == -1, f"after inserts of 20 and then -1, the stream began with {first}"


run(finding)
