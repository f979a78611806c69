"""The tables, in Markdown. The first has a column for the last step of each run, and the others back it up."""

import math
import statistics
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass

from benchmarks.full_size.records import Json, Machine, Run, Thread, Usage, mean, quantile
from benchmarks.full_size.window import SERVERS, Network, Step, Window, control_windows, steps_of

Cell = str | float | Iterable[float]
Row = tuple[str, Callable[[Step], Cell] | None]

# The round trips and syncs that each must wait for in turn. The median move has five statements.
FLOORS = {"move": (10, 3), "update": (4, 2), "read_by_key": (1, 0)}
# The kernel's and the store's least work for a write and its read, in large batches, and the packets that those take.
FLOOR_CPU_US, FLOOR_PACKETS = 73, 3.8
MOVE_PHASES = ("queued", "reruns", "pallet", "stock", "rest", "commit")
GATE_CAUSES = ("router", "network", "group", "document")
HUBS = 3
# The job gives this time to an operation that failed, or never started.
FAILED_MS = 120_000
# With a smaller share of the moves than this, the busiest item is just one of even items.
BUSIEST_SHARE_MIN = 0.005
# A router's thread that runs less has no clients.
IN_USE_MIN = 0.1
HALF_MOST_LAST = (0.5, 0.9, 1)


@dataclass(frozen=True)
class Hardware:
    """What the machines can do with no job."""

    cores: int
    round_trip_ms: float
    sync_ms: float
    packet_us: float

    @staticmethod
    def measure(machines: list[Machine], control: dict[tuple[int, int], Window]) -> "Hardware":
        idle = control[0, 0]
        costs = [_packet_us(window, idle) for (rate, _), window in control.items() if rate]
        sync_ms = quantile((machine.sync_ms for machine in machines), 0.5)
        return Hardware(sum(machine.cores for machine in machines), idle.round_trip_ms(0.5), sync_ms, min(costs))

    def floor_ms(self, operation: str, round_trip_ms: float) -> float:
        trips, syncs = FLOORS[operation]
        return trips * round_trip_ms + syncs * self.sync_ms

    def writes_per_s(self, job_us: float) -> float:
        return round(self.cores * 1e6 / (FLOOR_CPU_US + FLOOR_PACKETS * self.packet_us + job_us), -3)


def _packet_us(window: Window, idle: Window) -> float:
    """The processor time that both ends spend on one packet, the sender's own included."""
    return _ratio((window.cores() - idle.cores()) * 1e6, _sent(window) - _sent(idle))


def _sent(window: Window) -> float:
    return window.total(lambda usage: window.net(usage, "packets_out"))


def _ratio(top: float, bottom: float) -> float:
    return top / bottom if bottom else math.nan


def _text(cell: Cell) -> str:
    if isinstance(cell, str):
        return cell
    if not isinstance(cell, int | float):
        return "; ".join(map(_text, cell))
    if math.isnan(cell):
        return "none"
    return f"{cell:,.0f}" if abs(cell) >= 9.95 or cell == int(cell) else f"{cell:.1f}" if abs(cell) >= 0.995 else f"{cell:.2f}"


def _markdown(head: Sequence[str], rows: Iterable[Sequence[Cell]]) -> str:
    lines = [" | ".join(head), " | ".join(["---", *["--:"] * (len(head) - 1)]), *(" | ".join(map(_text, row)) for row in rows)]
    return "".join(f"| {line} |\n" for line in lines)


def _percent(*shares: float) -> list[float]:
    return [share if math.isnan(share) else round(100 * share) for share in shares]


def _p50_p99(figures: Json) -> Cell:
    return "; ".join("failed" if figures[key] >= FAILED_MS else _text(figures[key]) for key in ("p50_ms", "p99_ms"))


def _busiest_item(step: Step) -> Cell:
    busiest, others = step.report["busiest_item"], step.report["other_items"]
    return _p50_p99(busiest) if busiest["count"] >= BUSIEST_SHARE_MIN * others["count"] else "none"


def _request_rows(hardware: Hardware) -> Iterator[Row]:
    yield "Requests: times in ms, as p50; p99", None
    yield "Writes a second: offered; done", lambda step: (step.offered, step.done())
    yield "Moves a second: offered; done", lambda step: (step.operation("move")["count"] / len(step.timeline), step.done("txns"))
    yield "Routers that kept up", Step.routers_keeping_up
    yield "The limit, in writes a second", lambda step: hardware.writes_per_s(step.cores("generator") * 1e6 / step.done())
    yield "Bare round trip", lambda step: (step.round_trip_ms(0.5), step.round_trip_ms(0.99))
    for name, label in (("move", "Move"), ("update", "Update"), ("read_by_key", "Read by key")):
        yield from _operation_rows(hardware, name, label)
    yield "Snapshot of five groups", lambda step: _p50_p99(step.operation("stock_snapshot"))
    yield "Move, at the median router", lambda step: _p50_p99(step.usual_routers_move())
    yield "Move of the busiest item", _busiest_item
    yield "↳ how many were done in a second", lambda step: step.done("busiest_txns")
    yield "Move of any other item", lambda step: _p50_p99(step.report["other_items"])
    for phase in MOVE_PHASES:
        yield _phase_row(phase)
    yield "In the whole run: failed; wrong; audit", lambda step: _verdict(step.run.whole)


def _operation_rows(hardware: Hardware, name: str, label: str) -> Iterator[Row]:
    yield label, lambda step: _p50_p99(step.operation(name))
    yield (
        "↳ its limit, at the idle round trip; at this one",
        lambda step: [hardware.floor_ms(name, trip) for trip in (hardware.round_trip_ms, step.round_trip_ms(0.5))],
    )


def _phase_row(phase: str) -> Row:
    return f"↳ {phase}", lambda step: _p50_p99(step.report["other_items"]["phases"][phase])


def _verdict(report: Json) -> str:
    return f"{report['failures']:,}; {report['wrong_answers']}; {report['audit'].get('error', 'clean')}"


def _phase_times(run: Run) -> dict[str, dict[str, float]]:
    """For each phase of the job, the seconds that each generator took."""
    phases = {"Loading": "load_s", "The run and its drain": "run_s", "The audit": "audit_s"}
    return {label: {host: part[field] for host, part in run.parts.items()} for label, field in phases.items()}


def _job_rows() -> Iterator[Row]:
    def row(label: str) -> Row:
        return label, lambda step: "; ".join(f"{quantile(_phase_times(step.run)[label].values(), share):.1f}" for share in HALF_MOST_LAST)

    yield "The job's phases: seconds until half; 90%; the last had finished", None
    yield "Seconds of arrivals, with the warm-up", lambda step: step.run.whole["seconds"]
    yield from map(row, ("Loading", "The run and its drain", "The audit"))


def _share_rows() -> Iterator[Row]:
    def row(label: str, share: Callable[[Step, Usage], float]) -> Row:
        return label, lambda step: _percent(*(mean(share(step, usage) for usage in kind) for kind in (step.nodes, step.routers)))

    def of_threads(label: str, cores: Callable[[Step, Thread], float]) -> Row:
        return row(label, lambda step, usage: sum(cores(step, thread) for thread in usage.threads) / usage.machine.cores)

    def is_other(step: Step, thread: Thread) -> bool:
        return thread.role not in (*SERVERS, "generator", "kernel", *step.network.tunnel)

    yield "Machines' time, in % of their cores: nodes'; routers'", None
    yield of_threads("Computing: Waybill's own code", lambda _, thread: (thread.running - thread.system) * (thread.role in SERVERS))
    yield of_threads("Computing: the job", lambda _, thread: thread.running * (thread.role == "generator"))
    yield of_threads("Sending and syncing: Waybill in the kernel", lambda _, thread: thread.system * (thread.role in SERVERS))
    yield of_threads("Sending: the tunnel", lambda step, thread: thread.running * (thread.role in step.network.tunnel))
    yield of_threads("Kernel threads", lambda _, thread: thread.running * (thread.role == "kernel"))
    yield of_threads("This sampling, and the rest", lambda step, thread: thread.running * is_other(step, thread))
    yield row("Stolen by the host", lambda _, usage: usage.cpu("steal"))
    yield row("Idle, awaiting the disk", lambda _, usage: usage.cpu("iowait"))
    yield row("Idle", lambda _, usage: usage.cpu("idle"))
    yield "µs for each write: Waybill; the tunnel; the job", lambda step: [
        cores * 1e6 / step.done() for cores in (step.cores(*SERVERS), step.total(step.tunnel_cores), step.cores("generator"))
    ]


def _load(threads: Iterable[Thread], count: int) -> Cell:
    """The threads' time, shared among so many."""
    listed = list(threads)
    return _percent(_ratio(sum(thread.running for thread in listed), count), _ratio(sum(thread.waiting for thread in listed), count))


def _thread_rows() -> Iterator[Row]:
    def of_primaries(label: str, which: slice, is_wanted: Callable[[str], bool]) -> Row:
        def cell(step: Step) -> Cell:
            chosen = step.deciders[which]
            threads = (thread for usage, decider in chosen for thread in usage.threads if thread.process == decider.process)
            return _load((thread for thread in threads if is_wanted(thread.name)), len(chosen))

        return label, cell

    def serving(step: Step) -> list[Thread]:
        threads = (thread for usage in step.routers for thread in usage.threads)
        return [thread for thread in threads if thread.role == "router" and thread.running >= IN_USE_MIN]

    def secondaries(step: Step) -> Cell:
        threads = [thread for usage in step.nodes for thread in usage.threads if thread.role == "secondary"]
        return _load(threads, len({thread.process for thread in threads}))

    def tunnels(step: Step, usages: list[Usage]) -> Cell:
        return _load((max(step.tunnel(usage), key=lambda one: one.running) for usage in usages if step.tunnel(usage)), len(usages))

    helpers = ("links", "worker")
    yield "Threads, in % of a core: running; waiting for a processor", None
    for label, which in (("A hub's primary", slice(HUBS)), ("Another primary", slice(HUBS, None))):
        yield of_primaries(f"{label}: deciding", which, lambda name: name == "main")
        yield of_primaries("↳ its link thread and workers", which, lambda name: name in helpers)
        yield of_primaries("↳ its log, store and the rest", which, lambda name: name not in ("main", *helpers))
    yield "A secondary, all threads", secondaries
    yield "A router's thread that is in use", lambda step: _load(serving(step), len(serving(step)))
    yield "↳ how many each router uses", lambda step: len(serving(step)) / len(step.routers)
    yield "The tunnel's busiest thread, beside nodes", lambda step: tunnels(step, step.nodes)
    yield "The same, beside routers", lambda step: tunnels(step, step.routers)


def _sending_rows() -> Iterator[Row]:
    def each(step: Step, figure: Callable[[Usage], float]) -> Cell:
        return quantile(map(figure, step.nodes), 0.5), max(map(figure, step.nodes)), quantile(map(figure, step.routers), 0.5)

    def disk(usage: Usage, counter: str) -> float:
        return sum(rate for name, rate in usage.rates.items() if name.startswith("disk/") and name.endswith(counter))

    def packets_per_write(step: Step) -> Cell:
        with_routers = sum(map(step.packets, step.routers))
        return _sent(step) / step.done(), with_routers / step.done(), (_sent(step) - with_routers) / step.done()

    yield "Sending and disks", None
    yield "Thousands of packets a second, in and out: a node's machine; the busiest; a router's", lambda step: each(
        step, lambda usage: step.packets(usage) / 1000
    )
    yield "MB a second, likewise", lambda step: each(step, step.megabytes)
    yield "Packets for each write, with bare acknowledgements: all; routers'; between members", packets_per_write
    yield "Retransmissions, in % of packets; timeouts a second", lambda step: (
        _ratio(100 * step.total(lambda usage: usage.rate("Tcp/RetransSegs")), _sent(step)),
        step.total(lambda usage: usage.rate("TcpExt/TCPTimeouts")),
    )
    yield "For each write: requests; log entries; syncs", lambda step: [
        step.metric(name) / step.done() for name in ("node_requests", "entries_proposed", "log_syncs")
    ]
    yield "MiB in a primary's store's files", lambda step: mean(
        usage.metric("store_bytes", thread.process) / 2**20 for usage, thread in step.deciders
    )
    yield "A node's disk: % busy; MB a second; ms for a log write", lambda step: (
        mean(disk(usage, "/busy") / 10 for usage in step.nodes),
        mean(disk(usage, "/bytes") / 1e6 for usage in step.nodes),
        _ratio(step.metric("log_write_seconds_sum"), step.metric("log_write_seconds_count")),
    )


def _waiting_rows() -> Iterator[Row]:
    def probe(label: str, name: str) -> Row:
        return label, lambda step: (step.request_ms(name, 0.5), step.request_ms(name, 0.99))

    def at_hubs(step: Step, name: str) -> float:
        return sum(usage.metric(name, thread.process) for usage, thread in step.deciders[:HUBS])

    def count(step: Step, name: str) -> float:
        return round(step.total(lambda usage: usage.metric(name) * usage.seconds))

    yield "What requests wait for: probes in ms, as p50; p99", None
    yield probe("The router: a ping", "ping")
    yield probe("And a primary, confirmed: a read", "read")
    yield probe("And replication: a plain write", "plain_write")
    yield probe("And a claim: a retryable write", "retryable_write")
    yield "Operations under way, on average; at the end", lambda step: (step.done("backlog"), step.timeline[-1]["backlog"])
    yield "Requests that wait for a lock or a turn: all; at hubs", lambda step: (
        step.metric("waiting_requests"),
        at_hubs(step, "waiting_requests"),
    )
    yield "A second: lock waits; wounds; reruns; refusals", lambda step: (
        step.metric("lock_waits"),
        step.metric("wounds"),
        step.report["txn_retries"] / len(step.timeline),
        step.metric("overloaded"),
    )
    yield "A second: waits for a client; for a connection", lambda step: map(step.done, ("waited_for_client", "waited_for_connection"))
    yield "The gate: % of operations that waited; their mean wait", lambda step: (
        _ratio(100 * step.metric("gate_held"), step.done("ended")),
        _ratio(step.metric("gate_held_seconds"), step.metric("gate_held")),
    )
    yield f"↳ in line for the {'; '.join(GATE_CAUSES)}", lambda step: [
        step.in_line(cause) for cause in GATE_CAUSES
    ]
    yield "Changes of primary; campaigns", lambda step: (count(step, "elections"), count(step, "campaigns"))
    yield "Ranges that moved; waits for the disk in a second", lambda step: (count(step, "ranges_handed_over"), step.metric("disk_waits"))


def main_table(hardware: Hardware, steps: list[Step]) -> str:
    rows = [*_request_rows(hardware), *_job_rows(), *_share_rows(), *_thread_rows(), *_sending_rows(), *_waiting_rows()]
    cells = ([label, *map(cell, steps)] if cell else [f"**{label}**", *[""] * len(steps)] for label, cell in rows)
    return _markdown(["Run", *(step.run.name for step in steps)], cells)


def steps_table(steps: list[Step]) -> str:
    def row(step: Step) -> list[Cell]:
        rates: list[Cell] = [step.run.name, step.offered, step.done(), step.done("txns"), step.routers_keeping_up()]
        times = [_p50_p99(step.operation("move")), _p50_p99(step.usual_routers_move())]
        trip = (step.round_trip_ms(0.5), step.round_trip_ms(0.99))
        return [*rates, *times, trip, _sent(step) / step.done(), step.metric("node_requests") / step.done(), step.metric("wounds")]

    head = ["Run", "Offered", "Done", "Moves done", "Routers that kept up", "Move", "At the median router", "Round trip"]
    return _markdown([*head, "Packets a write", "Requests a write", "Wounds a second"], map(row, steps))


def recovery_table(steps: list[Step]) -> str:
    """Begin a step at each fault, and at the end of each burst."""

    def row(step: Step) -> list[Cell]:
        worst = min(second["txns"] for second in step.timeline), max(second["txn_p99_ms"] for second in step.timeline)
        about: list[Cell] = [step.run.name, step.offered, len(step.timeline), ", ".join(step.faults)]
        return [*about, max(step.gaps_ms, default=math.nan), step.slowest_update_ms(), *worst, step.seconds_to_recover()]

    head = ["Run", "Offered", "Seconds", "Faults", "A group's longest gap", "Slowest update, at the median router"]
    return _markdown([*head, "Fewest moves in a second", "Worst second's move p99", "Seconds until no backlog; until moves are as before"], map(row, steps))


def lines_table(steps: list[Step]) -> str:
    """For each step in which work waited at the gate for some group, the group with the longest line."""

    def rows(step: Step) -> Iterator[list[Cell]]:
        def line(primary: Thread) -> float:
            return step.in_line(primary.process.rpartition("-")[0])

        for usage, primary in sorted(step.deciders, key=lambda pair: -line(pair[1]))[:1]:
            if line(primary) >= 1:
                load: list[Cell] = [usage.metric("statements", primary.process), _percent(primary.running, primary.waiting)]
                machine = [*_percent(usage.cpu("steal")), step.round_trip_ms(0.5, [usage])]
                held = (line(primary), step.places(primary.process.rpartition("-")[0]), usage.metric("waiting_requests", primary.process))
                yield [step.run.name, step.offered, primary.process, held, *load, *machine]

    head = ["Run", "Offered", "Longest line's primary", "In line; places at the gate; waiting in the primary", "Statements"]
    head += ["Deciding: running; waiting", "% stolen", "Round trip"]
    return _markdown(head, (row for step in steps for row in rows(step)))


def control_table(control: dict[tuple[int, int], Window]) -> str:
    def row(rate: int, size: int, window: Window) -> list[Cell]:
        sent, received = (mean(window.net(usage, counter) for usage in window.usages) for counter in ("packets_out", "packets_in"))
        megabytes = mean(window.net(usage, "bytes_out") / 1e6 for usage in window.usages)
        times = [window.round_trip_ms(share) for share in (0.5, 0.9, 0.99)]
        shares = _percent(mean(map(window.tunnel_cores, window.usages)), mean(usage.cpu("steal") for usage in window.usages))
        cost = _packet_us(window, control[0, 0]) if rate else math.nan
        return [f"{rate:,} of {size:,} bytes" if rate else "Nothing", (sent, received), megabytes, times, *shares, cost]

    head = ["Each machine offers, a second", "Sent; received", "MB sent", "Round trip: p50; p90; p99", "The tunnel, % of a core"]
    return _markdown([*head, "% stolen", "µs of CPU a packet"], (row(*step, window) for step, window in control.items()))


def machine_figures(step: Step) -> dict[str, Callable[[Usage], float]]:
    """What might make a machine slow."""
    usual_speed = quantile((usage.machine.speed for usage in step.usages), 0.5)
    return {
        "Round trip, p50": lambda usage: step.round_trip_ms(0.5, [usage]),
        "Speed, % of the median": lambda usage: 100 * usage.machine.speed / usual_speed,
        "% stolen": lambda usage: 100 * usage.cpu("steal"),
        "% idle": lambda usage: 100 * usage.cpu("idle", "iowait"),
        "Thousands of packets": lambda usage: step.packets(usage) / 1000,
        "MB": step.megabytes,
        "The tunnel runs, %": lambda usage: 100 * step.tunnel_cores(usage),
        "Its threads wait, %": lambda usage: 100 * sum(thread.waiting for thread in step.tunnel(usage)),
        "Statements and pages": lambda usage: usage.metric("statements") + usage.metric("pages"),
        "Requests waiting": lambda usage: usage.metric("waiting_requests"),
    }


def last_table(step: Step) -> str:
    """The machines that were last or slowest in one run, beside the usual ones."""
    figures = machine_figures(step)
    round_trip = figures["Round trip, p50"]
    by_host = {usage.machine.host: usage for usage in step.usages}
    chosen = [("Nodes' machines, median", step.nodes)]
    chosen += [(f"Hub {thread.process}", [usage]) for usage, thread in step.deciders[:HUBS]]
    chosen += [("Among the slowest to reach", [usage]) for usage in sorted(step.nodes, key=round_trip, reverse=True)[:HUBS]]
    chosen += [("Routers' machines, median", step.routers)]
    for label, times in _phase_times(step.run).items():
        host = max(times, key=times.__getitem__)
        has_busiest = step.run.parts[host]["steps"][step.number]["busiest_item"]["count"] and _busiest_item(step) != "none"
        owns = ", and has the busiest item" if has_busiest else ""
        chosen.append((f"Last in {label.lower()}{owns}", [by_host[host]]))
    rows: list[list[Cell]] = [[label, *(quantile(map(one, usages), 0.5) for one in figures.values())] for label, usages in chosen]
    trips = list(map(round_trip, step.nodes))
    rows.append(["Correlation with nodes' round trips", *(_correlation(trips, list(map(one, step.nodes))) for one in figures.values())])
    return _markdown([f"In {step.run.name}", *figures], rows)


def _correlation(these: list[float], those: list[float]) -> float:
    """By rank, so that a few extreme machines do not decide it."""
    ranks = [[sum(other < value for other in values) for value in values] for values in (these, those)]
    return statistics.correlation(*ranks) if all(map(any, ranks)) else math.nan


def forming(machines: list[Machine]) -> str:
    """For each timed command, when the machines had finished it, from when the first began."""
    sentences = []
    for name in dict.fromkeys(event["name"] for machine in machines for event in machine.events if "/" not in event["name"]):
        events = [event for machine in machines for event in machine.events if event["name"] == name]
        began = min(event["began"] for event in events)
        times = [quantile((event["ended"] - began for event in events), share) for share in HALF_MOST_LAST]
        sentences.append(f"Seconds of {name}, until half; 90%; the last of {len(events)} machines had finished: {_text(times)}.\n")
    return "".join(sentences)


def page(machines: list[Machine], network: Network, runs: list[Run], columns: list[str]) -> str:
    control = control_windows(machines, network)
    hardware = Hardware.measure(machines, control)
    steps = [step for run in runs for step in steps_of(machines, network, run)]
    last_steps = {step.run.name: step for step in steps}
    shown = [last_steps[name] for name in columns or last_steps]
    speeds = [quantile((machine.speed for machine in machines), share) for share in (0, 0.5, 1)]
    about = (
        f"{len(machines)} machines have {hardware.cores} cores, from {speeds[0] / speeds[1]:.2f} to {speeds[2] / speeds[1]:.2f} times "
        f"the median speed. Idle, a round trip takes {hardware.round_trip_ms:.2f} ms and a sync {hardware.sync_ms:.2f} ms. "
        f"A packet costs at least {hardware.packet_us:.0f} µs of processor time.\n"
    )
    tables = [main_table(hardware, shown), steps_table(steps), recovery_table(steps), lines_table(steps)]
    tables += [control_table(control), *map(last_table, shown)]
    return "\n".join([about + forming(machines), *tables])
