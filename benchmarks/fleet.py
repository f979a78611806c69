#!/usr/bin/env python3
"""One machine's part of a cluster that spans many. Run it on each, with the same layout and that machine's index.

    fleet="fleet.py --hosts host[0-83] --routers 24 --groups 60 --index $I --waybill ./waybill --logs logs"
    $fleet up --new --data /var/lib/waybill    # on the first router's machine, returns once the primaries have spread
    $fleet status
    $fleet round-trips                         # from this machine to the nodes; run it under load too
    $fleet load --name peak -- --rate 70000 --seconds 600 --docs 5000000    # `waybill bench`; leaves logs/peak.json
    $fleet load --name go --stock ./stock-driver -- --rate 70000 --wide     # the Go job
    $fleet finish                              # ends a load early, with its audit
    $fleet kill g0-a; $fleet cut host1,host2; $fleet mend                   # for drills/fleet.py
    $fleet grow                                # adds the --spare groups, and shows progress until the data is even
    $fleet drain g7
    $fleet down

The last --routers machines each hold a router and a load generator. The others are dealt to three zones. Each machine has
`waybill cluster init` write the same settings for itself, and the first router's machine forms the cluster. It needs only Python's
standard library. It is for measuring: nothing restarts a process, and anyone on the network is trusted. docs/operate/deploying.md is for production.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import dataclasses
import json
import os
import pathlib
import random
import re
import shutil
import signal
import socket
import statistics
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

SAMPLE_EVERY_S = 2
NAP_S, STALL_S = 0.02, 0.06
PATIENCE_S = 180
ROUND_TRIPS, ROUND_TRIP_GAP_S = 500, 0.003


@dataclasses.dataclass
class Member:
    group: str
    number: int
    host: str
    port: int

    @property
    def name(self):
        return f"{self.group}-{'abc'[self.number - 1]}"


def host_names(text):
    """Names between commas, in which `db[1-3]` stands for db1,db2,db3."""
    names = []
    for word in text.split(","):
        match = re.fullmatch(r"(.*)\[(\d+)-(\d+)\](.*)", word)
        names += [f"{match[1]}{n}{match[4]}" for n in range(int(match[2]), int(match[3]) + 1)] if match else [word]
    return names


def routers_of(layout):
    return layout.hosts[-layout.routers :]


def topology(layout: argparse.Namespace, groups: int, **more: str) -> str:
    """Each process has two ports, and the router has the first two."""
    keys = {"cluster": "fleet", "groups": groups, "routers": routers_of(layout), "insecure": True}
    keys |= {"router_port": layout.port, "node_port": layout.port + 2, **more}
    keys |= {f"zones.{zone}": layout.hosts[: -layout.routers][place::3] for place, zone in enumerate("abc")}
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in keys.items())


def groups_of(layout):
    """Each group's name, and its three members, as `waybill cluster init` places them. The catalog comes last."""
    with tempfile.TemporaryDirectory() as empty:
        command = [layout.waybill, "cluster", "init", "--dry-run", "--topology", "/dev/stdin", "--out", empty]
        plan = subprocess.check_output(command, input=topology(layout, layout.groups), text=True)
    catalog, *groups = json.loads(plan)["groups"]
    return {
        group["name"]: [Member(group["name"], number, it["machine"], it["port"]) for number, it in enumerate(group["members"], 1)]
        for group in [*groups, catalog]
    }


def write_settings(args: argparse.Namespace) -> pathlib.Path:
    """Returns this machine's directory of settings, which is written only if the layout is new."""
    wanted = topology(args, args.groups, cluster=args.cluster, data_dir=f"{args.data.resolve()}/{{machine}}")
    file, out = args.logs / "topology.toml", args.logs / "settings"
    if not file.exists() or file.read_text() != wanted:
        file.unlink(missing_ok=True)
        shutil.rmtree(out, ignore_errors=True)
        command = [args.waybill, "cluster", "init", "--write-only", "--topology", "/dev/stdin", "--out", out]
        if (done := subprocess.run(command, input=wanted, text=True, stderr=subprocess.PIPE, check=False)).returncode:
            sys.exit(done.stderr)
        file.write_text(wanted)
    return out / args.hosts[args.index]


def form(args: argparse.Namespace, groups: int) -> None:
    """Founds and adds the first so many groups. A group's place does not depend on how many follow it."""
    with tempfile.TemporaryDirectory() as out:
        file = pathlib.Path(out, "topology.toml")
        file.write_text(re.sub(r"(?m)^groups = .*", f"groups = {groups}", (args.logs / "topology.toml").read_text()))
        run_timed([args.waybill, "cluster", "init", "--topology", file, "--timeout", str(PATIENCE_S)])


def addresses(members):
    return ",".join(f"{member.host}:{member.port}" for member in members)


def uri_of(hosts, port):
    return f"mongodb://{','.join(f'{host}:{port}' for host in hosts)}/"


def uri(args):
    print(uri_of(routers_of(args), args.port))


def running_pid(pid_file):
    """The process that the file names, unless it has ended and its number may be another's."""
    with contextlib.suppress(OSError):
        pid, command = json.loads(pid_file.read_text())
        if pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1] == command:
            return pid


def up(args):
    """Starts those of this machine's processes that are not running."""
    me = args.hosts[args.index]
    args.logs.mkdir(parents=True, exist_ok=True)
    settings, started = write_settings(args), {}

    def launch(name, *words, output=None):
        command, pid_file = list(map(str, words)), args.logs / f"{name}.pid"
        if not running_pid(pid_file):
            with open(args.logs / (output or f"{name}.log"), "a") as log:
                started[name] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            pid_file.write_text(json.dumps([started[name].pid, command]))

    def options(name: str, port: int) -> list[str]:
        ip = socket.gethostbyname(me) if args.own_address else None
        listen = ["--listen", f"{ip}:{port}", "--http", f"{ip}:{port + 1}"] if ip else []
        return ["--config", f"{settings}/{name}.toml", *listen, *(f"--set={setting}" for setting in args.set)]

    for member in (member for members in groups_of(args).values() for member in members if member.host == me):
        if args.new and not (args.data / me / member.group).exists():
            # An earlier fleet's mark would show this empty disk to be a lost one.
            marks = pathlib.Path(os.environ.get("WAYBILL_MARK_DIR", "/dev/shm"))
            (marks / f"waybill.{args.cluster}.{member.group}.{member.number}.mark").unlink(missing_ok=True)
        launch(member.name, args.waybill, "node", *options(member.group, member.port))
    if me in routers_of(args):
        launch("router", args.waybill, "router", *options("router", args.port))
    layout = ["--hosts", me, "--routers", 0, "--groups", 0]
    launch("sample", sys.executable, __file__, *layout, "sample", output="usage.jsonl")

    time.sleep(1)
    if ended := [name for name, process in started.items() if process.poll() is not None]:
        sys.exit(f"{', '.join(ended)} ended at once: see {args.logs}")
    if args.new and me == routers_of(args)[0]:
        form(args, args.groups - args.spare)
    elif me in routers_of(args):
        await_groups(args, me)


def await_groups(args, me):
    """Waits until the first router's machine has added the groups."""
    deadline, listed = time.monotonic() + PATIENCE_S, b""
    while not all(f"g{number}/".encode() in listed for number in range(args.groups - args.spare)):
        if time.monotonic() > deadline:
            sys.exit(f"the groups were not all added within {PATIENCE_S} s; the last reply was {listed}")
        time.sleep(0.5)
        with contextlib.suppress(OSError):
            listed = run_on_admin(me, args.port, "listShards", 1)


def grow(args):
    """On the first router's machine, adds the spare groups and waits for the balancer. Elsewhere, does nothing."""
    if args.hosts[args.index] == routers_of(args)[0]:
        form(args, args.groups)
        last = f"g{args.groups - 1}"
        reshape(args, "add-group", f"{last}/{addresses(groups_of(args)[last])}", "--wait")


def drain(args):
    """On the first router's machine, removes a group. Elsewhere, does nothing."""
    reshape(args, "remove-group", args.group)


def reshape(args, verb, *words):
    if args.hosts[args.index] == routers_of(args)[0]:
        run_timed([args.waybill, "cluster", verb, "--uri", uri_of(routers_of(args), args.port), *words])


def run_timed(command: list) -> None:
    """Each line of progress is given the time, to set beside the generators' timeline."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        for line in process.stdout:
            print(f"{time.time():.1f} {line}", end="", flush=True)
    if process.returncode:
        sys.exit(process.returncode)


def run_on_admin(host, port, command, value):
    """Sends one OP_MSG, and returns its reply's bytes unread."""

    def field(name, value):
        if isinstance(value, int):
            return b"\x10" + name.encode() + b"\0" + struct.pack("<i", value)
        return b"\x02" + name.encode() + b"\0" + struct.pack("<i", len(value) + 1) + value.encode() + b"\0"

    fields = field(command, value) + field("$db", "admin") + b"\0"
    body = bytes(5) + struct.pack("<i", 4 + len(fields)) + fields
    with socket.create_connection((host, port), timeout=30) as connection, connection.makefile("rb") as replies:
        connection.sendall(struct.pack("<4i", 16 + len(body), 1, 0, 2013) + body)
        return replies.read(max(0, int.from_bytes(replies.read(4), "little") - 4))


def down(args):
    """Kills this machine's processes, its generator too, and keeps their data."""
    kill_all(args.logs.glob("*.pid"))


def kill(args):
    """Kills one of this machine's processes, which `up` starts again."""
    kill_all([args.logs / f"{args.name}.pid"])


def cut(args):
    """Drops all packets between this machine and those, until `mend`. It needs nftables, and root."""
    own, others = socket.gethostbyname(args.hosts[args.index]), ", ".join(map(socket.gethostbyname, args.others))
    chains = [("input", f"ip saddr {{ {others} }} ip daddr {own}"), ("output", f"ip saddr {own} ip daddr {{ {others} }}")]
    rules = "".join(f"chain {hook} {{ type filter hook {hook} priority 0; {match} drop; }}\n" for hook, match in chains)
    subprocess.run(["nft", "-f", "-"], input=f"table inet waybill_fleet_{args.port} {{\n{rules}}}\n", text=True, check=True)


def mend(args):
    """Ends a `cut`."""
    subprocess.run(["nft", "delete", "table", "inet", f"waybill_fleet_{args.port}"], check=True)


def kill_all(pid_files):
    for pid_file in pid_files:
        if pid := running_pid(pid_file):
            os.kill(pid, signal.SIGKILL)
        while running_pid(pid_file):
            time.sleep(0.05)
        pid_file.unlink()


def load(args):
    """Runs this machine's generator, through the router beside it. On a machine that has no router, does nothing."""
    me, routers = args.hosts[args.index], routers_of(args)
    if me not in routers:
        return
    if args.stock:
        command = [args.stock, "--uri", uri_of([me], args.port)]
    else:
        command = [args.waybill, "bench", "--json", "--uri", uri_of(routers, args.port), "--near", f"{me}:{args.port}"]
    command += ["--database", args.name, "--generator", f"{routers.index(me) + 1}/{len(routers)}", *args.flags]
    with open(args.logs / f"{args.name}.json", "w") as report, open(args.logs / f"{args.name}.log", "w") as log:
        generator = subprocess.Popen(command := list(map(str, command)), stdout=report, stderr=log)
        (args.logs / "generator.pid").write_text(json.dumps([generator.pid, command]))
        sys.exit(generator.wait())


def finish(args):
    """Ends the timed part of this machine's `waybill bench` early. It still audits and reports."""
    if pid := running_pid(args.logs / "generator.pid"):
        os.kill(pid, signal.SIGINT)


def status(args):
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def ask(member):
        try:
            return json.load(direct.open(f"http://{member.host}:{member.port + 1}/status", timeout=2))
        except OSError:
            return {"state": "unreachable"}

    members = [member for members in groups_of(args).values() for member in members]
    with concurrent.futures.ThreadPoolExecutor(64) as pool:
        answers = list(zip(members, pool.map(ask, members), strict=True))
    primaries = [(member, answer) for member, answer in answers if answer["state"] == "primary"]
    summary = {
        "states": collections.Counter(answer["state"] for _, answer in answers),
        "machines_by_primaries": collections.Counter(collections.Counter(one.host for one, _ in primaries).values()),
        "terms": collections.Counter(answer["term"] for _, answer in primaries),
        "resyncs": sum(answer.get("resyncs", 0) for _, answer in answers),
        "waiting": {member.name: answer["waiting_for"] for member, answer in answers if answer.get("waiting_for")},
    }
    print(json.dumps(summary))


def round_trips(args: argparse.Namespace) -> None:
    """Times the opening of connections to the nodes, which takes one round trip."""
    members = [member for members in groups_of(args).values() for member in members]
    places, times_ms = [(socket.gethostbyname(member.host), member.port + 1) for member in members], []
    for place in random.choices(places, k=ROUND_TRIPS):
        began = time.perf_counter()
        with socket.create_connection(place, timeout=5):
            times_ms.append((time.perf_counter() - began) * 1000)
        time.sleep(ROUND_TRIP_GAP_S)
    percentiles = statistics.quantiles(times_ms, n=100)
    print(json.dumps({f"p{share}_ms": round(percentiles[share - 1], 2) for share in (50, 90, 99)}))


def watch_for_stalls(processor, stalls):
    """Notes when a thread that only sleeps wakes late, as it does if a virtual machine's host holds that processor."""
    os.sched_setaffinity(0, {processor})
    while True:
        due = time.time() + NAP_S
        time.sleep(NAP_S)
        if (late_s := time.time() - due) >= STALL_S:
            stalls.append([round(due, 2), processor, round(late_s * 1000)])


def tcp_retransmissions():
    names, counts = (line.split() for line in pathlib.Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return int(counts[names.index("RetransSegs")])


def sample(_args):
    """Prints, for ever, this machine's stalls, and its CPU time and memory and those of each Waybill process and generator."""
    tick_s, page_mib = 1 / os.sysconf("SC_CLK_TCK"), os.sysconf("SC_PAGESIZE") / 2**20
    stalls = collections.deque()
    for processor in os.sched_getaffinity(0):
        threading.Thread(target=watch_for_stalls, args=(processor, stalls), daemon=True).start()
    while True:
        processes = []
        for directory in pathlib.Path("/proc").glob("[0-9]*"):
            try:
                program, role, *_ = (directory / "cmdline").read_text().split("\0")
                stat = (directory / "stat").read_text().rpartition(")")[2].split()
            except (OSError, ValueError):
                continue
            name = pathlib.Path(program).name
            if name.startswith(("waybill", "stock-driver")):
                cpu_s, mib = round((int(stat[11]) + int(stat[12])) * tick_s, 2), round(int(stat[21]) * page_mib)
                processes.append([int(directory.name), role if name.startswith("waybill") else "bench", cpu_s, mib])
        user, nice, system, _idle, _wait, irq, softirq, steal = map(int, pathlib.Path("/proc/stat").read_text().split()[1:9])
        busy_s = round((user + nice + system + irq + softirq) * tick_s, 2)
        machine = {"unix_s": round(time.time(), 2), "busy_s": busy_s, "stolen_s": round(steal * tick_s, 2)}
        machine |= {"retransmissions": tcp_retransmissions(), "stalls": [stalls.popleft() for _ in range(len(stalls))]}
        print(json.dumps({**machine, "processes": processes}), flush=True)
        time.sleep(SAMPLE_EVERY_S)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", type=host_names, required=True, metavar="HOST,...", help="host[0-9] stands for ten")
    parser.add_argument("--routers", type=int, required=True, help="how many of the last hosts hold routers")
    parser.add_argument("--groups", type=int, required=True)
    parser.add_argument("--spare", type=int, default=0, help="how many of the last groups `up` starts, but only `grow` adds")
    parser.add_argument("--index", type=int, help="this machine's place in --hosts, from 0")
    parser.add_argument("--port", type=int, default=7017, help="the routers'; nodes use the ones just above it")
    parser.add_argument("--waybill", type=pathlib.Path, default="target/release/waybill")
    parser.add_argument("--logs", type=pathlib.Path, default="logs", help="also for reports and process numbers")
    steps = parser.add_subparsers(required=True)
    functions = (up, status, round_trips, uri, load, finish, grow, drain, kill, cut, mend, down, sample)
    parsers = {step: steps.add_parser(step.__name__.replace("_", "-"), help=step.__doc__) for step in functions}
    for step, step_parser in parsers.items():
        step_parser.set_defaults(step=step)
    parsers[up].add_argument("--data", type=pathlib.Path, required=True)
    parsers[up].add_argument("--new", action="store_true", help="only at the cluster's very first start")
    parsers[up].add_argument("--cluster", default="fleet")
    parsers[up].add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parsers[up].add_argument("--own-address", action="store_true", help="listen on the host's address, not on 0.0.0.0")
    parsers[load].add_argument("--name", required=True, help="of the run's database, report and log")
    parsers[load].add_argument("--stock", type=pathlib.Path, help="the Go job's binary, to run in place of `waybill bench`")
    parsers[load].add_argument("flags", nargs="*", help="the generator's, after --; they describe the whole job")
    parsers[kill].add_argument("name", help="such as g0-a, or router")
    parsers[cut].add_argument("others", type=host_names, metavar="HOST,...")
    parsers[drain].add_argument("group")
    args = parser.parse_args()
    if not (args.step is grow) <= args.spare < max(args.groups, 1):
        parser.error("--spare must leave a group, and `grow` needs one")
    if args.step is not sample and not 1 <= args.routers <= len(args.hosts) - 3:
        parser.error("there must be a machine for a router, and three for nodes")
    if args.step in (up, load, grow, drain, cut) and args.index not in range(len(args.hosts)):
        parser.error("--index must be this machine's place in --hosts")
    args.step(args)


if __name__ == "__main__":
    main()
