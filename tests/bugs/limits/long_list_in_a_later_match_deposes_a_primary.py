"""One aggregation over a hundred small documents deposes its group's primary, and often the successor too. No fault is needed.

It counts the pallets that are not on a list of 550,000 numbers, in no order, in a command of 7 MB:

    [{$unwind: "$pallets"}, {$match: {pallets: {$nin: [...]}}}, {$count: "n"}]

It passes the limit on work. But the primary falls silent for over an election's timeout, and the query fails with `RequestStoppedPrimary`.
Any reader can send it. It takes about two seconds of the primary's processor. The same list, sorted, deposes nobody.
On a busy machine 300,000 ObjectIds can do it, even in the filter of a plain `find` or `updateOne`.

Promise broken: P38 (docs/reference/guarantees.md), that large requests depose no primary.

Cause: a later `$match` goes to the group as `Yield::Partial`, and one page parses those stages twice without a break: in `Yield::needs`
(crates/protocol), for `Search::new`, and again in `page` (crates/shard/src/serve/read.rs). Each parse sorts the list, on a budget of its own,
and (a guess) sorting takes longer than it is charged for."""
import os
import random
import time

import bson
from bson.raw_bson import RawBSONDocument
from pymongo.errors import OperationFailure

from _cluster import Cluster, run

IS_CONTROL = os.environ.get("CONTROL") == "1"
TRIES, IDS = 4, 550_000


def finding():
    listed = random.Random(1).sample(range(1000, 2**31), IDS)
    match = RawBSONDocument(bson.encode({"pallets": {"$nin": sorted(listed) if IS_CONTROL else listed}}))
    with Cluster(groups=1, cache_mib=64) as cluster:
        trucks, answers = cluster.client(timeoutMS=60_000).freight.trucks, []
        trucks.insert_many({"_id": id, "pallets": [id]} for id in range(100))
        before = cluster.term("g0")
        while len(answers) < TRIES and cluster.term("g0") == before:
            try:
                answers.append(next(trucks.aggregate([{"$unwind": "$pallets"}, {"$match": match}, {"$count": "n"}])))
            except OperationFailure as error:
                answers.append(error.code)
            time.sleep(0.5)
        elections = cluster.term("g0") - before
    return elections > 0, f"{elections} elections; the queries gave {answers}"


run(finding)
