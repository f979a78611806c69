"""The plots. They show every run, the worse ones too."""

import itertools
import statistics
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import NullFormatter, StrMethodFormatter

from benchmarks.results import TARGET_P99_MS, Results

COLOURS = {"waybill": "#0b6aa2", "mongodb": "#c4571a", "baseline": "#8a8a8a"}
LABELS = {"waybill": "Waybill, five groups", "mongodb": "MongoDB, one replica set", "baseline": "Waybill, baseline"}
LADDERS = {"ladder": ("waybill bench", "-", "o"), "go-ladder": ("Go driver", "--", "x")}
SIGNALS = {"failover": "SIGKILL", "freeze": "SIGSTOP"}


def draw(results: Results, directory: Path) -> None:
    for part, plot, name in [
        ("ladder", _latency_against_load, "latency-against-load"),
        ("failover", _failover, "failover"),
    ]:
        if results.select(part=part):
            plot(results).savefig(directory / f"{name}.png", dpi=110)


def _latency_against_load(results: Results) -> Figure:
    figure = Figure(figsize=(8, 4.2), layout="constrained")
    axes = figure.subplots()
    for (part, (generator, line, marker)), system in itertools.product(LADDERS.items(), results.systems(part="ladder")):
        runs, colour = results.select(part=part, system=system), COLOURS[system]
        if not runs:
            continue
        rates = sorted({run["rate"] for run in runs})
        medians = [statistics.median(run["txn_p99_ms"] for run in runs if run["rate"] == rate) for rate in rates]
        axes.plot(rates, medians, color=colour, linestyle=line, label=f"{LABELS[system]}, {generator}")
        axes.scatter([run["rate"] for run in runs], [run["txn_p99_ms"] for run in runs], color=colour, s=16, marker=marker)
    _latency_axis(axes)
    axes.set(xlabel="Writes a second offered, each with a read", xlim=(0, None))
    axes.xaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    axes.set_title("Each dot is a run, and lines join medians. A round stops at its first miss.", loc="left", size=10)
    figure.legend(frameon=False, loc="outside lower center", ncols=2)
    return figure


def _failover(results: Results) -> Figure:
    figure = Figure(figsize=(8, 6.4), layout="constrained")
    throughput, latency = figure.subplots(2, sharex=True)
    for (part, signal), system in itertools.product(SIGNALS.items(), results.systems()):
        for number, run in enumerate(results.select(part=part, system=system)):
            edges = [second - run["killed_at_s"] for second in range(len(run["writes_by_second"]) + 1)]
            line = "-" if part == "failover" else "--"
            style = {"color": COLOURS[system], "linestyle": line, "baseline": None, "alpha": 0.8}
            label = None if number else f"{LABELS[system]}, offered {run['rate']:,} a second, {signal}"
            throughput.stairs(run["writes_by_second"], edges, label=label, **style)
            latency.stairs([p99 or float("nan") for p99 in run["p99_ms_by_second"]], edges, **style)
    _latency_axis(latency)
    latency.set(xlabel="Seconds after the fault", ylabel="p99 of moves due that second, ms")
    throughput.set(ylabel="Writes acknowledged a second", ylim=(0, None))
    throughput.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    throughput.set_title("A primary is killed or frozen, and stays so. Each line is a run.", loc="left", size=10)
    figure.legend(frameon=False, loc="outside lower center")
    throughput.spines[["top", "right"]].set_visible(False)
    for axes in (throughput, latency):
        axes.axvline(0, color="black", linewidth=0.8, linestyle=":")
    return figure


def timeline(run: dict) -> Figure:
    """One run on many machines, second by second, with its faults."""
    figure = Figure(figsize=(11, 5.6), layout="constrained")
    throughput, latency = figure.subplots(2, sharex=True)
    style = {"color": COLOURS["waybill"], "baseline": None}
    throughput.stairs(run["writes_by_second"], **style)
    latency.stairs([p99 or float("nan") for p99 in run["p99_ms_by_second"]], **style)
    _latency_axis(latency)
    latency.set(xlabel="Seconds", ylabel="p99 of moves due that second, ms")
    throughput.set(ylabel="Writes acknowledged a second", ylim=(0, None))
    throughput.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    throughput.spines[["top", "right"]].set_visible(False)
    for fault in run["faults"]:
        for axes in (throughput, latency):
            axes.axvline(fault["at_s"], color="black", linewidth=0.8, linestyle=":")
        throughput.text(fault["at_s"], 1.01, fault["what"], transform=throughput.get_xaxis_transform(), size=9, rotation=20)
    return figure


def growth(runs: list[dict]) -> Figure:
    """Runs with the same load on each group."""
    figure = Figure(figsize=(8, 3.4), layout="constrained")
    runs = sorted(runs, key=lambda run: run["groups"])
    groups = [run["groups"] for run in runs]
    measures = {"writes_per_s": "Writes a second", "server_cpu_us_per_write": "Servers' CPU for a write, µs"}
    for axes, (key, label) in zip(figure.subplots(1, 2), measures.items(), strict=True):
        values = [run[key] for run in runs]
        axes.plot(groups, values, "o-", color=COLOURS["waybill"])
        axes.set(xlabel="Groups", ylabel=label, xticks=groups, ylim=(0, 1.15 * max(values)))
        axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
        axes.spines[["top", "right"]].set_visible(False)
    return figure


def _latency_axis(axes: Axes) -> None:
    axes.set(yscale="log", ylabel="Move p99, ms (log scale)")
    axes.set_ylim(bottom=1)
    axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    axes.yaxis.set_minor_formatter(NullFormatter())
    axes.axhline(TARGET_P99_MS, color="black", linewidth=0.8, linestyle="--")
    axes.text(1.005, TARGET_P99_MS, f"target,\n{TARGET_P99_MS} ms", transform=axes.get_yaxis_transform(), va="center")
    axes.grid(axis="y", alpha=0.3)
    axes.spines[["top", "right"]].set_visible(False)
