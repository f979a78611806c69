"""`promote` takes a source for lost when only the routers that the follower's URI names are down, and both clusters then take writes.

The follower was given one of the source's two routers. That router's machine dies, the lag alert fires, and the operator runs the plain
`promote`, relying on the manual: if any of the source answers, it is stopped and drained. Every group and the other router are well, and
applications write through it. The command exits 0, the source goes on, and what it has acknowledged is not in the new cluster. The same
follows if routers have been added or replaced since the follower began.

Promise: "If any of the source answers after all, the command stops its writes for good" (docs/operate/standby.md), P192. The manual does not
ask for a URI with every router. The rule is: "If any part of the source answers, it is not lost."

Cause: `OldSource::reach` in crates/backup/src/backup/standby/old_source.rs probes only the hosts of the connection strings. `take_over` stores
no others, though the source's catalog lists its routers.

CONTROL=1 gives the follower both routers.
"""
import os
import signal

import pymongo
from _cluster import Cluster, require, run
from _standby_following import following
from _standbys import promote


def finding():
    with Cluster(groups=1, cache_mib=64) as source, Cluster(groups=1, port_offset=20, cache_mib=64) as standby:
        near, far = pymongo.MongoClient("127.0.0.1", source.port + 1), standby.client()
        near.freight.parcels.insert_one({})
        require(lambda: len(near.admin.command("standbyStatus").get("routers", source.routers())) == 2, "the new routers to be listed")
        uri = source.uri if os.environ.get("CONTROL") == "1" else f"mongodb://127.0.0.1:{source.port}/"
        with following(uri, standby.uri, near, far):
            os.kill(source.routers()[0]["pid"], signal.SIGKILL)
            near.freight.parcels.insert_many({} for _ in range(100))
            promotion = promote(standby)
        if promotion.returncode:
            return False, f"the promotion failed: {promotion.stderr.splitlines()[-1]}"
        held = far.freight.parcels.count_documents({})
        far.freight.parcels.insert_one({})
        try:
            near.freight.parcels.insert_one({})
        except pymongo.errors.OperationFailure as error:
            assert error.code == 371, error
            return held != 101, f"the source was stopped, and the new cluster has {held} of 101 documents"
        return True, f"promote exits 0, both clusters take writes, and the new one has {held} of the 101 documents that were acknowledged before it"


run(finding)
