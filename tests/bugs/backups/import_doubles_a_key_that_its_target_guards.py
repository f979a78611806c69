"""An import of a sharded collection's dump silently gives two documents a key that the target guards, and exits 0.

The target is empty at the start. It has a caseless collation or an index with `prepareUnique` that the dumped collection lacked, and the dump breaks
that rule. Or both have the rule, and an application takes one of the dump's keys while the import runs.

Promise broken (docs/start/import-export.md): "A bad record is reported with its position, whether it cannot be read or the cluster refuses it".

Cause: `Load::insert` in crates/backup/src/exchange/load.rs sent a refused document again with `allowTwins`, which checks neither kind of key.
That is right only if the key's holder came from the dump, and the dumped collection had the same rule."""
import os
from concurrent.futures import ThreadPoolExecutor

from _cluster import Cluster, require, run, shard_by_range
from _files import tool
from _late_messages import Gate, Relay

PALLET = {"_id": "a", "warehouse": 1, "bay": 1}
RIVALS = {"collation": {"_id": "A", "warehouse": 1, "bay": 2}, "prepared": {"_id": "b", "warehouse": 1, "bay": 1}}


def make(database, rule):
    database.create_collection("pallets", **({"collation": {"locale": "en", "strength": 2}} if rule == "collation" else {}))
    if rule == "prepared":
        database.pallets.create_index([("warehouse", 1), ("bay", 1)], prepareUnique=True)
    database.client.admin.command("shardCollection", database.pallets.full_name, key={"warehouse": 1}, collation={"locale": "simple"})


def imported(cluster, link, rule, is_dumped):
    """The exit status, and how many documents hold the key."""
    database = cluster.client()[f"{rule}-{is_dumped}"]
    pallets, dump = database.pallets, os.path.join(cluster.temp, database.name)
    if is_dumped:
        make(database, rule)
        pallets.insert_one(PALLET)
    else:
        shard_by_range(database.client, pallets.full_name, "warehouse", 2)
        pallets.insert_many([PALLET, RIVALS[rule], PALLET | {"warehouse": 2}])
    assert tool(cluster.uri, "export", "--db", database.name, "--out", dump).returncode == 0
    pallets.drop()
    make(database, rule)
    with ThreadPoolExecutor(1) as pool:
        link.gate.shut_at(b"\x02insert\0")
        importing = pool.submit(tool, f"mongodb://{link.address}/", "import", "--from", dump)
        require(link.gate.has_shut.is_set, "the import's insert")
        if is_dumped:
            pallets.insert_one(RIVALS[rule])
        link.gate.open()
        return importing.result().returncode, pallets.count_documents({"warehouse": 1})


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster:
        link = Relay(cluster.port + 10, f"127.0.0.1:{cluster.port}", Gate())
        seen = [imported(cluster, link, rule, is_dumped) for is_dumped in (False, True) for rule in RIVALS]
        return seen != [(1, 1)] * 4, f"the imports' exit statuses, and the numbers of documents with the key, are {seen}"


run(finding)
