"""Two clients set up one empty collection at once. One makes its index on `seal` unique with `collMod`, and the other shards it by `depot`.

Either refuses the other if it comes first (72), but when they overlap both are acknowledged. The sharded collection then lists a unique
index that does not begin with its shard key, and stores the same seal once in each group. Every backup of the cluster exits 1 from then on,
and `waybill restore` refuses it whole. With CONTROL=1 the second command waits for the first's answer.

Promises broken: P59 (accepted unique indexes hold everywhere, and weaker ones are refused), and P106 (a restore reproduces a backup).

Cause: `index_for_shard_key`, in crates/catalog/src/indexes.rs, judges an index by `spec`, and not by `enforced_spec`, so it overlooks a
conversion that has begun. `shard_in_place` waits for builds and asks again, but an empty collection goes by `begin_sharding`, which does not.
0.3.0 does not have it, since its unique copy was an index like any other.

A conversion that has ended no longer refuses the sharding, since its index can span groups. So both may be acknowledged, and the index must then hold."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from pymongo.errors import OperationFailure

from _backups import IS_CONTROL, waybill
from _cluster import Cluster, run

ROUNDS = 300


def succeeds(action, *arguments, **options):
    try:
        action(*arguments, **options)
        return True
    except OperationFailure:
        return False


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, cluster.client() as client, ThreadPoolExecutor() as pool:
        both = 0
        for number in range(ROUNDS):
            pallets = client.freight[f"pallets{number}"]
            pallets.create_index("seal")
            converted = pool.submit(succeeds, client.freight.command, "collMod", pallets.name, index={"name": "seal_1", "unique": True})
            if IS_CONTROL:
                converted.result()
            time.sleep(number % 20 / 4000)
            is_sharded = succeeds(client.admin.command, "shardCollection", pallets.full_name, key={"depot": "hashed"})
            if converted.result() and is_sharded and pallets.index_information()["seal_1"].get("unique"):
                stored = sum(succeeds(pallets.insert_one, {"depot": depot, "seal": "A1"}) for depot in range(30))
                if stored != 1:
                    return True, f"in round {number + 1} both were acknowledged; {stored} pallets have one unique seal"
                both += 1
        backup = waybill("backup", "--uri", cluster.uri, "--out", os.path.join(cluster.temp, "backup"))
        return backup.returncode != 0, f"the index held in all {both} of {ROUNDS} rounds that left it sharded and unique; a backup exits {backup.returncode}"


run(finding)
