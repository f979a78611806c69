"""The whole cluster's figures between two times: a step of the job, or of the control."""

import collections
import functools
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from benchmarks.full_size.machine import CONTROL_STEPS
from benchmarks.full_size.records import Json, Machine, Run, Thread, Usage, mean, quantile

# A shorter step is a warm-up.
STEP_S_MIN = 8
# A router keeps up if its generator's backlog is no more than the operations of so long.
BACKLOG_S_MAX = 0.25
# Moves are as before while their median is within this multiple of that in the run's first long step.
SLOWDOWN_MAX = 1.5
SERVERS = ("primary", "secondary", "catalog", "router")


@dataclass(frozen=True)
class Network:
    # The interface that carries the cluster's packets, and the programs that tunnel them, if any do.
    interface: str
    tunnel: list[str]


class Window:
    def __init__(self, machines: list[Machine], network: Network, began: float, ended: float) -> None:
        self.network = network
        self.usages = [usage for machine in machines if (usage := Usage(machine, began, ended)).seconds]
        self.routers = [usage for usage in self.usages if usage.is_router]
        self.nodes = [usage for usage in self.usages if not usage.is_router]

    @functools.cached_property
    def _round_trips_ms(self) -> dict[str, list[float]]:
        """Each is listed under both of its ends."""
        found: dict[str, list[float]] = collections.defaultdict(list)
        for usage in self.usages:
            for name, times in usage.times_ms.items():
                if name.startswith("round_trip/"):
                    found[usage.machine.host] += times
                    found[name.partition("/")[2]] += times
        return found

    def round_trip_ms(self, share: float, usages: list[Usage] | None = None) -> float:
        return quantile((time for usage in usages or self.usages for time in self._round_trips_ms[usage.machine.host]), share)

    def request_ms(self, name: str, share: float) -> float:
        return quantile((time for usage in self.routers for time in usage.times_ms[f"request/{name}"]), share)

    def net(self, usage: Usage, *counters: str) -> float:
        return sum(usage.rate(f"net/{self.network.interface}/{counter}") for counter in counters)

    def packets(self, usage: Usage) -> float:
        return self.net(usage, "packets_in", "packets_out")

    def megabytes(self, usage: Usage) -> float:
        return self.net(usage, "bytes_in", "bytes_out") / 1e6

    def tunnel(self, usage: Usage) -> list[Thread]:
        return [thread for thread in usage.threads if thread.process in self.network.tunnel]

    def tunnel_cores(self, usage: Usage) -> float:
        return sum(thread.running for thread in self.tunnel(usage))

    def total(self, figure: Callable[[Usage], float]) -> float:
        return sum(map(figure, self.usages))

    def metric(self, name: str) -> float:
        return self.total(lambda usage: usage.metric(name))

    def in_line(self, cause_or_group: str) -> float:
        return sum(usage.metric("gate_waiting", label=cause_or_group) for usage in self.routers)

    def places(self, group: str) -> float:
        """Each router's mean limit while it had a line for that group, added up."""
        return sum(usage.metric("gate_places", label=group) for usage in self.routers)

    def cores(self, *roles: str) -> float:
        """With no roles, those of every thread."""
        return self.total(lambda usage: sum(thread.running for thread in usage.threads if not roles or thread.role in roles))

    @functools.cached_property
    def deciders(self) -> list[tuple[Usage, Thread]]:
        """Each primary's deciding thread, the one with the most statements and pages first."""
        found = [(usage, thread) for usage in self.nodes for thread in usage.threads if (thread.role, thread.name) == ("primary", "main")]
        return sorted(found, key=lambda pair: -sum(pair[0].metric(name, pair[1].process) for name in ("statements", "pages")))


class Step(Window):
    """One step of a run. Its first second is left out of the machines' figures, since the rate has only just changed."""

    def __init__(self, machines: list[Machine], network: Network, run: Run, number: int) -> None:
        steps = run.whole["steps"]
        self.run, self.number, self.report = run, number, steps[number]
        first = sum(step["seconds"] for step in steps[:number])
        self.seconds = slice(first, first + self.report["seconds"])
        self.timeline: list[Json] = run.whole["timeline"][self.seconds]
        self.offered = run.whole["rate"] * self.report["multiple"]
        began = run.whole["started_unix_ms"] / 1000 + first
        ended = began + self.report["seconds"]
        super().__init__(machines, network, began + 1, ended)
        events = [event for machine in machines for event in machine.events if began <= event["began"] < ended]
        self.gaps_ms = [(event["ended"] - event["began"]) * 1000 for event in events if event["name"].startswith("gap/")]
        self.faults = [event["name"].removeprefix("fault/") for event in events if event["name"].startswith("fault/")]
        # A run may leave some routers idle.
        self.routers = [usage for usage in self.routers if usage.machine.host in run.parts]
        self.usages = self.nodes + self.routers

    def done(self, kind: str = "writes") -> float:
        return mean(second[kind] for second in self.timeline)

    def routers_keeping_up(self) -> int:
        last_seconds = (part["timeline"][self.seconds][-1] for part in self.run.parts.values())
        return sum(second["backlog"] <= BACKLOG_S_MAX * second["due"] for second in last_seconds)

    def usual_routers_move(self) -> Json:
        """The median over the generators of each percentile, which one stalled machine does not decide."""
        moves = [part["steps"][self.number]["operations"]["move"] for part in self.run.parts.values()]
        return {key: quantile((move[key] for move in moves), 0.5) for key in ("p50_ms", "p99_ms")}

    def slowest_update_ms(self) -> float:
        """The median over the generators. Each updates every group many times a second, so no group went longer without a write."""
        updates = [part["steps"][self.number]["operations"].get("update") for part in self.run.parts.values()]
        return quantile((max(map(int, update["histogram_us"])) / 1000 for update in updates if update), 0.5)

    def seconds_to_recover(self) -> list[int]:
        """From the step's start to the end of its last second with a backlog, and of its last with slow moves."""
        first = next(step for step in self.run.whole["steps"] if step["seconds"] >= STEP_S_MIN)
        behind = (second["backlog"] > BACKLOG_S_MAX * second["due"] for second in self.timeline)
        slow = (second["txn_p50_ms"] > SLOWDOWN_MAX * first["operations"]["move"]["p50_ms"] for second in self.timeline)
        return [max((number for number, is_bad in enumerate(seconds, 1) if is_bad), default=0) for seconds in (behind, slow)]

    def operation(self, name: str) -> Json:
        return self.report["operations"].get(name) or collections.defaultdict(lambda: float("nan"))


def steps_of(machines: list[Machine], network: Network, run: Run) -> Iterator[Step]:
    return (Step(machines, network, run, number) for number, step in enumerate(run.whole["steps"]) if step["seconds"] >= STEP_S_MIN)


def control_windows(machines: list[Machine], network: Network) -> dict[tuple[int, int], Window]:
    """By packets a second and their bytes, the last time that the most machines made that step together."""
    events = (event for machine in machines for event in machine.events if event["name"].startswith("control/"))
    makers = collections.Counter((event["name"], event["began"], event["ended"]) for event in events)
    spans = {name: (began, ended) for name, began, ended in sorted(makers, key=lambda span: (makers[span], span[1]))}
    found = {(int(name.split("/")[1]), int(name.split("/")[2])): Window(machines, network, *span) for name, span in spans.items()}
    return {step: found[step] for step in CONTROL_STEPS if step in found}
