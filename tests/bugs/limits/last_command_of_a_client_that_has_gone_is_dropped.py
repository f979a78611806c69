"""A client sends one last command and hangs up, while its router is too busy to read.

Dropping a commit or an abort saves nothing: its transaction keeps its locks for a minute. And a write with `w: 0` never waits for a reply.
"""

import socket
import struct
import uuid
from typing import Any

import bson
import pymongo
from _cluster import Cluster, paused, poll, run

WAIT_S = 5
MORE_TO_COME = 2


def send(client: socket.socket, command: dict[str, Any], flags: int = 0) -> None:
    body = bson.encode(command)
    client.sendall(struct.pack("<iiiiIB", 21 + len(body), 1, 0, 2013, flags, 0) + body)


def finding() -> tuple[bool, str]:
    with Cluster(groups=1) as cluster:
        parcels, dropped = cluster.client().freight.parcels, []
        parcels.insert_one({"_id": 0})
        routers = [router["pid"] for router in cluster.routers()]
        for ending in ("commitTransaction", "abortTransaction"):
            name = {"lsid": {"id": bson.Binary.from_uuid(uuid.uuid4())}, "txnNumber": bson.Int64(1), "autocommit": False}
            client = socket.create_connection(("127.0.0.1", cluster.port))
            send(client, {"insert": "parcels", "documents": [{"_id": ending}], "$db": "freight", "startTransaction": True, **name})
            assert bson.decode(client.recv(1 << 16)[21:])["n"] == 1
            with paused(routers):
                send(client, {ending: 1, "$db": "admin", **name})
                client.close()
            try:
                with pymongo.timeout(WAIT_S):
                    parcels.update_one({"_id": ending}, {"$set": {"scans": 1}}, upsert=True)
            except pymongo.errors.PyMongoError:
                dropped.append(ending)

        client = socket.create_connection(("127.0.0.1", cluster.port))
        send(client, {"ping": 1, "$db": "admin"})
        client.recv(1 << 16)
        with paused(routers):
            for key in (1, 2, 3):
                send(client, {"insert": "parcels", "documents": [{"_id": key}], "writeConcern": {"w": 0}, "$db": "freight"}, MORE_TO_COME)
            client.close()
        if not poll(lambda: parcels.count_documents({"_id": {"$in": [1, 2, 3]}}) == 3, WAIT_S):
            dropped.append("writes with w: 0")
        return bool(dropped), f"dropped: {', '.join(dropped) or 'nothing'}"


run(finding)
