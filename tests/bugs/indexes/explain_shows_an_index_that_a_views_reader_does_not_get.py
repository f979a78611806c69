"""For a user who may read a view and its collection, but not one that it joins, `explain` shows one key read in one group. The query scans the whole collection, in every group.

`billed` joins `shipments` to `rates`. Its reader asks for one shipment by its shard key, and `explain` says that only g0 is asked. But while g1 is away the query
does not answer. In 0.3.0 it did. With CONTROL=1 the reader may read `rates` too.

Promises broken: P82 (`explain` shows the plan that really ran, and only the groups asked). docs/operate/security.md denies indexes only to a reader with no right to the view's collection.

Cause: 828500f8 gave such a reader the barrier in `stages_of_view`. `explained`, in crates/router/src/read/explained.rs, still asks only `sees_beneath`, and plans `view.stages` without it."""
from _cluster import paused, run, shard_by_range
from _logins import GuardedCluster, attempt
from _roles import IS_CONTROL


def finding():
    with GuardedCluster(groups=2, cache_mib=64) as cluster:
        freight = cluster.root.freight
        shard_by_range(cluster.root, "freight.shipments", "_id", 50)
        for name in ("shipments", "rates"):
            freight[name].insert_many({"_id": id} for id in range(100))
        cluster.root.admin.command("moveCollection", "freight.rates", toShard="g0")
        join = {"from": "rates", "localField": "_id", "foreignField": "_id", "as": "rate"}
        freight.command("create", "billed", viewOn="shipments", pipeline=[{"$lookup": join}, {"$unwind": "$rate"}])
        readable = ["billed", "shipments"] + ["rates"] * IS_CONTROL
        freight.command("createRole", "reader", roles=[], privileges=[{"resource": {"db": "freight", "collection": it}, "actions": ["find"]} for it in readable])
        reader = cluster.user("reader", "reader@freight").freight
        assert reader.billed.find_one({"_id": 7})
        explained = reader.command("explain", {"find": "billed", "filter": {"_id": 7}})
        asked = [it["shardName"] for it in explained.get("queryPlanner", {}).get("winningPlan", {}).get("shards", [])]
        with paused([node["pid"] for node in cluster.nodes("g1")]):
            answer = attempt(lambda: list(reader.billed.find({"_id": 7}, max_time_ms=4000)))
        return asked == ["g0"] and isinstance(answer, Exception), f"explain names {asked}; with g1 paused the query gave {str(answer)[:60]}"


run(finding)
