"""Markdown tables. Each figure is the median of the rounds, with their range."""

import statistics

from benchmarks.parts import LIGHT_RATE
from benchmarks.results import Results

SPEED = {"writes_per_s": "writes/s", "txn_p99_ms": "move p99, ms"}
COST = {"writes_per_server_cpu_s": "writes per CPU-second"} | SPEED
LATENCY = {"txn_p50_ms": "move p50, ms", "txn_p99_ms": "move p99, ms"}
RETRIES = SPEED | {"txn_retries": "retries", "txn_attempts_max": "most attempts"}
AT_PEAK = {"rate": "peak, writes/s", "failures": "failures"}
FAILOVER = {"gap_ms": "its group's longest pause, ms", "avoiding_p99_ms": "p99 of moves that avoid it, ms"}
BURST = {"burst_p99_ms": "move p99 in the burst, ms", "drain_ms": "time to drain, ms"}
KEPT = {"writes_per_s": "writes/s", "memory_mib": "most memory, MiB"}
ROUND_TRIP = {"round_trip_p50_ms": "real round trip p50, ms", "round_trip_p99_ms": "real round trip p99, ms"}

# A heading, the runs under it, and their figures.
SECTIONS = [
    ("Flat out", {"part": "flat"}, COST),
    ("3,000 writes/s", {"part": "ladder", "rate": LIGHT_RATE}, LATENCY),
    ("`hot`", {"part": "hot"}, RETRIES),
    ("`contended`", {"part": "contended"}, RETRIES),
    ("Go driver, flat out", {"part": "stock", "workload": "peak", "rate": 0}, COST),
    ("Go driver, 3,000 writes/s", {"part": "stock", "rate": LIGHT_RATE}, LATENCY),
    ("Go driver, `hot`", {"part": "stock", "workload": "hot"}, RETRIES),
    ("Go driver, `contended`", {"part": "stock", "workload": "contended"}, RETRIES),
    ("Primary killed", {"part": "failover"}, AT_PEAK | FAILOVER),
    ("Primary frozen", {"part": "freeze"}, AT_PEAK | FAILOVER),
    ("Burst", {"part": "burst"}, AT_PEAK | BURST),
    ("Flat out, 512 clients", {"part": "overload", "rate": 0}, KEPT),
    ("Offered twice that", {"part": "overload", "clients": None}, KEPT | {"failures": "failed or never started"}),
    ("1 ms apart, at peak", {"part": "apart", "workload": "peak"}, SPEED | ROUND_TRIP),
    ("1 ms apart, `hot`", {"part": "apart", "workload": "hot"}, SPEED | ROUND_TRIP),
]

GO_FLAT, GO_LIGHT = {"part": "stock", "workload": "peak", "rate": 0}, {"part": "stock", "rate": LIGHT_RATE}
GO_HOT, GO_CONTENDED = ({"part": "stock", "workload": workload} for workload in ("hot", "contended"))
# A label, the runs, their figure, and the target and goal for Waybill's over MongoDB's.
TARGETS = [
    ("Writes per CPU-second, flat out, 128 clients", {"part": "flat"}, "writes_per_server_cpu_s", [5, 10]),
    ("The same, Go", GO_FLAT, "writes_per_server_cpu_s", [5, 10]),
    ("Highest rate with a move p99 of 25 ms or less", {"part": "ladder"}, "highest_rate", [6]),
    ("The same, Go", {"part": "go-ladder"}, "highest_rate", [6]),
    ("Move p99 at 3,000 writes/s, ms", {"part": "ladder", "rate": LIGHT_RATE}, "txn_p99_ms", [0.5, 0.25]),
    ("The same, Go", GO_LIGHT, "txn_p99_ms", [0.5, 0.25]),
    ("`hot`, 64 clients: moves/s", {"part": "hot"}, "writes_per_s", [5, 25]),
    ("Its p99, ms", {"part": "hot"}, "txn_p99_ms", []),
    ("`hot`, Go: moves/s", GO_HOT, "writes_per_s", [5, 25]),
    ("Its p99, ms", GO_HOT, "txn_p99_ms", []),
    ("`contended`, 64 clients: moves/s", {"part": "contended"}, "writes_per_s", [1]),
    ("Its most attempts at one move", {"part": "contended"}, "txn_attempts_max", []),
    ("`contended`, Go: moves/s", GO_CONTENDED, "writes_per_s", [1]),
    ("Its most attempts at one move", GO_CONTENDED, "txn_attempts_max", []),
]
GATES = [
    ("A primary is killed: its group's longest pause, ms", {"part": "failover"}, "gap_ms", 10_000),
    ("The p99 of moves that avoid it, for 30 s", {"part": "failover"}, "avoiding_p99_ms", 50),
    ("A primary falls silent: its group's longest pause, ms", {"part": "freeze"}, "gap_ms", 10_000),
    ("The p99 of moves that avoid it, for 30 s", {"part": "freeze"}, "avoiding_p99_ms", 50),
    ("Twice the peak for 10 s: time to drain, ms", {"part": "burst"}, "drain_ms", 10_000),
    ("Replicas 1 ms apart: move p99, ms", {"part": "apart", "workload": "peak"}, "txn_p99_ms", 25),
]


def summarise(results: Results) -> str:
    systems = results.systems()
    rows = [["Load", "Measure", *systems], ["---"] * (2 + len(systems))]
    for heading, part in [("Ladder", "ladder"), ("Go driver, ladder", "go-ladder")]:
        if results.select(part=part):
            rates = [_spread(results.highest_rates(system, part)) for system in systems]
            rows.append([heading, "highest rate with a move p99 of 25 ms or less", *rates])
    for heading, wanted, figures in SECTIONS:
        for name, label in figures.items() if results.select(**wanted) else []:
            cells = [_spread([run[name] for run in results.select(system=system, **wanted)]) for system in systems]
            rows.append([heading, label, *cells])
            heading = ""
    return _table(rows)


def against_targets(results: Results) -> str:
    rows = [["Measure", "Waybill", "MongoDB", "Ratio", "Target; goal", "Result"], ["---"] * 6]
    for label, wanted, name, limits in TARGETS:
        ours, theirs = (_figures(results, system, wanted, name) for system in ("waybill", "mongodb"))
        if not (ours and theirs):
            continue
        ratio = statistics.median(ours) / statistics.median(theirs) if statistics.median(theirs) else None
        ratio_cell = "" if ratio is None else f"{ratio:.2g}" if ratio < 10 else f"{ratio:,.0f}"
        limits_cell = "; ".join(f"{limit:g}" for limit in limits)
        rows.append([label, _spread(ours), _spread(theirs), ratio_cell, limits_cell, _verdict(ratio, name, limits)])
    return _table(rows)


def gates(results: Results) -> str:
    """Every run is shown, and a gate is met only if all met it."""
    rows = [["Gate", "Limit", "At writes/s", "Each run", "Result"], ["---"] * 5]
    for label, wanted, name, limit in GATES:
        if runs := results.select(system="waybill", **wanted):
            figures = [run[name] for run in runs]
            is_met = all(run[name] is not None and run[name] <= limit and not run["failures"] for run in runs)
            each = "; ".join("never" if figure is None else _number(figure) for figure in figures)
            rates = _spread([run["rate"] for run in runs])
            rows.append([label, _number(limit), rates, each, "Met" if is_met else "**Missed**"])
    return _table(rows)


def _figures(results: Results, system: str, wanted: dict, name: str) -> list[float]:
    if name == "highest_rate":
        return results.highest_rates(system, wanted["part"])
    return [run[name] for run in results.select(system=system, **wanted)]


def _verdict(ratio: float | None, name: str, limits: list[float]) -> str:
    if ratio is None or not limits:
        return ""
    met = [ratio <= limit if name.endswith("_ms") else ratio >= limit for limit in limits]
    return "Met" if all(met) else "Target met, goal missed" if met[0] else "**Missed**"


def _table(rows: list[list[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


def _spread(values: list[float | None]) -> str:
    """A figure is None if what it times never happened."""
    if None in values:
        return ", ".join("never" if value is None else _number(value) for value in values) if any(values) else "none"
    if len(set(values)) <= 1:
        return "".join(map(_number, values[:1]))
    return f"{_number(statistics.median(values))} ({_number(min(values))} to {_number(max(values))})"


def _number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"
