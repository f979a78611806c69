"""With logins, a router that has lost the catalog for `stale_roles_s` ends its streams with an error 6 that has no label, so no driver resumes them on a healthy router.

With CONTROL=1 the router is cut off from every group, and the same error has `ResumableChangeStreamError`.

Promises broken: P96 and P85. It is the missing label of `cut_off_routers_stream_stays_silent` again, by another way.

Cause: `run`, in crates/wire/src/dispatch.rs, fails in `await_current` before it has set `is_watching`. 0.3.0 labelled nothing. Needs nft, and the right to use it."""
import contextlib
import os
import subprocess
import tempfile
import time
import types
from pathlib import Path

import pymongo

from _cluster import BINARY, require, run
from _logins import PASSWORD, Wire
from _streams import IS_CONTROL, outcome

PORT = int(os.environ.get("WAYBILL_PORT", 28600))
MEMBERS = {"catalog": range(PORT + 2, PORT + 5), "g0": range(PORT + 5, PORT + 8)}


def addresses(group):
    return ",".join(f"127.0.0.1:{port}" for port in MEMBERS[group])


def dials_from(router_port):
    return f"127.{PORT >> 8}.{PORT & 255}.{1 + router_port - PORT}"


@contextlib.contextmanager
def cluster():
    with tempfile.TemporaryDirectory(prefix="finding-") as folder, tempfile.TemporaryDirectory(dir="/dev/shm") as marks, contextlib.ExitStack() as stack:
        subprocess.run([BINARY, "certificates", "--dir", f"{folder}/secrets", "localhost,127.0.0.1"], check=True, capture_output=True)
        secrets = Path(folder, "secrets", "localhost")

        def start(kind, port, *flags):
            argv = [BINARY, kind, "--cluster", f"c{PORT}", "--listen", f"127.0.0.1:{port}", "--http", f"127.0.0.1:{port + 10}", *flags]
            argv += [f"--set={it}" for it in ("cache_mib=64", "auth=true", "stale_roles_s=5", f"secrets_dir={secrets}")]
            stack.callback(stack.enter_context(subprocess.Popen(argv, stderr=subprocess.DEVNULL)).kill)

        for group, ports in MEMBERS.items():
            for member, port in enumerate(ports, 1):
                start("node", port, "--group", group, "--member", str(member), "--members", addresses(group), "--new-group",
                      "--data-dir", f"{folder}/{port}", "--mark-dir", marks)
        for port in (PORT, PORT + 1):
            start("router", port, "--catalog", addresses("catalog"), "--dial-from", dials_from(port))
        admin = pymongo.MongoClient("127.0.0.1", PORT + 1, username="__operator", password=(secrets / "operator.password").read_text().strip()).admin
        require(lambda: isinstance(outcome(lambda: admin.command("addShard", f"g0/{addresses('g0')}")), dict), "the cluster")
        admin.command("createUser", "reader", pwd=PASSWORD, roles=["readAnyDatabase"])
        yield types.SimpleNamespace(port=PORT, tls=False)


@contextlib.contextmanager
def cut_off(last_port):
    table, ip, nodes = f"stale_streams_{PORT}", dials_from(PORT), f"{PORT + 2}-{last_port}"
    drops = f"ip saddr {ip} tcp dport {nodes} drop; ip daddr {ip} tcp sport {nodes} drop;"
    subprocess.run(["nft", "-f", "-"], input=f"table ip {table} {{ chain cut {{ type filter hook input priority 0; {drops} }}; }}", text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)


def finding():
    with cluster() as started:
        wire = Wire(started, "reader")
        cursor = wire.command({"aggregate": "pallets", "pipeline": [{"$changeStream": {}}], "cursor": {}, "$db": "freight"})["cursor"]["id"]
        with cut_off(MEMBERS["g0" if IS_CONTROL else "catalog"][-1]):
            deadline = time.monotonic() + 40
            while (reply := wire.command({"getMore": cursor, "collection": "pallets", "$db": "freight"}))["ok"]:
                assert time.monotonic() < deadline, "the stream got no error"
        labels = reply.get("errorLabels", [])
        return "ResumableChangeStreamError" not in labels, f"the stream got error {reply['code']} ({reply['errmsg'][:60]}), with the labels {labels}"


run(finding)
