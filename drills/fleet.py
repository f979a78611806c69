"""A cluster on separate machines, started with `benchmarks/fleet.py`, for the three staged drills to run against.

The drill watches it through drivers and the HTTP ports, and has no hands of its own on the machines. For each blow it
prints a step of `fleet.py` and the hosts to take it on, runs that through `--remote` if given, and then waits until it
sees the effect. So the blow may as well be struck by a person, or by cutting a machine's power.
"""

import argparse
import contextlib
import json
import re
import shlex
import socket
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor

from benchmarks import fleet
from drills.cluster import Process, Watched
from drills.launcher import WAYBILL, wait_for

OPERATOR_PATIENCE_S = 900
# Under the main job a primary commits entries far more often than this, and it stays primary for far longer.
STANDSTILL_S = 0.2
# A slower answer shows that the primary's machine or this one has stalled, which is no cut.
PROMPT_S = 0.1
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class LeadMoved(Exception):
    """The primary handed over while the drill waited for it to be cut off, as spreading soon after a fault makes it."""


class Fleet(Watched):
    def __init__(self, layout: argparse.Namespace, remote: str | None):
        self.layout, self.remote, self.firewall = layout, remote, self
        groups = fleet.groups_of(argparse.Namespace(**vars(layout), waybill=WAYBILL))
        members = [member for members in groups.values() for member in members]
        self._entries = [{"name": it.name, "kind": "node", "group": it.group, "ip": it.host, "port": it.port} for it in members]
        self._entries += [
            {"name": f"router-{number}", "kind": "router", "ip": host, "host": host, "port": layout.port}
            for number, host in enumerate(fleet.routers_of(layout))
        ]

    def status(self) -> list[Process]:
        return self._ask_each(self._entries)

    def members(self, group: str) -> list[Process]:
        return self._ask_each([entry for entry in self._entries if entry.get("group") == group])

    def store_bytes(self, member: Process) -> int:
        return int(re.search(r"^waybill_store_bytes (\d+)", _get(member.ip, member.port, "metrics"), re.MULTILINE)[1])

    def kill(self, *processes: Process) -> float:
        last_seen = time.monotonic()
        if len(processes) > 1:
            self._ask_for("down", processes)
        else:
            self._ask_for(f"kill {'router' if processes[0].kind == 'router' else processes[0].name}", processes)

        def is_gone(process: Process) -> bool:
            nonlocal last_seen
            asked_at = time.monotonic()
            with contextlib.suppress(OSError), socket.create_connection((process.ip, process.port + 1), timeout=0.3):
                last_seen = asked_at
                return False
            return True

        for process in processes:
            wait_for(lambda p=process: is_gone(p), f"{process.name} to be killed", OPERATOR_PATIENCE_S, every_s=0.02)
        return last_seen

    def start(self, *processes: Process) -> None:
        self._ask_for("up", processes)
        names = {process.name for process in processes}
        entries = [entry for entry in self._entries if entry["name"] in names]
        wait_for(lambda: all(it.state != "unreachable" for it in self._ask_each(entries)), "a start", OPERATOR_PATIENCE_S)

    def up(self) -> None:
        self.start(*self.status())
        self.wait_until_healthy()

    # As the firewall.

    def why_unavailable(self) -> None:
        return None

    @contextlib.contextmanager
    def cut(self, these: list[Process], backups: list[Process]) -> Iterator[None]:
        """Cuts a primary's whole machine off from its backups' machines."""
        [primary] = these
        self._ask_for(f"cut {','.join(backup.ip for backup in backups)}", these)
        committed, moved_at, answered_at = None, 0.0, 0.0

        def stands_still() -> bool:
            nonlocal committed, moved_at, answered_at
            asked_at, status = time.monotonic(), json.loads(_get(primary.ip, primary.port, "status"))
            if status["term"] != primary.term:
                raise LeadMoved
            if status["majority_committed"] != committed or time.monotonic() - answered_at > PROMPT_S:
                committed, moved_at = status["majority_committed"], time.monotonic()
            answered_at = time.monotonic()
            return asked_at - moved_at >= STANDSTILL_S

        def has_news() -> bool:
            return len({member.term for member in self.members(primary.group)}) == 1

        try:
            wait_for(stands_still, "the cut", OPERATOR_PATIENCE_S, every_s=0.02)
            yield
        finally:
            self._ask_for("mend", these)
        wait_for(has_news, "the cut to be mended", OPERATOR_PATIENCE_S)

    def _ask_for(self, step: str, processes: Iterable[Process]) -> None:
        hosts = sorted({process.ip for process in processes}, key=self.layout.hosts.index)
        print(f"{time.strftime('%H:%M:%S')} NOW, on {','.join(hosts)}: fleet.py ... {step}", file=sys.stderr, flush=True)
        for host in hosts if self.remote else []:
            command = self.remote.format(host=host, index=self.layout.hosts.index(host), step=step)
            subprocess.Popen(shlex.split(command), stdin=subprocess.DEVNULL, stdout=sys.stderr)

    def _ask_each(self, entries: list[dict]) -> list[Process]:
        def ask(entry: dict) -> Process:
            try:
                return Process.parse({"state": "up", **json.loads(_get(entry["ip"], entry["port"], "status")), **entry})
            except OSError:
                return Process.parse({"state": "unreachable", **entry})

        with ThreadPoolExecutor(64) as pool:
            return list(pool.map(ask, entries))


def _get(host: str, port: int, page: str) -> str:
    """Each process's HTTP port is just above its own."""
    with DIRECT.open(f"http://{host}:{port + 1}/{page}", timeout=2) as reply:
        return reply.read().decode()
