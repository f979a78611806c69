"""Each segment of an archive reads every outcome that the cluster has ever had, so the archive falls behind as the cluster ages.

A group keeps a ledger row for each 512 numbers of a session. This makes 300 of them, and then 3,000, by skipping numbers. At each size it counts
the bytes that a restarted archiver is sent for three idle segments, after an election. They should not grow with the ledger.

Promise broken (docs/operate/continuous-backup.md): "a disaster loses under 15 s of writes". With three million rows, which is six minutes of the peak, it was 20 s.

Cause: `gather` in crates/backup/src/backup/archive/follow.rs listed all groups' whole ledgers for each segment, and stored the difference."""
import contextlib
import socket
import socketserver
import threading
import uuid

from bson import Binary, Int64

from _backups import Archiver
from _cluster import Cluster, run


class Counter(socketserver.StreamRequestHandler):
    """Passes each command on to the router, and counts the bytes of its reply."""

    def handle(self):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.server.router_port)) as router:
            replies = router.makefile("rb")
            while command := read_frame(self.rfile):
                router.sendall(command)
                reply = read_frame(replies)
                self.server.lengths.append(len(reply))
                self.wfile.write(reply)


def read_frame(stream):
    length = stream.read(4)
    return length and length + stream.read(int.from_bytes(length, "little") - 4)


def age(client, writes):
    with client.start_session() as session:
        session.session_id["id"] = Binary.from_uuid(uuid.uuid4())
        for block in range(writes):
            client.freight.command("insert", "scans", documents=[{}], txnNumber=Int64(512 * block), session=session)


def finding():
    with Cluster(groups=2, cache_mib=64) as cluster, socketserver.ThreadingTCPServer(("127.0.0.1", 0), Counter) as counter:
        counter.daemon_threads, counter.router_port, counter.lengths = True, cluster.port, []
        threading.Thread(target=counter.serve_forever, daemon=True).start()
        client, archiver, sent = cluster.client(), Archiver(cluster), []
        archiver.command[archiver.command.index(cluster.uri)] = f"mongodb://127.0.0.1:{counter.server_address[1]}/"
        for writes in 300, 2700:
            age(client, writes)
            with archiver:
                for _ in range(3):
                    archiver.await_segment()
            cluster.kill_primary("g0" if sent else "g1")
            client.freight.scans.find_one()
            counter.lengths.clear()
            with archiver:
                for _ in range(3):
                    archiver.await_segment()
            sent.append(sum(counter.lengths))
        return sent[1] > 3 * sent[0], f"three idle segments read {sent[0]} bytes beside 300 rows, and {sent[1]} beside 3,000"


run(finding)
