"""When a filter gives an `_id`, and the one match has arrays in two of the sort's fields, Waybill and MongoDB 6.0.5 disagree on whether to refuse the sort.
No wrong document is returned. But these two cases were not among the differences that P39 of docs/start/promises.md allowed.

Cause: MongoDB skips the sort only for a bare `_id`. Waybill skips it for any lookup of one `_id`, and sorts if several groups may have a match."""
from _answers import REFUSED, answer, find
from _cluster import Cluster, run, shard_by_range

PARALLEL, SORT = {"_id": 0, "site": 0, "a": [3, 3], "b": [1, 2]}, {"a": 1, "b": 1}


def finding():
    with Cluster(groups=2, cache_mib=128) as cluster:
        db = cluster.client().freight
        shard_by_range(db.client, "freight.sharded", "site", 1)
        for name in ("plain", "sharded"):
            db[name].insert_one(PARALLEL)
        delete = lambda db: db.sharded.find_one_and_delete({"_id": 0}, sort=list(SORT.items()))
        cases = [
            ("a find by _id and another field was not refused", find({"_id": 0, "a": 3}, on="plain", sort=SORT), REFUSED),
            ("a findAndModify by _id alone was refused", delete, PARALLEL),
        ]
        differences = [words for words, step, in_mongodb in cases if answer(db, step)[0] != in_mongodb]
        return bool(differences), "; ".join(differences) or "both sorts were answered as by MongoDB"


run(finding)
