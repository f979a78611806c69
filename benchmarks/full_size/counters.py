"""One machine's counters: the kernel's, each thread's, and those of the processes that fleet.py started there.

Each has a name of parts between slashes, such as `cpu/steal` or `thread/g0-a/links/4711/waiting`. Times are in ms.
"""

import contextlib
import os
import re
import tomllib
import urllib.request
from pathlib import Path

from benchmarks.fleet import running_pid

Counts = dict[str, float]

TICK_MS = 1000 / os.sysconf("SC_CLK_TCK")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
PROTOCOL_COUNTERS = {"OutSegs", "RetransSegs", "TCPTimeouts", "TCPLossProbes", "TCPOrigDataSent", "RcvbufErrors"}
# From <linux/sched.h>.
PF_KTHREAD = 0x200000
METRIC = re.compile(r"^waybill_(\w+)(?:\{(.*)\})? (\S+)$", re.MULTILINE)
GAUGES = {"primary", "waiting_requests", "open_transactions", "prepared_transactions", "connections", "links", "store_bytes"}
GAUGES |= {"gate_waiting", "gate_places"}
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def processor_times() -> Counts:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {f"cpu/{state}": int(count) * TICK_MS for state, count in zip(CPU_STATES, ticks, strict=False)}


def network_counts() -> Counts:
    found: Counts = {}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, _, rest = line.strip().partition(":")
        counts = list(map(int, rest.split()))
        columns = {"bytes_in": 0, "packets_in": 1, "bytes_out": 8, "packets_out": 9, "dropped_out": 11}
        found |= {f"net/{interface}/{name}": counts[column] for name, column in columns.items()}
    lines = (Path("/proc/net/snmp").read_text() + Path("/proc/net/netstat").read_text()).splitlines()
    for names, values in zip(lines[::2], lines[1::2], strict=True):
        protocol = names.partition(":")[0]
        pairs = zip(names.split(), values.split(), strict=True)
        found |= {f"{protocol}/{name}": int(value) for name, value in pairs if name in PROTOCOL_COUNTERS}
    return found


def disk_counts() -> Counts:
    found: Counts = {}
    for stat in Path("/sys/block").glob("*/device/../stat"):
        counts, disk = list(map(int, stat.read_text().split())), stat.parts[3]
        found |= {f"disk/{disk}/writes": counts[4], f"disk/{disk}/bytes": counts[6] * 512, f"disk/{disk}/busy": counts[9]}
    return found


def fleet_processes(logs: Path) -> dict[int, str]:
    """The name of each running process that fleet.py started, by its number."""
    found = {}
    for pid_file in logs.glob("*.pid"):
        # The file may be half written.
        with contextlib.suppress(ValueError):
            if pid := running_pid(pid_file):
                found[pid] = pid_file.stem
    return found


def thread_times(names: dict[int, str]) -> Counts:
    """For every thread, the time in which it ran, the part of that in the kernel, and the time in which it waited for a processor."""
    found: Counts = {}
    for process in filter(str.isdigit, os.listdir("/proc")):
        # A process or a thread may end meanwhile.
        with contextlib.suppress(OSError):
            owner = names.get(int(process)) or _read(f"/proc/{process}/comm").strip().replace("/", "-")
            for thread in os.listdir(f"/proc/{process}/task"):
                with contextlib.suppress(OSError):
                    found |= _times_of(owner, process, thread)
    return found


def _times_of(owner: str, process: str, thread: str) -> Counts:
    head, _, tail = _read(f"/proc/{process}/task/{thread}/stat").rpartition(")")
    fields, name = tail.split(), head.partition("(")[2].partition("/")[0]
    running_ns, waiting_ns, _ = map(int, _read(f"/proc/{process}/task/{thread}/schedstat").split())
    if int(fields[6]) & PF_KTHREAD:
        owner = "kernel"
    elif thread == process:
        name = "main"
    times = {"running": running_ns / 1e6, "waiting": waiting_ns / 1e6, "system": int(fields[12]) * TICK_MS}
    return {f"thread/{owner}/{name}/{thread}/{kind}": time for kind, time in times.items()}


def _read(path: str) -> str:
    with open(path, "rb", buffering=0) as file:
        return file.read().decode(errors="replace")


def metrics(processes: dict[int, str]) -> tuple[Counts, Counts]:
    """Returns counters and gauges. A process that serves none, or does not answer within a second, is left out."""
    counters: Counts = {}
    gauges: Counts = {}
    for pid, process in processes.items():
        with contextlib.suppress(OSError, ValueError):
            address = _http_address(pid).replace("0.0.0.0", "127.0.0.1")
            for name, labels, value in METRIC.findall(DIRECT.open(f"http://{address}/metrics", timeout=1).read().decode()):
                key = "/".join(["metric", process, name.removesuffix("_total"), *re.findall(r'"(.*?)"', labels)])
                if name in GAUGES:
                    gauges[key] = float(value)
                elif name.endswith(("_total", "_sum", "_count")):
                    counters[key] = float(value) * (1000 if name.endswith(("_seconds_sum", "_seconds_total")) else 1)
    return counters, gauges


def _http_address(pid: int) -> str:
    words = _read(f"/proc/{pid}/cmdline").split("\0")
    if "--http" in words:
        return words[words.index("--http") + 1]
    return tomllib.loads(_read(os.path.join(f"/proc/{pid}/cwd", words[words.index("--config") + 1])))["http"]
