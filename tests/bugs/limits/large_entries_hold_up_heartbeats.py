"""On links of 200 Mbit/s, inserts of 15 MiB make a group elect one primary after another, with no fault.

A primary sends each entry to both backups, which takes 1.3 s for one such document. Its heartbeats wait behind that on the same
links, so the backups hear nothing for longer than the election timeout.

Promises broken: a group refuses writes only while it elects, and it elects only after a fault.
Cause: `Links::send` (crates/server/src/net/links.rs) sent whole messages, strictly in order.
"""
import collections
import contextlib
import re
import socket
import threading
import time
import urllib.request

import pymongo

from _cluster import Cluster, run
from _members import ByHand, command_of, flag, kill, require, with_flags

BYTES_PER_S, DOCUMENT_BYTES, INSERTS = 25_000_000, 15 << 20, 5


class Uplink:
    """All that one machine sends."""

    def __init__(self):
        self.lock, self.free_at = threading.Lock(), 0

    def carry(self, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(64 << 10):
                with self.lock:
                    self.free_at = sent_at = max(self.free_at, time.time() - 0.002) + len(data) / BYTES_PER_S
                time.sleep(max(0, sent_at - time.time()))
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def slow_down(host, port, real_port, uplinks):
    """Answers at a node's address, and passes everything on at the pace of its sender's uplink."""
    listener = socket.create_server((host, port))

    def accept():
        while True:
            near, (caller, _) = listener.accept()
            try:
                far = socket.create_connection((host, real_port))
            except OSError:
                near.close()
                continue
            for source, sink, sender in ((near, far, caller), (far, near, host)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                source.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 256 << 10)
                threading.Thread(target=uplinks[sender].carry, args=(source, sink), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


def term_of(members):
    pages = (urllib.request.urlopen(f"http://{flag(member.command, '--http')}/metrics").read().decode() for member in members)
    return max(int(re.search(r"^waybill_term\S* (\d+)", page, re.MULTILINE)[1]) for page in pages)


def finding():
    with Cluster(groups=1) as cluster, contextlib.ExitStack() as by_hand:
        nodes, uplinks, members = cluster.nodes("g0"), collections.defaultdict(Uplink), []
        commands = [command_of(node) for node in nodes]
        kill(cluster, *nodes)
        for command in commands:
            host, port = flag(command, "--listen").split(":")
            slow_down(host, int(port), int(port) + 2, uplinks)
            members.append(by_hand.enter_context(ByHand(with_flags(command, listen=f"{host}:{int(port) + 2}"))))
        require(lambda: all(member.is_ready() for member in members), "the members to come back")
        scans = pymongo.MongoClient("127.0.0.1", cluster.port, timeoutMS=20_000).customs.scans
        scans.insert_one({"_id": "first"})
        time.sleep(3)
        term = term_of(members)

        stored, began = 0, time.time()
        with contextlib.suppress(pymongo.errors.PyMongoError):
            while stored < INSERTS:
                scans.insert_one({"_id": stored, "image": bytes(DOCUMENT_BYTES)})
                stored += 1
        elections = term_of(members) - term
        line = f"{stored} of {INSERTS} inserts of 15 MiB took {time.time() - began:.0f} s, and caused {elections} elections"
        return elections > 0 or stored < INSERTS, line


run(finding)
