"""Runs variants in turn in one cluster of the slice: `python -m benchmarks.slice.trial router 1:0 1:50 3:0 3:50,all`.

Each is a round trip in milliseconds, and the list of switches for crates/server/src/trial.rs. `own` and `reader` count only in the first.
"""

import contextlib
import ctypes
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.slice import network, run
from benchmarks.slice.parts import BUSIEST_MOVES_PER_S, PARTS, Part
from benchmarks.slice.sample import Interval, Sample
from drills.cluster import Cluster

SETTLING_S, MEASURED_S = 1, 2


def main() -> None:
    # `small` has a fifth of the groups and of the load of `router`, and so links as dense.
    parts = PARTS | {"small": Part(groups=12, routers=1, rate=700, has_busiest_item=False)}
    part, variants = parts[sys.argv[1]], [text.split(":") for text in sys.argv[2:]]
    assert ctypes.CDLL(None).unshare(0x40000000) == 0
    network.prepare_namespace()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    tempfile.tempdir = os.environ.get("TRIAL_DATA", "/dev/shm")
    switches = Path(tempfile.tempdir) / f"trial.{os.getpid()}"
    switches.write_text(variants[0][1])
    os.environ["WAYBILL_TRIAL"] = str(switches)
    settings = {"cache_mib": 2048 // part.groups, "log_retention_mib": 64, "router_threads": 3, "worker_threads": 2}
    settings |= {"link_hold_percent": 100, "link_hold_from_per_s": 0}
    changes = [number > 0 and variant[0] != variants[number - 1][0] for number, variant in enumerate(variants)]
    pauses = [SETTLING_S + 2 * changed for changed in changes]
    steps = ["0.2x2", "0.6x2", "1x1", *(f"1x{seconds}" for pause in pauses for seconds in (pause, MEASURED_S))]
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(run.PORT, part.groups, part.routers, settings))
        lines = stack.enter_context(contextlib.ExitStack())
        delays = lines.enter_context(network.delayed(cluster, float(variants[0][0])))
        flags = [f"--uri={cluster.uri}?localThresholdMS=1000", f"--steps={','.join(steps)}", "--keep", "--docs=30000"]
        flags += ["--clients=10000", "--connections=2000", *part.job_flags(1, BUSIEST_MOVES_PER_S * (len(set(changes)) == 1))]
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        job = stack.enter_context(run._Job([run.JOB, *flags], text=True, env=os.environ | {"GOMAXPROCS": "5"}, **pipes))
        stack.callback(job.kill)
        run._await_start(job)
        processes = cluster.status()
        is_roomy = len(os.sched_getaffinity(0)) >= 32
        seats = run._pin(stack, processes, None, 3, job.pid, delays.line_pids) if is_roomy else {"delay_lines": []}
        router = next(process for process in processes if not process.group)
        primary = next(process for process in processes if process.state == "primary" and process.group != "catalog")
        pids, at, measured = {"router": router.pid or 0, "primary": primary.pid or 0}, job.began_s + 5, []
        for (round_trip, listed), changed, pause in zip(variants, changes, pauses, strict=True):
            switches.with_suffix(".new").write_text(listed)
            switches.with_suffix(".new").rename(switches)
            if changed:
                lines.close()
                delays = lines.enter_context(network.delayed(cluster, float(round_trip)))
                for pid, core in zip(delays.line_pids, seats["delay_lines"], strict=False):
                    for thread in os.listdir(f"/proc/{pid}/task"):
                        os.sched_setaffinity(int(thread), [core])
            samples, used = [], []
            for seconds in (pause, MEASURED_S):
                at += seconds
                time.sleep(max(0, at - time.monotonic()))
                round_trip_ms = delays.round_trip_ms()["p50"] if samples else 0
                delays.round_trips_ms.clear()
                samples.append(Sample.take([], delays, pids))
                used.append([sum(_ticks(it.pid) for it in processes if bool(it.group) == is_node) for is_node in (False, True)])
            measured.append((Interval(*samples), round_trip_ms, [after - before for before, after in zip(*used, strict=True)]))
        assert job.stdout
        report = json.load(job.stdout)
    switches.unlink()
    for variant, step, (interval, round_trip_ms, ticks) in zip(sys.argv[2:], report["steps"][4::2], measured, strict=True):
        packets = "/".join(f"{rate / part.rate:.1f}" for rate in interval.packets_per_s().values())
        times = "/".join(f"{step['operations'][name]['p50_ms']:.1f}" for name in ("update", "read_by_key"))
        cpu = "/".join(f"{count * 1e4 / interval.seconds / part.rate:.0f}" for count in ticks)
        wakes = "/".join(f"{interval.wake_ups_per_s(name) / 1000:.1f}k" for name in pids)
        loads = "+".join(f"{load['running'] * 100:.0f}" for load in interval.thread_loads("router"))
        print(f"{variant} rt{round_trip_ms:.2f} p{packets} mv{step['txn_p50_ms']:.1f};{step['txn_p99_ms']:.0f} {times} us{cpu} w{wakes} {loads}")
    stolen = max(interval.cores_stolen() for interval, _, _ in measured)
    print(f"^{sys.argv[1]} failed {report['failures']} wrong {report['wrong_answers']} {report['audit'].get('error')} stolen {stolen:.1f}")


def _ticks(pid: int | None) -> int:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:13]))


main()
