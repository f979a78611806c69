"""The ways of overloading a cluster, and the target for each."""

import argparse
import asyncio
import statistics
import time
from collections.abc import Callable
from typing import Any

import pymongo

from benchmarks.slice.sample import counters_of
from drills import staging
from drills.cluster import Cluster
from drills.overload.rig import Rig, Shape, errors, per_s, rigged, steps
from drills.staging import DATABASE, say

Figures = dict[str, Any]

FULL_PRIMARY = Shape(groups=1, routers=1, router_threads=3, narrow="primary", stolen=0.5)
FULL_ROUTER = Shape(groups=3, routers=1, router_threads=1, narrow="router")
WARM_UP_S = 2
MOVE_P99_MS = 25
BURST_S = 10
PAUSE_S = 3
# On the slice, five groups get 5,835 writes a second, and the busiest item 189 moves.
BUSIEST_PER_WRITE = 189 / 5835
IDLE_TRANSACTIONS = 3000


class Targets:
    def __init__(self) -> None:
        self.missed: list[str] = []

    def at_least(self, what: str, figure: float, target: float) -> float:
        return self._judge(what, figure, figure >= target, f"{target} or more")

    def at_most(self, what: str, figure: float, target: float) -> float:
        return self._judge(what, figure, figure <= target, f"{target} at most")

    def _judge(self, what: str, figure: float, is_met: bool, target: str) -> float:
        if not is_met:
            self.missed.append(f"{what}: {round(figure, 3)}, for a target of {target}")
        return round(figure, 3)


def capacity(rig: Rig) -> int:
    """The most writes a second that a small crowd gets done, flat out."""
    reports = [rig.run(clients, "--rate=0", "--seconds=4", "--even-items") for clients in (128, 384)]
    return round(max(per_s(report, "writes", 1) for report in reports))


def goodput(name: str, shape: Shape, options: argparse.Namespace, targets: Targets) -> Figures:
    """The writes that get done at twice and four times capacity, against the best rate seen."""
    with rigged(shape, options) as rig:
        best, rates, each = capacity(rig), {}, options.seconds
        loads = steps((0.5, WARM_UP_S), (2, WARM_UP_S + each), (4, each))
        for clients in options.crowds:
            report = rig.run(clients, f"--rate={best}", loads, "--even-items")
            start = 2 * WARM_UP_S
            rates[f"2x_{clients}"] = round(per_s(report, "writes", start, start + each))
            rates[f"4x_{clients}"] = round(per_s(report, "writes", start + each))
            targets.at_most(f"{name}: errors with {clients} clients", errors(report), 0)
            say(f"{name}: capacity {best}, and {rates}")
    worst = targets.at_least(f"{name}: goodput", min(rates.values()) / max(best, *rates.values()), 0.95)
    return {"capacity": best, "writes_per_s": rates, "worst_of_best": worst}


def read_then_write(options: argparse.Namespace, targets: Targets) -> Figures:
    """Moves that all read their stock and then write it, flat out, and all on one document."""
    with rigged(Shape(groups=3), options) as rig:
        report = rig.run(options.clients, "--workload=contended", "--rate=0", f"--seconds={3 * options.seconds}")
    reruns = report["txn_retries"] / report["operations"]["move"]["count"]
    return {
        **{key: report[key] for key in ("txn_per_s", "txn_p50_ms", "txn_p99_ms")},
        "reruns_per_move": targets.at_most("reruns for each move", reruns, 0.02),
        "p99_over_p50": targets.at_most("p99 over p50", report["txn_p99_ms"] / report["txn_p50_ms"], 3),
        "errors": targets.at_most("errors of moves that read and write", report["failures"], 0),
    }


def moves_share(options: argparse.Namespace, targets: Targets) -> Figures:
    """With one group full and round trips of 3 ms, moves must still be their 15% of what gets done."""
    with rigged(Shape(groups=3, narrow="primary", stolen=0.75, round_trip_ms=3), options) as rig:
        report = rig.run(options.clients, "--rate=0", f"--seconds={WARM_UP_S + 2 * options.seconds}")
        read_again = sum(counters_of(router)["pages_read_again"] for router in rig.cluster.routers())
    snapshots = report["operations"]["stock_snapshot"]
    writes, moves = (per_s(report, kind, WARM_UP_S) for kind in ("writes", "txns"))
    return {
        "writes_per_s": round(writes),
        "moves_share": targets.at_least("moves' share of writes", moves / writes, 0.14),
        **{key: report[key] for key in ("txn_p50_ms", "txn_p99_ms", "txn_retries")},
        "snapshot_p50_ms": snapshots["p50_ms"],
        "pages_read_again_per_snapshot": round(read_again / snapshots["count"], 3),
        "errors": targets.at_most("errors beside a full group", report["failures"], 0),
    }


def peak_of(rig: Rig, clients: int) -> int:
    """On one machine, the peak is 70% of the highest rate that holds a move's p99."""
    best, shares = capacity(rig), (0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9)
    report = rig.run(clients, f"--rate={best}", steps((0.2, WARM_UP_S), *((share, 2) for share in shares)))
    held = [step["multiple"] for step in report["steps"][1:] if step["txn_p99_ms"] <= MOVE_P99_MS]
    staging.require(held, f"not even {shares[0]:.0%} of {best} writes a second holds the p99 on this machine; give --peak")
    return round(0.7 * max(held) * best)


def burst(options: argparse.Namespace, targets: Targets) -> Figures:
    """Twice the peak for ten seconds."""
    before = 2 * WARM_UP_S
    with rigged(FULL_ROUTER, options) as rig:
        peak = options.peak or peak_of(rig, options.clients)
        loads = steps((0.5, WARM_UP_S), (1, WARM_UP_S), (2, BURST_S), (1, 2 * BURST_S))
        report = rig.run(options.clients, f"--rate={peak}", loads)
    # A write comes with a read, so this is a twentieth of a second's work.
    owed = [second["backlog"] for second in report["timeline"][before + BURST_S - 1 :]]
    drained_s = next((second for second, backlog in enumerate(owed) if backlog <= peak / 10), len(owed))
    return {
        "peak": peak,
        "writes_per_s_in_burst": round(per_s(report, "writes", before, before + BURST_S)),
        "backlog_max": report["backlog_max"],
        "backlog_at_end": owed[-1],
        "drained_s": targets.at_most("seconds to drain the burst", drained_s, BURST_S),
        "txn_retries": report["txn_retries"],
        "errors": targets.at_most("errors in the burst", report["failures"], 0),
    }


def pause(options: argparse.Namespace, targets: Targets) -> Figures:
    """Every member of every group stops for three seconds, at the peak and with round trips of 1 ms."""
    before, groups = 2 * WARM_UP_S, 5

    def strike() -> None:
        began = time.monotonic()
        members = [member for group in range(groups) for member in rig.cluster.members(f"g{group}")]
        time.sleep(max(0, began + before - time.monotonic()))
        with rig.cluster.paused(*members):
            time.sleep(PAUSE_S)

    with rigged(Shape(groups=groups, router_threads=4, round_trip_ms=1), options) as rig:
        peak = options.peak or peak_of(rig, options.clients)
        flags = (f"--rate={peak}", f"--busiest={peak * BUSIEST_PER_WRITE}", steps((0.5, 1), (1, before + PAUSE_S + 15)))
        report = rig.run(options.clients, *flags, meanwhile=strike)
    p99s_ms = [second["txn_p99_ms"] for second in report["timeline"]]
    usual_ms, after = statistics.median(p99s_ms[1:before]), p99s_ms[before + PAUSE_S :]
    back_s = next((second for second, p99_ms in enumerate(after) if p99_ms <= max(MOVE_P99_MS, 2 * usual_ms)), len(after))
    return {
        "peak": peak,
        "p99_ms": {"usual": round(usual_ms), "each_second_after": [round(p99_ms) for p99_ms in after]},
        "back_s": targets.at_most("seconds until moves are back on target", back_s, 5),
        "txn_retries": report["txn_retries"],
        "errors": targets.at_most("errors around the pause", report["failures"], 0),
    }


def busiest_item(options: argparse.Namespace, targets: Targets) -> Figures:
    """Other items' moves, while the busiest is offered twice what it can pass. Round trips of 3 ms keep that within the job's reach."""
    others_per_s, moves_per_write = 300, 0.15

    def offer(rig: Rig, busiest_per_s: float) -> tuple[float, float]:
        rate = round((max(others_per_s, 1.02 * busiest_per_s) + busiest_per_s) / moves_per_write)
        report = rig.run(options.clients, f"--rate={rate}", f"--busiest={busiest_per_s}", steps((1, WARM_UP_S), (1, options.seconds)))
        return per_s(report, "busiest_txns", WARM_UP_S), report["steps"][1]["other_items"]["p99_ms"]

    with rigged(Shape(groups=3, round_trip_ms=3), options) as rig:
        can_pass, _ = offer(rig, 200)
        (_, usual_ms), (passed, crowded_ms) = offer(rig, can_pass / 2), offer(rig, 2 * can_pass)
    return {
        "can_pass_per_s": round(can_pass),
        "passed_per_s": round(passed),
        "others_p99_ms": {"usual": usual_ms, "crowded": crowded_ms},
        "ratio": targets.at_most("other items' p99 over their usual", crowded_ms / usual_ms, 1.25),
    }


def absent(options: argparse.Namespace, targets: Targets) -> Figures:
    """Transactions in a healthy group, while thousands of others are open and idle, and then while thousands wait for a group that is down."""
    figures: Figures = {}

    def strike() -> None:
        figures.update(asyncio.run(probe_beside_the_absent(rig.cluster, options.seconds)))

    with rigged(Shape(groups=3, routers=1), options) as rig:
        report = rig.run(options.clients, "--rate=1000", f"--seconds={3 * options.seconds + 10}", meanwhile=strike)
    for beside in ("idle_transactions", "group_down"):
        targets.at_most(f"the slowest transaction beside {beside}, in ms", figures[beside]["max_ms"], 250)
    return figures | {"backlog_max": report["backlog_max"], "errors": targets.at_most("errors of the job", report["failures"], 0)}


async def probe_beside_the_absent(cluster: Cluster, seconds: int) -> Figures:
    async with staging.connect(cluster.routers()[0]) as client:
        keys = (await staging.shard(client, "probes", 4 * IDLE_TRANSACTIONS))["g1"]
        probes, own_key = client[DATABASE].probes, next(keys)

        async def mark(session: pymongo.asynchronous.client_session.AsyncClientSession, key: int = own_key) -> None:
            await probes.update_one({"_id": key}, {"$inc": {"marks": 1}}, upsert=True, session=session)

        async def open_one(key: int) -> pymongo.asynchronous.client_session.AsyncClientSession:
            session = client.start_session()
            await session.start_transaction()
            await mark(session, key)
            return session

        async def probe(span_s: float) -> Figures:
            times_ms, end = [], time.monotonic() + span_s
            async with client.start_session() as session:
                while (began := time.monotonic()) < end:
                    await session.with_transaction(mark)
                    times_ms.append(1000 * (time.monotonic() - began))
                    await asyncio.sleep(0.01)
            return {"p50_ms": round(statistics.median(times_ms), 1), "max_ms": round(max(times_ms), 1)}

        figures = {"usual": await probe(WARM_UP_S)}
        idle = await staging.in_parallel(open_one, [next(keys) for _ in range(IDLE_TRANSACTIONS)])
        figures["idle_transactions"] = await probe(seconds)
        await staging.in_parallel(lambda session: session.commit_transaction(), idle)
        # It is down for less than routers wait for an election, so nothing need fail.
        with cluster.paused(*cluster.members("g0")):
            figures["group_down"] = await probe(min(seconds, 6))
        marked = await probes.count_documents({"_id": {"$ne": own_key}, "marks": 1})
        staging.require(marked == IDLE_TRANSACTIONS, f"{IDLE_TRANSACTIONS} idle transactions committed, and {marked} are to be seen")
    return figures


STAGES: dict[str, Callable[[argparse.Namespace, Targets], Figures]] = {
    "full_primary": lambda *arguments: goodput("full_primary", FULL_PRIMARY, *arguments),
    "full_router": lambda *arguments: goodput("full_router", FULL_ROUTER, *arguments),
    "read_then_write": read_then_write,
    "moves_share": moves_share,
    "burst": burst,
    "pause": pause,
    "busiest_item": busiest_item,
    "absent": absent,
}
