"""Reads are late enough: after acknowledged writes in real time, and after their own session's past."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Iterator

from ..record import OK, Operation
from .history import History, Violation, acknowledged_at, snapshot_reads


def check(history: History) -> Iterator[Violation]:
    yield from _check_freshness(history)
    for operations in sessions(history):
        yield from _check_session(history, operations)


def sessions(history: History) -> list[list[Operation]]:
    by_name = defaultdict(list)
    for operation in sorted(history.operations, key=lambda operation: operation.start):
        if operation.session:
            by_name[operation.session].append(operation)
    return list(by_name.values())


def _check_freshness(history: History) -> Iterator[Violation]:
    """A read outside a transaction sees every write acknowledged before it began."""
    acknowledged = defaultdict(list)
    for (key, element), position in history.position.items():
        if (writer := history.writer.get((key, element))) and (time := acknowledged_at(writer)) is not None:
            acknowledged[key].append((time, position))
    times, furthest = {}, {}
    for key, writes in acknowledged.items():
        writes.sort()
        times[key] = [time for time, _ in writes]
        furthest[key] = list(itertools.accumulate((position for _, position in writes), max))

    for operation in history.operations:
        if operation.in_transaction:
            continue
        for key, elements in snapshot_reads(operation):
            before = bisect.bisect_left(times.get(key, []), operation.start)
            if before and len(elements) <= (position := furthest[key][before - 1]):
                writer = history.writer[key, history.final[key][position]]
                age_s = operation.start - acknowledged_at(writer)
                what = f"a read of list {key} missed a write acknowledged {age_s:.4f} s before it began"
                yield Violation("fresh", what, [writer, operation])


def _check_session(history: History, operations: list[Operation]) -> Iterator[Violation]:
    # For each list: the length that the session knows it has reached, which rule says so, and since which operation.
    known: dict[int, tuple[int, str, Operation]] = {}
    for operation in operations:
        lengths = [(key, len(elements), "monotonic-reads") for key, elements in snapshot_reads(operation)]
        for key, length, _ in lengths:
            if key in known and length < known[key][0]:
                _, rule, earlier = known[key]
                yield Violation(rule, f"session {operation.session} saw list {key} go backwards", [earlier, operation])
        if operation.outcome == OK:
            written = [append for append in operation.appends() if append in history.position]
            lengths += [(key, history.position[key, element] + 1, "read-your-writes") for key, element in written]
        for key, length, rule in lengths:
            if key not in known or length > known[key][0]:
                known[key] = (length, rule, operation)
