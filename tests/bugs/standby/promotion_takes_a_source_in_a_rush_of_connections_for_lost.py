"""`promote` takes a healthy source for lost while its routers are full of connections, and both clusters then take writes.

A rush of clients on a slow network fills the source's routers to `connections_max`, and more keep arriving. New clients cannot connect, so the
source looks lost, and the operator runs the plain `promote`. The applications that are connected go on writing. A full router closes most new
connections without a word, `promote`'s among them. So it exits 0 without stopping the source, and lacks what that has acknowledged.

Promise: "If any of the source answers after all, the command stops its writes for good" (docs/operate/standby.md), P192. A client beyond
`connections_max` gets "error 264, naming the cause" (docs/reference/limits.md), which would count as an answer.

Cause: `deal` in crates/server/src/router/door.rs tells only 64 clients at a time why, and closes the rest. `answers` in
crates/client/src/probe.rs tries each host once, and takes a closed connection for silence.

CONTROL=1 leaves the rush out.
"""
import collections
import os
import socket
import threading
import time

import pymongo
from _cluster import Cluster, require, run
from _standby_following import following
from _standbys import promote

SEATS = 100


def rush(ports, over):
    """Each router gets 200 clients a second, which have yet to send their handshakes."""
    recent = collections.deque()
    early = [socket.create_connection(("127.0.0.1", port)) for port in ports for _ in range(SEATS)]
    while not over.wait(0.005):
        recent.extend(socket.create_connection(("127.0.0.1", port)) for port in ports)
        while len(recent) > 300 * len(ports):
            recent.popleft().close()
    for client in (*early, *recent):
        client.close()


def finding():
    with Cluster(groups=1, cache_mib=64, connections_max=SEATS) as source, Cluster(groups=1, port_offset=20, cache_mib=64) as standby:
        near, far, over = pymongo.MongoClient("127.0.0.1", source.port), standby.client(), threading.Event()
        near.freight.parcels.insert_one({})
        require(lambda: len(near.admin.command("standbyStatus").get("routers", source.routers())) == 2, "the new routers to be listed")
        with following(source.uri, standby.uri, near, far):
            if os.environ.get("CONTROL") != "1":
                threading.Thread(target=rush, args=([source.port + n for n in range(len(source.routers()))], over), daemon=True).start()
            time.sleep(1)
            promotion = promote(standby)
        try:
            if promotion.returncode:
                return False, f"the promotion failed: {promotion.stderr.splitlines()[-1]}"
            far.freight.parcels.insert_one({})
            near.freight.parcels.insert_one({})
        except pymongo.errors.OperationFailure as error:
            assert error.code == 371, error
            return False, "the source was stopped"
        finally:
            over.set()
        return True, f"promote exits 0 with {promotion.stderr.strip()!r}, and both clusters take writes"


run(finding)
