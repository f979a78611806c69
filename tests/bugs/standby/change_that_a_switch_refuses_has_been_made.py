"""A change to a collection that a planned switch answers with `UserWritesBlocked` has been made, in both clusters. Sent again, it loses data.

Jobs rotate their logs by `renameCollection` with `dropTarget`: `today` becomes `yesterday`. One of them is under way when the source is
stopped, and gets error 371, for which the manual says "Write to the other cluster". But the rename was made, and was drained. The job repeats it
on the new cluster, where the logger has meanwhile begun a new `today`, and the day's log is dropped. No fault is needed. `collMod`,
`dropIndexes` and `dropRole` were seen to do the same.

Promise P28: a change to a collection happens once or never, as its answer says, and is unknown only after a timeout or a lost connection
(docs/reference/guarantees.md). Error 371 is a plain refusal (docs/reference/errors.md).

Cause: `confirm_definition` in crates/router/src/routing/mode.rs, which `define` in crates/wire/src/commands/standby.rs calls after the change
has succeeded, gives the same error as a refusal from before it began. A change that is cut off earlier says code 6, which means unknown.

It is a race, so the clusters switch to and fro up to eight times. CONTROL=1 lets the jobs pause until the source has been stopped.
"""
import os
import threading
import time

import pymongo
from _cluster import Cluster, require, run
from _standby_following import following
from _standbys import promote

JOBS = 8


def rotate(near, job, refused):
    """Its collection goes to and fro between two names."""
    if os.environ.get("CONTROL") == "1":
        require(lambda: near.admin.command("standbyStatus")["mode"] == "stopped", "the stop")
    old, new = f"today{job}", f"yesterday{job}"
    while True:
        try:
            near.logs[old].rename(new, dropTarget=True)
        except pymongo.errors.OperationFailure as error:
            return refused.extend([(old, new)] * (error.code == 371))
        old, new = new, old


def finding():
    with Cluster(groups=1, cache_mib=64) as source, Cluster(groups=1, port_offset=20, cache_mib=64) as standby:
        began, refusals = time.monotonic(), 0
        for _ in range(8):
            near, far, refused = source.client(), standby.client(), []
            for job in range(JOBS):
                near.logs[f"today{job}"].insert_many({} for _ in range(100))
            with following(source.uri, standby.uri, near, far):
                jobs = [threading.Timer(0.3, rotate, (near, job, refused)) for job in range(JOBS)]
                for job in jobs:
                    job.start()
                switch = promote(standby, "--planned")
                assert switch.returncode == 0, switch.stderr
                for job in jobs:
                    job.join()
            refusals += len(refused)
            for old, new in refused:
                if new in far.logs.list_collection_names():
                    far.logs[old].insert_one({})
                    far.logs[old].rename(new, dropTarget=True)
                    left = far.logs[new].count_documents({})
                    return True, f"a rename that got error 371 had been made on the new cluster; sent again there, it left {left} of 101 documents"
            if time.monotonic() - began > 90:
                break
            for client in (near, far):
                client.drop_database("logs")
            source, standby = standby, source
        return False, f"none of {refusals} refused renames had been made"


run(finding)
