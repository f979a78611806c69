"""A Markdown table of every measure: the median of the rounds, and their range."""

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


def summarise(results: Results) -> str:
    systems = results.systems()
    rows = [["Load", "Measure", *systems], ["---"] * (2 + len(systems))]
    if results.select(part="ladder"):
        rates = [_spread(results.highest_rates(system)) for system in systems]
        rows.append(["Ladder", "highest rate with a move p99 of 25 ms or less", *rates])
    for heading, wanted, figures in SECTIONS:
        for name, label in figures.items() if results.select(**wanted) else []:
            cells = [_spread([run[name] for run in results.select(system=system, **wanted)]) for system in systems]
            rows.append([heading, label, *cells])
            heading = ""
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
