"""`migrate` and `import` into a sharded MongoDB drop the shard key's index of every collection that is sharded by hashed `_id`, so MongoDB can move none of its chunks.

A collection is sharded by `{_id: "hashed"}`, which the manual calls a sound default. Nobody drops any index. It is migrated to MongoDB, and exported and imported there
too. Both exit 0 with no warning. Neither copy has `_id_hashed`, and `moveChunk` fails, so MongoDB can neither balance them nor drain a shard.

Promises broken: P115 and P119, that shard keys and indexes are carried either way. The build before e17ee29f leaves the index.

Cause: Waybill lists no index for a hashed `_id`, and `drop_unlisted_key_index` (crates/backup/src/definition.rs) takes that for one that was dropped.

With CONTROL=1 the key is another field, hashed.
"""
import contextlib
import os
import subprocess

import pymongo
from pymongo.errors import OperationFailure

from _cluster import Cluster, require, run
from _files import tool
from _streams import IS_CONTROL, Migration

FIELD = "plate" if IS_CONTROL else "_id"


def start(stack, program, port, *flags):
    argv = [os.path.join(os.environ["MONGODB_BIN"], program), "--bind_ip", "127.0.0.1", "--port", str(port), "--nounixsocket", *flags]
    process = subprocess.Popen(argv, stdout=subprocess.DEVNULL)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return pymongo.MongoClient("127.0.0.1", port, directConnection=True)


def sharded_mongodb(stack, cluster):
    """Gives the connection string of two shards, one of which is the config server."""
    sets = []
    for name, role, port in (("config", "--configsvr", cluster.port + 8), ("other", "--shardsvr", cluster.port + 9)):
        os.mkdir(folder := os.path.join(cluster.temp, name))
        node = start(stack, "mongod", port, role, "--replSet", name, "--dbpath", folder, "--wiredTigerCacheSizeGB", "0.25", "--oplogSize", "50")
        node.admin.command("replSetInitiate", {"_id": name, "members": [{"_id": 0, "host": f"127.0.0.1:{port}"}]})
        require(lambda node=node: node.admin.command("hello")["isWritablePrimary"], "MongoDB's election")
        sets.append(f"{name}/127.0.0.1:{port}")
    router = start(stack, "mongos", cluster.port + 10, "--configdb", sets[0])
    router.admin.command("transitionFromDedicatedConfigServer")
    router.admin.command("addShard", sets[1])
    return f"mongodb://127.0.0.1:{cluster.port + 10}/"


def refusal_to_move(client, database):
    uuid = client.config.collections.find_one({"_id": f"{database}.pallets"})["uuid"]
    chunk = client.config.chunks.find_one({"uuid": uuid, "shard": "other"})
    try:
        client.admin.command("moveChunk", f"{database}.pallets", bounds=[chunk["min"], chunk["max"]], to="config")
    except OperationFailure as error:
        return f"{database} has the indexes {sorted(client[database].pallets.index_information())}, and a move fails: {error.details['errmsg'][:160]}"
    return None


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster, contextlib.ExitStack() as stack:
        uri, source, dump = sharded_mongodb(stack, cluster), cluster.client(), os.path.join(cluster.temp, "dump")
        for database in ("imported", "migrated"):
            source.admin.command("shardCollection", f"{database}.pallets", key={FIELD: "hashed"})
            source[database].pallets.insert_many({FIELD: key} for key in range(100))
        assert (done := tool(cluster.uri, "export", "--db", "imported", "--out", dump)).returncode == 0, done.stderr
        assert (done := tool(uri, "import", "--from", dump)).returncode == 0, done.stderr
        migration = Migration(cluster.uri, uri, cluster.temp)
        assert migration.run("--collection", "migrated.*", "--cut-over") == 0, migration.output()
        refusals = [it for database in ("imported", "migrated") if (it := refusal_to_move(pymongo.MongoClient(uri), database))]
        return bool(refusals), "; ".join(refusals) or "MongoDB can move the chunks of both copies"


run(finding)
