"""An operator changes a shard key by the manual's steps. The link to the router stalls for some seconds as the rename is sent, and the program gives up on it.
The operator does as the page says: "After any failure, set `readOnly` to `False` and drop `parcels_new`". Applications write again after the first of those.
The rename arrives before the second, and the stale copy replaces the collection. The acknowledged writes are gone.
A router that is paused does the same in about one try of four, when it begins the rename before it notices that its client has gone.

Promises broken: 1, and the page's "No acknowledged write is lost, whether or not the rename took place."

Cause: nothing ties the rename to the target's being read-only still (crates/router/src/ddl/rename.rs checks more only if it is), and the page
reopens the collection before it drops the copy, which is the only thing that fences a rename whose outcome is unknown.

The script follows the order of the page's sentence. With CONTROL=1 the copy is dropped first."""
import contextlib
import os
import socket
import threading
import time

from pymongo.errors import NetworkTimeout

from _cluster import Cluster, run
from drills.parcels import PAGE, steps_of_the_page

IS_CONTROL = os.environ.get("CONTROL") == "1"


def relay(port: int, has_recovered: threading.Event) -> int:
    """Holds a rename until the link has recovered. The close that follows it takes two seconds more."""
    listener = socket.create_server(("127.0.0.1", port + 10))

    def pump(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                if b"renameCollection" in data:
                    has_recovered.wait()
                sink.sendall(data)
            time.sleep(2)
            sink.shutdown(socket.SHUT_WR)

    def accept() -> None:
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for ends in ((near, far), (far, near)):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return port + 10


def finding() -> tuple[bool, str]:
    advice = PAGE.read_text().partition("After any failure")[2].partition("\n")[0]
    drops_first = IS_CONTROL or 0 <= advice.find("drop") < advice.find("readOnly")
    with Cluster(groups=2, cache_mib=64) as cluster:
        client, variables, has_recovered = cluster.client(), {}, threading.Event()
        db = client.freight
        client.admin.command("addShardToZone", "g0", zone="eu")
        client.admin.command("shardCollection", "freight.parcels", key={"_id": 1})
        db.parcels.insert_many({"_id": number, "region": "us", "tracking": number} for number in range(10))
        *preparation, switch = steps_of_the_page(f"mongodb://127.0.0.1:{relay(cluster.port, has_recovered)}/?socketTimeoutMS=4000")
        exec("".join(preparation), variables)
        with contextlib.suppress(NetworkTimeout):
            exec(switch, variables)
            raise AssertionError("the rename was answered")
        if drops_first:
            db.parcels_new.drop()
        db.command("collMod", "parcels", readOnly=False)
        db.parcels.insert_many({"_id": number, "region": "us", "tracking": number} for number in range(10, 20))
        has_recovered.set()
        time.sleep(3)
        db.parcels_new.drop()
        held = db.parcels.count_documents({})
    return held < 20, f"of 20 acknowledged parcels, the collection has {held}"


run(finding)
