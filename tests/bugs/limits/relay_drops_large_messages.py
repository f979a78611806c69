"""A router that reaches its primary only through a backup leaves some large requests unanswered for long, if there are many.

100 clients each send a query of 15 MB, again and again. Served in turn none would wait for more than a few seconds.

Promises broken: past capacity, work queues or gets error 462 (journal/decisions/overload.md).
Cause: a backup that relays cannot slow the router, so it drops large messages while 64 MiB are unsent on its link to the primary
(`Links::offer`, from `carry_out_effects` in crates/server/src/node/event_loop.rs). A copy comes seconds later, and may be dropped
again. By reading, large replies meet the same if the backup's link to the router is the slower of the two.

It needs nft, and the right to use it.
"""
import re
import socket
import struct
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import bson
import pymongo

from _cluster import Cluster, run
from _members import command_of, flag

CLIENTS, QUERY_BYTES, SECONDS, PROMISED_S = 100, 15 << 20, 40, 10


def waits(port, message, until):
    """How long each answer took, and then how long the last request had waited."""
    found = []
    with socket.create_connection(("127.0.0.1", port)) as link, link.makefile("rb") as replies:
        while (began := time.time()) < until:
            try:
                link.settimeout(until - began)
                link.sendall(message)
                replies.read(struct.unpack("<i", replies.read(4))[0] - 4)
            except TimeoutError:
                pass
            found.append(min(time.time(), until) - began)
    return found


def dropped_by(node):
    page = urllib.request.urlopen(f"http://{flag(command_of(node), '--http')}/metrics").read().decode()
    return int(re.search(r"^waybill_dropped_messages\S* (\d+)", page, re.MULTILINE)[1])


def finding():
    with Cluster(groups=1) as cluster:
        router, primary, table = cluster.routers()[0], cluster.primary("g0"), f"relay_drops_{cluster.port}"
        scans = pymongo.MongoClient(port=router["port"]).customs.scans
        scans.insert_one({"_id": 0})
        body = bytes(5) + bson.encode({"find": "scans", "filter": {"_id": 0, "image": bytes(QUERY_BYTES)}, "$db": "customs"})
        message = struct.pack("<iiii", 16 + len(body), 1, 0, 2013) + body
        pair = f"{{ {router['ip']}, {primary['ip']} }}"
        rules = f"table ip {table} {{ chain cut {{ type filter hook input priority 0; ip saddr {pair} ip daddr {pair} drop; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        try:
            time.sleep(4)
            assert scans.find_one() and cluster.primary("g0")["name"] == primary["name"], "no relay is in use"
            until = time.time() + SECONDS
            clients = list(ThreadPoolExecutor(CLIENTS).map(lambda _: waits(router["port"], message, until), range(CLIENTS)))
        finally:
            subprocess.run(["nft", "delete", "table", "ip", table], check=True)
        round_s, longest = CLIENTS * SECONDS / sum(map(len, clients)), [max(client) for client in clients]
        limit, dropped = max(PROMISED_S, 4 * round_s), sum(map(dropped_by, cluster.nodes("g0")))
        return max(longest) > limit or dropped > 0, (
            f"one answer for every client takes {round_s:.1f} s; {sum(wait > limit for wait in longest)} of {CLIENTS} waited "
            f"over {limit:.0f} s, and the longest {max(longest):.0f} s; {dropped} messages were dropped")


run(finding)
