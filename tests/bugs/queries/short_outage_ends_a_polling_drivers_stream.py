"""A pause of six seconds in all the nodes ends a change stream for good, if its driver polls the routers or has `loadBalanced=true`. In 0.3.0 the stream waits, and goes on.

The application is the manual's loop, `for event in stream`. Drivers poll by default on AWS Lambda and the like. Java's, Node's and Go's streams were seen to end too.

Promise broken: docs/develop/change-streams.md, by which, while a group has no primary, "all streams return empty batches, and then go on". CHANGELOG.md says only that a cut-off router's
stream fails so that "its driver goes on through another". It names no break for the case in which there is no other.

Cause: since 3bbd16e9 a cut-off router fails a stream's `getMore`. A driver resumes once. One that streams has seen `hello` fail, and waits for a router that is well. These know
nothing of that, so they send their one `aggregate` at once, to a router that is as cut off, and which fails it at once too.

A resumption now waits, which cures the polling driver here. The load-balanced one still ends, since its new connection's `hello` fails.

CONTROL=1 leaves out the pause."""
import os
import threading
import time

import pymongo

from _cluster import Cluster, paused, poll, run


def follow(stream, name, outcomes):
    try:
        outcomes[name] = stream.next()["operationType"]
    except pymongo.errors.PyMongoError as error:
        outcomes[name] = f"ended: {str(error)[:50]}"


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        uris = {"polling": f"{cluster.uri}?serverMonitoringMode=poll", "load-balanced": f"mongodb://127.0.0.1:{cluster.port}/?loadBalanced=true"}
        nodes, outcomes = [node["pid"] for node in cluster.processes(kind="node")], {}
        cluster.client().freight.pallets.insert_one({})
        for name, uri in uris.items():
            threading.Thread(target=follow, args=(pymongo.MongoClient(uri).freight.pallets.watch(), name, outcomes), daemon=True).start()
        with paused([] if os.environ.get("CONTROL") == "1" else nodes):
            time.sleep(6)
        time.sleep(3)
        cluster.client().freight.pallets.insert_one({})
        poll(lambda: len(outcomes) == len(uris), 20)
        seen = dict(outcomes)
    return seen != dict.fromkeys(uris, "insert"), f"after a pause of the nodes and an insert: {seen}"


run(finding)
