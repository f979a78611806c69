"""Snapshot isolation, with each session's order, after Adya's anomalies and Kingsbury and Alvaro's Elle.

Each operation is two events: it takes a snapshot, and later it commits. What was read and written orders them:

    ww, wr, session   A's commit comes before B's snapshot: B overwrote A, read from A, or followed A in a session
    rw                A's snapshot comes before B's commit: A read a list without B's append

The history has snapshot isolation exactly when these events can be put in one order, that is, when the graph has no
cycle. Two rw edges in a row make no path, so write skew passes, as it should (Cerone and Gotsman, 2016). Operations
that did not take effect are included as readers, since no reader may see half of a transaction.
"""

import itertools
from collections import defaultdict, deque
from collections.abc import Iterator

from ..record import APPEND, OK, Operation
from .history import History, Violation, snapshot_reads
from .order import sessions

CYCLES_REPORTED = 20


def check(history: History) -> Iterator[Violation]:
    for operation in history.operations:
        yield from _check_own_view(operation)
        yield from _check_lost_update(history, operation)
    graph = _Graph(history)
    for cycle in itertools.islice(graph.cycles(), CYCLES_REPORTED):
        edges = [graph.after[event][following] for event, following in itertools.pairwise([*cycle, cycle[0]])]
        operations = [history.operations[number] for number in dict.fromkeys(event // 2 for event in cycle)]
        path = " ".join(f"{kind}({key})" for kind, key in edges if kind != "own")
        yield Violation(_name([kind for kind, _ in edges]), f"a cycle of dependencies: {path}", operations)


def _check_own_view(operation: Operation) -> Iterator[Violation]:
    """Within an operation, a list changes by the operation's own appends and by nothing else."""
    last_read: dict[int, list[int]] = {}
    appended = defaultdict(list)
    for verb, key, value in operation.steps:
        if verb == APPEND:
            appended[key].append(value)
            continue
        own = appended.pop(key, [])
        if value != (last_read[key] if key in last_read else value[: max(0, len(value) - len(own))]) + own:
            yield Violation("internal", f"list {key} changed under a transaction, or lacks its appends", [operation])
        last_read[key] = value


def _check_lost_update(history: History, operation: Operation) -> Iterator[Violation]:
    """What an operation appends comes straight after what it read."""
    first_append = dict(reversed(operation.appends()))
    for key, elements in snapshot_reads(operation):
        position = history.position.get((key, first_append.get(key)), 0)
        if position > len(elements):
            other = history.writer.get((key, history.final[key][len(elements)]))
            yield Violation("lost-update", f"list {key} was written between a read and a write", [operation, other])


def _name(kinds: list[str]) -> str:
    if "session" in kinds:
        return "session-order"
    if "rw" in kinds:
        return "G-single" if kinds.count("rw") == 1 else "G-nonadjacent"
    return "G1c" if "wr" in kinds else "G0"


class _Graph:
    """Operation n's snapshot is event 2n, and its commit is event 2n + 1."""

    def __init__(self, history: History):
        # For each event, the events that must come after it, and why.
        self.after: list[dict[int, tuple]] = [{} for _ in range(2 * len(history.operations))]
        snapshot = {id(operation): 2 * number for number, operation in enumerate(history.operations)}
        writers = {
            key: [snapshot.get(id(history.writer.get((key, element)))) for element in elements]
            for key, elements in history.final.items()
        }
        for key, in_order in writers.items():
            for earlier, later in itertools.pairwise(in_order):
                if None not in (earlier, later) and earlier != later:
                    self.after[earlier + 1][later] = ("ww", key)

        for operation in history.operations:
            reader = snapshot[id(operation)]
            self.after[reader][reader + 1] = ("own", None)
            for key, elements in snapshot_reads(operation):
                if key not in writers or not history.is_prefix(key, elements):
                    continue
                seen = len(elements)
                if seen and (writer := writers[key][seen - 1]) is not None:
                    self.after[writer + 1].setdefault(reader, ("wr", key))
                if seen < len(writers[key]) and (writer := writers[key][seen]) is not None:
                    self.after[reader].setdefault(writer + 1, ("rw", key))

        for operations in sessions(history):
            heard_from = [operation for operation in operations if operation.outcome == OK or operation.reads()]
            for earlier, later in itertools.pairwise(heard_from):
                # A session that never learned of a commit is bound only by what it read.
                event = snapshot[id(earlier)] + (earlier.outcome == OK)
                self.after[event].setdefault(snapshot[id(later)], ("session", earlier.session))

    def cycles(self) -> Iterator[list[int]]:
        """Takes away events that nothing precedes. If any are left, they hold a cycle; it is taken away in turn."""
        before: list[list[int]] = [[] for _ in self.after]
        for event, successors in enumerate(self.after):
            for successor in successors:
                before[successor].append(event)
        waiting = {event: len(predecessors) for event, predecessors in enumerate(before)}
        removable = [event for event, count in waiting.items() if count == 0]
        while True:
            while removable:
                if waiting.pop(event := removable.pop(), None) is None:
                    continue
                for successor in self.after[event]:
                    if successor in waiting:
                        waiting[successor] -= 1
                        if waiting[successor] == 0:
                            removable.append(successor)
            if not waiting:
                return
            event, walked = next(iter(waiting)), set()
            while event not in walked:
                walked.add(event)
                event = next(predecessor for predecessor in before[event] if predecessor in waiting)
            cycle = self._shortest_cycle_through(event, waiting)
            cycle = min((self._shortest_cycle_through(each, waiting) for each in cycle[:20]), key=len)
            yield cycle
            removable = list(cycle)

    def _shortest_cycle_through(self, origin: int, among: dict) -> list[int]:
        reached_from, queue = {}, deque([origin])
        while origin not in reached_from:
            event = queue.popleft()
            for successor in self.after[event]:
                if successor in among and successor not in reached_from:
                    reached_from[successor] = event
                    queue.append(successor)
        cycle = [reached_from[origin]]
        while cycle[-1] != origin:
            cycle.append(reached_from[cycle[-1]])
        return cycle[::-1]
