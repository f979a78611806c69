"""In a new time series, a writer with one fixed order of names deletes what it meant to spare, and gets an error for a write that stands.

Its metaField has a list of probes, each at a `{site, bay}`. Every command spells that value just as it was inserted.
1. `deleteMany` of those with a probe that is at neither of two places, by `$elemMatch` and `$nor`, deletes them all.
2. `findAndModify` of one probe, with the projection `probes.$`, matches and writes, and then fails with "positional
   operator couldn't find a matching element". So does a sorted `find`, though an unsorted one works.

Promise: "a value that a command's filter ... asks that field to equal" is sorted too (docs/reference/compatibility.md); P84.
Cause: `MetaField::role_within` (document/src/series.rs) has no case for `$and`, `$or` or `$nor` within `$elemMatch`. And a
router that projects by itself does so with the filter as it was before `Binding::bind`. Both came with efb7737d, and 0.3.0
has neither. CONTROL=1 spells the names in sorted order.
"""
import datetime
import os

from _cluster import Cluster, run
from pymongo.errors import OperationFailure


def place(bay):
    return {"bay": bay, "site": "oslo"} if os.environ.get("CONTROL") else {"site": "oslo", "bay": bay}


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        readings = cluster.client().fleet.create_collection("readings", timeseries={"timeField": "at", "metaField": "unit"})
        now, wrong = datetime.datetime.now(datetime.UTC), []
        readings.insert_many({"at": now, "unit": {"probes": [{"place": place(bay)}]}} for bay in range(3))

        match, projection = {"unit.probes.place": place(0)}, {"unit.probes.$": 1}
        requests = {
            "a sorted find": lambda: readings.find_one(match, projection, sort=[("at", -1)]),
            "findAndModify": lambda: readings.find_one_and_update(match, {"$inc": {"checks": 1}}, projection),
        }
        for name, request in requests.items():
            try:
                request()
            except OperationFailure as error:
                wrong.append(f"{name} got {error.code}, with {readings.count_documents({'checks': 1})} written")

        elsewhere = {"$elemMatch": {"$nor": [{"place": place(0)}, {"place": place(1)}]}}
        if (deleted := readings.delete_many({"unit.probes": elsewhere}).deleted_count) != 1:
            wrong.append(f"deleteMany took {deleted} measurements, not 1")
        return bool(wrong), "; ".join(wrong) or "every filter found the value as it was written"


run(finding)
