"""Reads are late enough: after acknowledged writes in real time, and after their own session's past."""

import bisect
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator

from ..record import OK, Operation
from .history import History, Violation, acknowledged_at, snapshot_reads

# Who learned, and when, that which list reached which position.
News = tuple[str | None, float, int, int]


def check(history: History) -> Iterator[Violation]:
    yield from _check_freshness(history)
    yield from _check_cluster_time(history)
    for operations in sessions(history):
        yield from _check_session(history, operations)


def sessions(history: History) -> list[list[Operation]]:
    by_name = defaultdict(list)
    for operation in sorted(history.operations, key=lambda operation: operation.start):
        if operation.session:
            by_name[operation.session].append(operation)
    return list(by_name.values())


def _check_freshness(history: History) -> Iterator[Violation]:
    """A read outside a transaction sees every write acknowledged before it began, unless it names a past time."""
    acknowledgements = _Knowledge(history, _writes(history, lambda writer: (None, acknowledged_at(writer))))
    for operation in history.operations:
        if not operation.in_transaction:
            for key, elements in itertools.islice(snapshot_reads(operation), operation.first_read_steps):
                if writer := acknowledgements.missed(None, operation, key, elements):
                    age_s = operation.start - acknowledged_at(writer)
                    what = f"a read of list {key} missed a write acknowledged {age_s:.4f} s before it began"
                    yield Violation("fresh", what, [writer, operation])


def _check_cluster_time(history: History) -> Iterator[Violation]:
    """Every snapshot includes all up to the cluster time that its driver sends, and so all that it wrote or read."""
    written = _writes(history, lambda writer: (writer.driver, writer.end if writer.outcome == OK else None))
    known = _Knowledge(history, itertools.chain(written, _reads(history)))
    for operation in history.operations:
        if operation.driver:
            for key, elements in snapshot_reads(operation):
                if writer := known.missed(operation.driver, operation, key, elements):
                    what = f"a read of list {key} missed a write that the same driver had made or seen"
                    yield Violation("cluster-time", what, [writer, operation])


def _writes(history: History, heard: Callable[[Operation], tuple[str | None, float | None]]) -> Iterator[News]:
    """`heard` says who learned of a write, and when, if ever."""
    for (key, element), position in history.position.items():
        if writer := history.writer.get((key, element)):
            hearer, time = heard(writer)
            if time is not None:
                yield hearer, time, key, position


def _reads(history: History) -> Iterator[News]:
    for reader in history.operations:
        for key, elements in snapshot_reads(reader):
            if elements and history.is_prefix(key, elements) and (key, elements[-1]) in history.writer:
                yield reader.driver, reader.end, key, len(elements) - 1


class _Knowledge:
    """How far each list was known to reach, over time."""

    def __init__(self, history: History, news: Iterator[News]):
        self.history = history
        writes = defaultdict(list)
        for hearer, time, key, position in news:
            writes[hearer, key].append((time, position))
        self.times, self.furthest = {}, {}
        for hearer_and_key, known in writes.items():
            known.sort()
            self.times[hearer_and_key] = [time for time, _ in known]
            self.furthest[hearer_and_key] = list(itertools.accumulate((position for _, position in known), max))

    def missed(self, hearer: str | None, reader: Operation, key: int, elements: list[int]) -> Operation | None:
        """A write that `hearer` knew of before `reader` began, and that `elements` lacks."""
        before = bisect.bisect_left(self.times.get((hearer, key), []), reader.start)
        if before and len(elements) <= (position := self.furthest[hearer, key][before - 1]):
            return self.history.writer[key, self.history.final[key][position]]
        return None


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
