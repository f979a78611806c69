"""`restore --lost-group` brings back, in silence, documents that the group's successor deleted in its first moments of service.

Applications keep running while g1 is lost and formed again. Each writes a pallet afresh, and then deletes it. The successor serves them before `addShard` has turned recording on.
The restore exits 0 with no warning, and pallets whose deletion was acknowledged by disks that are all still well are back.

Promises broken: P1; and docs/operate/backups.md: "It was deleted after the loss was accepted: it stays deleted". Routers take no answer from a successor until then.

Cause: `add_shard` in crates/wire/src/commands/sharding.rs calls `keep_deletions` only after `add_group_again` has let the successor serve. The note's time is later still,
so `Deletions::cover` finds nothing missing."""
import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from pymongo.errors import PyMongoError

from _backups import IS_CONTROL, back_up, last_line, restore
from _cluster import Cluster, require, run
from _losses import lose
from _outages import one_warehouse_each

PALLETS = 20_000


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        client = cluster.client(retryWrites=False)
        one_warehouse_each(client, "freight.pallets", groups=2)
        pallets = client.freight.pallets
        pallets.insert_many({"_id": number, "warehouse": 1} for number in range(PALLETS))
        backup = back_up(cluster)
        numbers, deleted, begun, ended = itertools.count(), [], threading.Event(), threading.Event()

        def work():
            begun.wait()
            while not ended.is_set():
                pallet = {"_id": next(numbers), "warehouse": 1}
                try:
                    pallets.replace_one(pallet, pallet, upsert=True)
                    if pallets.delete_one(pallet).deleted_count:
                        deleted.append(pallet["_id"])
                except PyMongoError:
                    time.sleep(0.005)

        class Operator:
            """Lets the applications go once the group has been formed again."""

            def command(self, name, *arguments, **options):
                if name == "addShard" and not IS_CONTROL:
                    begun.set()
                    time.sleep(0.3)
                return client.admin.command(name, *arguments, **options)

        with ThreadPoolExecutor(16) as pool:
            try:
                for _ in range(16):
                    pool.submit(work)
                lose(cluster, SimpleNamespace(admin=Operator()), "g1", stack)
                begun.set()
                require(lambda: len(deleted) > 300, "deletions")
            finally:
                ended.set()
                begun.set()
        done = restore(cluster, backup, "--lost-group", "g1")
        assert pallets.find_one({"_id": PALLETS - 1}), last_line(done)
        back = pallets.count_documents({"_id": {"$in": deleted}})
        return back and not done.returncode, f"the successor acknowledged {len(deleted)} deletions; the restore exits {done.returncode} and brings back {back} of them"


run(finding)
