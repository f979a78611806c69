"""A client sends a transaction's last statement and its commit without waiting, and hangs up while its router is too busy to read.

The router drops the statement, since nobody waits for its reply, and runs the commit all the same. Either both writes should be made, or neither.
"""

import socket
import struct
import time
import uuid
from typing import Any

import bson
from _cluster import Cluster, paused, run


def send(client: socket.socket, command: dict[str, Any]) -> None:
    body = bson.encode(command)
    client.sendall(struct.pack("<iiiiIB", 21 + len(body), 1, 0, 2013, 0, 0) + body)


def finding() -> tuple[bool, str]:
    with Cluster(groups=1) as cluster:
        parcels = cluster.client().freight.parcels
        parcels.insert_one({"_id": 0})
        name = {"lsid": {"id": bson.Binary.from_uuid(uuid.uuid4())}, "txnNumber": bson.Int64(1), "autocommit": False}
        client = socket.create_connection(("127.0.0.1", cluster.port))
        send(client, {"insert": "parcels", "documents": [{"_id": 1}], "$db": "freight", "startTransaction": True, **name})
        assert bson.decode(client.recv(1 << 16)[21:])["n"] == 1
        with paused([router["pid"] for router in cluster.routers()]):
            send(client, {"insert": "parcels", "documents": [{"_id": 2}], "$db": "freight", **name})
            send(client, {"commitTransaction": 1, "$db": "admin", **name})
            client.close()
        time.sleep(2)
        made = [parcel["_id"] for parcel in parcels.find({"_id": {"$gt": 0}})]
        return len(made) == 1, f"of the transaction's writes 1 and 2, these were made: {made}"


run(finding)
