"""A collection's key was refined, and a standby was then copied, both on 0.5.0. Both clusters are upgraded and finalised, and the new follower runs.
After a planned switch, racing upserts that give the first shard key each insert a document. On the source they made one.

Promises broken: racing upserts that give the shard key make one document; the changelog's "standbys keep a refined key's history", with no step under "Upgrading".

Cause: the earlier keys reach a standby only with `shardCollection`, in a copy. The follower never compares those of a collection that it has already,
and nothing else can give them to one.

WAYBILL_LAST names a build of 0.5.0. With CONTROL=1 the standby is first copied after the upgrade."""
import collections
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

from _cluster import BINARY, require, run
from _standbys import promote
from _upgrades import LAST, begun_on, stop_and_start

IS_CONTROL = os.environ.get("CONTROL") == "1"
NAMESPACE, KEY, WORKERS, DAYS = "freight.invoices", {"customer": 1, "_id": "hashed"}, 6, 60


def doubled_days(cluster, first):
    """Gives each group half of customer 7 first."""
    client, middle = cluster.client(), {"customer": 7, "_id": 0}
    client.admin.command("balancerStop")
    if not client.config.chunks.find_one({"min": middle}):
        client.admin.command("split", NAMESPACE, middle=middle)
    client.admin.command("moveRange", NAMESPACE, max=middle, toShard="g0")
    client.admin.command("moveRange", NAMESPACE, min=middle, toShard="g1")
    barrier, days = threading.Barrier(WORKERS), range(first, first + DAYS)

    def work(_):
        with cluster.client() as own:
            for day in days:
                barrier.wait(60)
                own.freight.invoices.update_one({"customer": 7, "day": day}, {"$inc": {"parcels": 1}}, upsert=True)

    with ThreadPoolExecutor(WORKERS) as pool:
        list(pool.map(work, range(WORKERS)))
    found = client.freight.invoices.find({"day": {"$in": list(days)}})
    return sum(count > 1 for count in collections.Counter(it["day"] for it in found).values())


def follow(binary, source, standby):
    follower = subprocess.Popen([binary, "standby", "follow", "--from", source.uri, "--to", standby.uri])
    try:
        far = standby.client()
        require(lambda: far.admin.command("standbyStatus")["state"] == "following", "the first copy", 120)
    except BaseException:
        follower.kill()
        raise
    return follower


def finding() -> tuple[bool, str]:
    assert LAST, "WAYBILL_LAST must name a build of 0.5.0"
    with begun_on(LAST, groups=2, cache_mib=64) as source, begun_on(LAST, groups=2, cache_mib=64, port_offset=20) as standby:
        client = source.client()
        client.admin.command("shardCollection", NAMESPACE, key={"customer": 1})
        client.freight.invoices.insert_many({"customer": 7} for _ in range(100))
        client.freight.invoices.create_index(list(KEY.items()))
        client.admin.command("refineCollectionShardKey", NAMESPACE, key=KEY)
        if not IS_CONTROL:
            follow(LAST, source, standby).kill()
        for cluster in (standby, source):
            stop_and_start(cluster)
            cluster.cli("finalize")
        follower = follow(BINARY, source, standby)
        try:
            before = doubled_days(source, 0)
            promotion = promote(standby, "--planned")
            assert before == 0 and promotion.returncode == 0, (before, promotion.stderr)
        finally:
            follower.kill()
        after = doubled_days(standby, DAYS)
    return after > 0, f"of {DAYS} days, none had several summaries on the source, and {after} had after the switch"


run(finding)
