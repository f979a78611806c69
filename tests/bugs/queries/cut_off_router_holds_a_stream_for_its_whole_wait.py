"""A change stream with a long `maxAwaitTimeMS` stays on a cut-off router for all of that time, though the router fails `hello`.

The router that has the stream is cut off from every group, and an insert is acknowledged through the other. A `getMore` that may wait for 20 s
is not failed until those are up, so its driver does not resume elsewhere. One that may wait half a second is failed then.

Promise broken: P36, that such a router fails "its waiting requests, with HostUnreachable" after about two seconds (docs/reference/guarantees.md).

Cause: `get_more` in crates/wire/src/commands/reads.rs asks whether the router is cut off only once the wait has ended. Needs nft, and the right to use it."""
import contextlib
import os
import subprocess
import tempfile
import time
import types

import pymongo

from _by_hand import Session
from _cluster import BINARY, require, run
from _streams import IS_CONTROL, outcome

PORT = int(os.environ.get("WAYBILL_PORT", 28600))
PATIENCE_S, AWAIT_MS = 10, 500 if IS_CONTROL else 20_000
MEMBERS = {"catalog": range(PORT + 2, PORT + 5), "g0": range(PORT + 5, PORT + 8)}


def addresses(group):
    return ",".join(f"127.0.0.1:{port}" for port in MEMBERS[group])


def dials_from(router_port):
    return f"127.{PORT >> 8}.{PORT & 255}.{1 + router_port - PORT}"


@contextlib.contextmanager
def cluster():
    with tempfile.TemporaryDirectory(prefix="finding-") as folder, tempfile.TemporaryDirectory(dir="/dev/shm") as marks, contextlib.ExitStack() as stack:

        def start(kind, port, *flags):
            argv = [BINARY, kind, "--cluster", f"c{PORT}", "--listen", f"127.0.0.1:{port}", "--http", f"127.0.0.1:{port + 10}", "--set", "cache_mib=64"]
            stack.callback(stack.enter_context(subprocess.Popen([*argv, *flags], stderr=subprocess.DEVNULL)).kill)

        for group, ports in MEMBERS.items():
            for member, port in enumerate(ports, 1):
                start("node", port, "--group", group, "--member", str(member), "--members", addresses(group), "--new-group",
                      "--data-dir", f"{folder}/{port}", "--mark-dir", marks)
        for port in (PORT, PORT + 1):
            start("router", port, "--catalog", addresses("catalog"), "--dial-from", dials_from(port))
        client = pymongo.MongoClient(f"mongodb://127.0.0.1:{PORT + 1}/")
        require(lambda: isinstance(outcome(lambda: client.admin.command("addShard", f"g0/{addresses('g0')}")), dict), "the cluster")
        pymongo.MongoClient("127.0.0.1", PORT).admin.command("listShards")
        yield client


@contextlib.contextmanager
def cut_off(router_port):
    table, ip, nodes = f"streams_{PORT}", dials_from(router_port), f"{PORT + 2}-{PORT + 7}"
    drops = f"ip saddr {ip} tcp dport {nodes} drop; ip daddr {ip} tcp sport {nodes} drop;"
    subprocess.run(["nft", "-f", "-"], input=f"table ip {table} {{ chain cut {{ type filter hook input priority 0; {drops} }}; }}", text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)


def finding():
    with cluster() as client:
        pallets, session = client.freight.pallets, Session(types.SimpleNamespace(port=PORT))
        ask = lambda command: session.send(0, "freight", {**command, "lsid": session.lsid})
        pallets.insert_one({"_id": "before"})
        cursor = ask({"aggregate": "pallets", "pipeline": [{"$changeStream": {}}], "cursor": {}})["cursor"]
        with cut_off(PORT):
            require(lambda: not ask({"hello": 1})["ok"], "the router to fail hello")
            pallets.insert_one({"_id": "after"})
            began = time.monotonic()
            reply = ask({"getMore": cursor["id"], "collection": "pallets", "maxTimeMS": AWAIT_MS})
            waited = time.monotonic() - began
        return waited > PATIENCE_S, f"a router that fails hello held a stream's getMore for {waited:.1f} s, and then gave {reply.get('codeName', 'no error')}"


run(finding)
