"""What authentication and TLS cost the main job, and the memory of 10,000 connections. Needs only Python itself.

    python3 benchmarks/security.py cost target/release/waybill [--before OLDER_BINARY]
    python3 benchmarks/security.py crowd target/release/waybill
"""

import argparse
import base64
import contextlib
import hashlib
import hmac
import json
import os
import re
import resource
import socket
import ssl
import statistics
import struct
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PASSWORD = base64.b64encode(os.urandom(18)).decode()
ENVIRONMENT = {**os.environ, "WAYBILL_ADMIN_PASSWORD": PASSWORD, "WAYBILL_PASSWORD": PASSWORD}
# `cluster up` gives links their TLS along with either auth or tls, so "links" is what to compare "auth" with.
ARMS = {
    "off": [],
    "links": ["secrets_dir={dir}/secrets"],
    "auth": ["auth=true"],
    "tls": ["tls=true"],
    "both": ["auth=true", "tls=true"],
}


def output(*words):
    return subprocess.run(list(map(str, words)), env=ENVIRONMENT, stdout=subprocess.PIPE, text=True, check=True).stdout


@contextlib.contextmanager
def cluster(binary, args, settings, port):
    with tempfile.TemporaryDirectory(dir=args.data) as directory:
        flags = [f"--set={setting.format(dir=directory)}" for setting in settings]
        try:
            output(binary, "cluster", "up", "--detach", "--dir", directory, "--groups", 5, "--port", port, *flags)
            yield Path(directory), json.loads(output(binary, "cluster", "status", "--json", "--dir", directory))
        finally:
            output(binary, "cluster", "down", "--dir", directory)


def cost(args):
    arms = [("before", args.before, [])] * bool(args.before) + [(name, args.waybill, it) for name, it in ARMS.items()]

    def measure(place):
        name, binary, settings = arms[place]
        with cluster(binary, args, settings, args.port + 2 * place) as (_, status):
            uri = status["uri"].replace("//", "//admin@") if "auth=true" in settings else status["uri"]
            pids = ",".join(str(process["pid"]) for process in status["processes"])
            load = ["--rate", args.together, "--docs", 5000] if args.together else ["--rate", 0, "--docs", 50_000]
            load += ["--clients", 128, "--seconds", args.seconds, "--pids", pids]
            if args.together:
                all_are_up.wait()
            report = json.loads(output(args.waybill, "bench", "--uri", uri, "--json", "--quiet", *load))
        results[name].append(round(report["writes_per_server_cpu_s"]))
        print(name, {key: report[key] for key in ("writes_per_server_cpu_s", "writes_per_s", "failures")}, flush=True)

    results, all_are_up = {name: [] for name, _, _ in arms}, threading.Barrier(len(arms), timeout=120)
    with ThreadPoolExecutor(len(arms) if args.together else 1) as pool:
        for _ in range(args.runs):
            list(pool.map(measure, range(len(arms))))
    for name, runs in results.items():
        print(f"{name}: {statistics.median(runs)} writes per CPU-second, of {runs}")


def command(connection, **fields):
    """Sends fields that are strings or bytes, and returns the reply's BSON."""
    body = b""
    for name, value in {**fields, "$db": "admin"}.items():
        if isinstance(value, str):
            body += b"\2" + name.encode() + b"\0" + struct.pack("<i", len(value) + 1) + value.encode() + b"\0"
        else:
            body += b"\5" + name.encode() + b"\0" + struct.pack("<iB", len(value), 0) + value
    connection.sendall(struct.pack("<iiiiIBi", len(body) + 26, 1, 0, 2013, 0, 0, len(body) + 5) + body + b"\0")
    reply = connection.recv(4096)
    assert len(reply) == struct.unpack_from("<i", reply)[0] and b"errmsg" not in reply, reply
    return reply


def log_in(connection, salted={}):
    reply = command(connection, saslStart="", mechanism="SCRAM-SHA-256", payload=b"n,,n=admin,r=a")
    challenge = re.search(rb"(r=a[^,]+),s=([^,]+),i=(\d+)", reply)
    nonce, salt, count = challenge.groups()
    if salt not in salted:
        salted[salt] = hashlib.pbkdf2_hmac("sha256", PASSWORD.encode(), base64.b64decode(salt), int(count))
    key, last = hmac.digest(salted[salt], b"Client Key", "sha256"), b"c=biws," + nonce
    signature = hmac.digest(hashlib.sha256(key).digest(), b",".join([b"n=admin,r=a", challenge[0], last]), "sha256")
    proof = base64.b64encode(bytes(one ^ other for one, other in zip(key, signature)))
    command(connection, saslContinue="", payload=last + b",p=" + proof)


def crowd(args):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    for name in ("off", "both"):
        with cluster(args.waybill, args, ARMS[name], args.port) as (directory, status), contextlib.ExitStack() as stack:
            router = next(process for process in status["processes"] if process["name"] == "router-0")
            peak = lambda: int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{router['pid']}/status").read_text())[1]) >> 10
            tls = name == "both" and ssl.create_default_context(cafile=directory / "secrets/ca.pem")
            before, connections = peak(), []
            for _ in range(10_000):
                connection = socket.create_connection(("127.0.0.1", args.port))
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                if tls:
                    connection = tls.wrap_socket(connection, server_hostname="127.0.0.1")
                    log_in(connection)
                connections.append(stack.enter_context(connection))
            for connection in connections:
                command(connection, find="things")
            print(f"{name}: the router's peak went from {before} MiB to {peak()} MiB")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("what", choices=["cost", "crowd"])
    parser.add_argument("waybill")
    parser.add_argument("--before", help="a binary without either feature, to show what they cost when off")
    parser.add_argument("--together", type=int, metavar="RATE", help="run all at once, to share the machine's noise")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--port", type=int, default=27017)
    parser.add_argument("--data", help="where to keep the clusters [the temporary directory]")
    arguments = parser.parse_args()
    {"cost": cost, "crowd": crowd}[arguments.what](arguments)
