"""A `shardCollection` with `unique: true` meets a long outage of the collection's group, and fails with an unknown outcome. The
collection is then never sharded, but it keeps the unique index that was begun for the key.

Either outcome would do: sharded and indexed, or neither. The command waits a minute for the group, so its router's clock is made to
run fast. Needs libfaketime.

Cause: `withdraw_key` (crates/router/src/ddl/ranges.rs) takes back the key but not the index's build, which any router then finishes."""
import contextlib
import glob
import os
import time
from unittest import mock

from _cluster import Cluster, run
from _late_messages import Background, SlowRouter
from _outages import electing

SPEEDUP = 6
SETTLING_S = 5


def finding():
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketime.so.1")
    with Cluster(groups=2, cache_mib=128) as cluster, contextlib.ExitStack() as stack:
        client = cluster.client()
        pallets = client.freight.pallets
        pallets.insert_many({"_id": id, "port": id} for id in range(100))
        client.admin.command("moveCollection", "freight.pallets", toShard="g1")
        with mock.patch.dict(os.environ, LD_PRELOAD=library, FAKETIME=f"+0 x{SPEEDUP}"):
            slow = stack.enter_context(SlowRouter(cluster))
        slow.gate.shut_at(b"building\0\1")
        sharding = Background(lambda: slow.client.admin.command("shardCollection", "freight.pallets", key={"port": 1}, unique=True))
        if not slow.gate.wait_until_shut(sharding):
            raise RuntimeError("shardCollection was not held up")
        with electing(cluster, "g1"):
            slow.gate.open()
            sharding.outcome(90)
        time.sleep(SETTLING_S)
        indexes = list(pallets.index_information())
        is_sharded = bool(client.config.collections.find_one({"_id": "freight.pallets"}))
        return not is_sharded and "port_1" in indexes, f"the collection is {'' if is_sharded else 'not '}sharded, and has {indexes}"


run(finding)
