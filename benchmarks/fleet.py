#!/usr/bin/env python3
"""One machine's part of a cluster that spans many. Run it on each, with the same layout and that machine's name.

    layout="--zone a1,a2 --zone b1,b2 --zone c1,c2 --routers r1,r2 --groups 6"
    fleet.py $layout start --new --me a1 --waybill ./waybill --data /var/lib/waybill --logs logs
    fleet.py $layout register                 # once, from anywhere; prints the connection string
    fleet.py $layout status
    fleet.py $layout sample > usage.jsonl     # on each machine, for fleet_report.py

A group has one member in each zone, and groups are dealt to a zone's machines by turns. It is for measuring: nothing
restarts a process, and the cluster's network is trusted. docs/deploying.md has the same steps for production.
"""

import argparse
import collections
import concurrent.futures
import dataclasses
import json
import os
import pathlib
import subprocess
import time
import urllib.request

FIRST_PORT = 7400
CLIENT_PORT = 7017
SAMPLE_EVERY_S = 2


@dataclasses.dataclass
class Member:
    group: str
    number: int
    host: str
    port: int

    @property
    def name(self):
        return f"{self.group}-{'abc'[self.number - 1]}"


def groups_of(layout):
    """Each group's name, and its three members."""
    groups = {}
    for place, group in enumerate([*(f"g{number}" for number in range(layout.groups)), "catalog"]):
        turns = [divmod(place, len(hosts)) for hosts in layout.zone]
        groups[group] = [
            Member(group, number, hosts[host], FIRST_PORT + 2 * slot)
            for number, hosts, (slot, host) in zip((1, 2, 3), layout.zone, turns, strict=True)
        ]
    return groups


def addresses(members):
    return ",".join(f"{member.host}:{member.port}" for member in members)


def start(args):
    groups = groups_of(args)
    common = ["--cluster", args.cluster, *args.flag, *(f"--set={setting}" for setting in args.set)]

    def launch(name, *words):
        with open(args.logs / f"{name}.log", "a") as log:
            command = list(map(str, [args.waybill, *words, *common]))
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        (args.logs / f"{name}.pid").write_text(str(process.pid))

    for member in (member for members in groups.values() for member in members if member.host == args.me):
        identity = ["--group", member.group, "--member", member.number, "--members", addresses(groups[member.group])]
        identity += ["--zone", member.name[-1], "--machine", member.host]
        ports = ["--listen", f"0.0.0.0:{member.port}", "--http", f"0.0.0.0:{member.port + 1}"]
        launch(member.name, "node", *identity, *ports, "--data-dir", args.data / member.name, *["--new-group"] * args.new)
    if args.me in args.routers:
        ports = ["--listen", f"0.0.0.0:{CLIENT_PORT}", "--http", f"0.0.0.0:{CLIENT_PORT + 1}"]
        launch("router", "router", "--catalog", addresses(groups["catalog"]), *ports)


def uri(args):
    print(f"mongodb://{','.join(f'{host}:{CLIENT_PORT}' for host in args.routers)}/")


def register(args):
    from pymongo import MongoClient

    admin = MongoClient(args.routers[0], CLIENT_PORT).admin
    known = {shard["_id"] for shard in admin.command("listShards")["shards"]} | {"catalog"}
    for group, members in groups_of(args).items():
        if group not in known:
            admin.command("addShard", f"{group}/{addresses(members)}")
    uri(args)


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


def sample(_args):
    """Prints, for ever, the CPU time and memory of this machine and of each Waybill process on it."""
    tick_s, page_mib = 1 / os.sysconf("SC_CLK_TCK"), os.sysconf("SC_PAGESIZE") / 2**20
    while True:
        processes = []
        for directory in pathlib.Path("/proc").glob("[0-9]*"):
            try:
                program, role, *_ = (directory / "cmdline").read_text().split("\0")
                stat = (directory / "stat").read_text().rpartition(")")[2].split()
            except (OSError, ValueError):
                continue
            if pathlib.Path(program).name.startswith("waybill"):
                cpu_s, mib = round((int(stat[11]) + int(stat[12])) * tick_s, 2), round(int(stat[21]) * page_mib)
                processes.append([int(directory.name), role, cpu_s, mib])
        user, nice, system, _idle, _wait, irq, softirq, *_ = map(int, pathlib.Path("/proc/stat").read_text().split()[1:9])
        busy_s = round((user + nice + system + irq + softirq) * tick_s, 2)
        print(json.dumps({"unix_s": round(time.time(), 2), "busy_s": busy_s, "processes": processes}), flush=True)
        time.sleep(SAMPLE_EVERY_S)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    hosts = {"type": lambda text: text.split(","), "metavar": "HOST,...", "required": True}
    parser.add_argument("--zone", action="append", help="a zone's machines; give it three times", **hosts)
    parser.add_argument("--routers", **hosts)
    parser.add_argument("--groups", type=int, required=True)
    steps = parser.add_subparsers(required=True)
    for step in (uri, register, status, sample):
        steps.add_parser(step.__name__).set_defaults(step=step)
    starting = steps.add_parser("start")
    starting.set_defaults(step=start)
    starting.add_argument("--me", required=True, help="this machine's name in the layout")
    starting.add_argument("--new", action="store_true", help="only at the cluster's very first start")
    starting.add_argument("--cluster", default="fleet")
    starting.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    starting.add_argument("--flag", action="append", default=[], help="passed to every process, as --flag=--name")
    for path in ("--waybill", "--data", "--logs"):
        starting.add_argument(path, type=pathlib.Path, required=True)
    args = parser.parse_args()
    if len(args.zone) != 3:
        parser.error("give --zone three times")
    args.step(args)


if __name__ == "__main__":
    main()
