"""Repeating a conversion that left a unique copy drops that copy first, so duplicates get in, and then it fails with no unique index left.

`code_1.conversion` is all that keeps the codes unique. Release 0.3.0 leaves that when its router dies, and this build does, with `ok`, when a router of 0.3.0 finishes
its conversion. Here it is made by `createIndexes`, as a restore makes it. Clients keep sending a code that is taken, and are refused. The operator runs `collMod` with
`unique: true` again, which on 0.3.0 finishes the job. Duplicates are acknowledged, the command fails with 359, and the copy is gone. The control runs no `collMod`.

Promises broken: P59 (accepted unique indexes hold) and P22 (a refused change does not happen).

Cause: `make_unique` in crates/router/src/ddl/unique.rs calls `drop_spares`, and tells the groups, before `begin_conversion` has the index refuse duplicates."""
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, run
from _plans import IS_CONTROL, indexes, is_refused

ROUNDS, WRITERS = 10, 4


def convert_beside_duplicates(parcels):
    parcels.create_index("code")
    parcels.create_index("code", name="code_1.conversion", unique=True)
    parcels.insert_one({"code": 7})
    stop = threading.Event()

    def write():
        while not stop.is_set():
            is_refused(lambda: parcels.insert_one({"code": 7}))

    with ThreadPoolExecutor(WRITERS) as pool:
        for _ in range(WRITERS):
            pool.submit(write)
        try:
            time.sleep(0.2)
            return not IS_CONTROL and is_refused(lambda: parcels.database.command("collMod", parcels.name, index={"name": "code_1", "unique": True}))
        finally:
            stop.set()


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        freight = cluster.client().freight
        for number in range(ROUNDS):
            parcels = freight[f"parcels{number}"]
            has_failed = convert_beside_duplicates(parcels)
            if (count := parcels.count_documents({})) > 1:
                unique = [name for name, index in indexes(parcels).items() if index.get("unique")]
                return True, f"in round {number + 1} collMod {'failed' if has_failed else 'succeeded'}, {count} documents share a code, and the unique indexes are {unique}"
        return False, f"no duplicate got in, in {ROUNDS} rounds"


run(finding)
