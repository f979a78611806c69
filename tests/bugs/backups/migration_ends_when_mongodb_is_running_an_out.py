"""`migrate` exits 1 whenever it lists the source's collections while MongoDB is running a `$out`.

It lists them when it starts, every 30 s, and after any drop or rename. Here a report is being written with `$out` when the application drops a scratch collection.
The migration ends with "cannot carry shop.tmp.agg_out...: BSON field 'create.temp' is an unknown or repeated field". It cannot be started again until the report
has finished, and `--check` tells the operator to exclude a name that is different each time. If a long report outlasts the oplog, the whole copy must begin again.

Promise: P119. It copies "while it serves", and "a collection that is ... replaced by `$out` is copied again" (docs/start/migrating.md).

Cause: `Selection::includes` in crates/backup/src/migrate/survey.rs takes MongoDB's temporary collection for one to carry, with its option `temp: true`.

With CONTROL=1 the report uses `$merge`.
"""
import contextlib
import threading

from pymongo.errors import PyMongoError

from _cluster import Cluster, require, run
from _streams import IS_CONTROL, Migration, Mongod


def report(shop):
    with contextlib.suppress(PyMongoError):  # It is still running when MongoDB is stopped.
        shop.invoices.aggregate([{"$merge" if IS_CONTROL else "$out": "report"}])


def finding():
    with Mongod(periodicNoopIntervalSecs=1, enableTestCommands=1) as source, Cluster(groups=1) as target:
        shop, new = source.client().shop, target.client().shop
        shop.invoices.insert_many({"_id": n} for n in range(100))
        shop.scratch.insert_one({})
        migration = Migration(source.uri, target.uri, target.temp)
        with migration.following() as process:
            # This stands for a report that takes a while.
            stage = f"hangWhileBuildingDocumentSource{'Merge' if IS_CONTROL else 'Out'}Batch"
            shop.client.admin.command("configureFailPoint", stage, mode="alwaysOn")
            threading.Thread(target=report, args=(shop,), daemon=True).start()
            shop.client.admin.command("waitForFailPoint", stage, timesEntered=1, maxTimeMS=30_000)
            shop.scratch.drop()
            require(lambda: "scratch" not in new.list_collection_names(), "the drop to be carried")
            shop.invoices.insert_one({"_id": "later"})
            require(lambda: process.poll() is not None or new.invoices.find_one("later"), "the next write to be carried")
            if process.poll() is None:
                return False, "the migration goes on following"
            return True, f"the migration exited {process.returncode}: {migration.last_words()}"


run(finding)
