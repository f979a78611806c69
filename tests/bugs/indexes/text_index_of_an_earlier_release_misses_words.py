"""A text index that release 0.3.0 made misses words after any upgrade, though 0.4.0 has finalised the cluster since.

0.3.0 did not part words at a soft hyphen or a katakana middle dot, and an index keeps the rules that made it. `finalize` should build it again while it serves.
Here clients write and search throughout, and a primary is killed during the build. A partial index with a geospatial filter, and a capped collection's, are rebuilt beside it.

WAYBILL_OLD names 0.3.0, and WAYBILL_FORMER 0.4.0. With CONTROL=1 the words have spaces between them."""
import itertools
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from pymongo.errors import OperationFailure

from _cluster import BINARY, require, run
from _upgrades import FORMER, old_cluster, stop_and_start

COUNT, PLAN_KILLED = 60_000, 175
JOINED = "frozen herring" if os.environ.get("CONTROL") == "1" else "frozen\u30fbherring"
MEETS = {"way": {"$geoIntersects": {"$geometry": {"type": "LineString", "coordinates": [[6, 48], [6, 50]]}}}}


def claim(number):
    way = {"type": "LineString", "coordinates": [[10, 51], [6, 48 + (1 + number // 4000 % 15) / 8]]}
    rare = {"note": f"{JOINED} marked", "way": way} if number % 4000 == 0 else {"note": f"crate {number} of salted cod"}
    return {"_id": number, "lanes": 2, **rare}


def found(claims, word):
    return len(list(claims.find({"$text": {"$search": word}})))


def write_and_search(claims, stop):
    """Gives how many claims it has added."""
    for added in itertools.count():
        if stop.is_set():
            return added
        claims.insert_one({"_id": COUNT + added, "note": f"late\u30fbtrout new{added}"})
        try:
            counts = found(claims, "marked"), found(claims, f"new{added}"), len(list(claims.find({"lanes": 2, **MEETS}, hint="lanes_1")))
            assert counts == (COUNT // 4000, 1, COUNT // 4000), counts
        except OperationFailure as error:
            assert error.code == PLAN_KILLED, error


def finding():
    assert FORMER, "WAYBILL_FORMER must name a build of 0.4.0"
    with old_cluster(groups=2, cache_mib=64) as cluster, ThreadPoolExecutor(2) as pool:
        client, stop = cluster.client(), threading.Event()
        claims, scans = client.freight.claims, client.freight.create_collection("scans", capped=True, size=1 << 20)
        client.admin.command("shardCollection", claims.full_name, key={"_id": "hashed"})
        claims.insert_many(map(claim, range(COUNT)), ordered=False)
        claims.create_index([("note", "text")])
        claims.create_index("lanes", partialFilterExpression=MEETS, **{"global": True})
        scans.insert_many({"_id": id, "bay": 1} for id in "kcta")
        scans.create_index("bay")
        cluster.binary = FORMER
        cluster.cli("restart")
        cluster.cli("finalize")
        cluster.binary = BINARY
        stop_and_start(cluster)
        listed = claims.index_information()
        load = pool.submit(write_and_search, claims, stop)
        try:
            finalizing = pool.submit(cluster.cli, "finalize")
            require(lambda: client.admin.command("clusterVersion")["version"] > 31, "the version to rise")
            cluster.kill_primary("g0")
            finalizing.result()
        finally:
            stop.set()
        wanted = {"herring": COUNT // 4000, "trout": load.result(), "order": "kcta", "valid": True, "listed": True}
        seen = {word: found(claims, word) for word in ("herring", "trout")} | {"order": "".join(it["_id"] for it in scans.find({"bay": 1}))}
        seen |= {"valid": client.freight.command("validate", "claims")["valid"], "listed": claims.index_information() == listed}
        return seen != wanted, f"after finalize there is {seen}, for {wanted}"


run(finding)
