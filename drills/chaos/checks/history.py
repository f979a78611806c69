"""What the record implies: who wrote each element, in what order, and which operations took effect.

Lists only grow and no element is written twice to one, so the last audit's copy of a list is the order of all the
writes to it that took effect, and every right answer is a prefix of that copy.
"""

from collections.abc import Iterator
from dataclasses import dataclass, field

from ..record import APPEND, OK, Operation, Record


@dataclass
class Violation:
    rule: str
    what: str
    evidence: list = field(default_factory=list)


class History:
    def __init__(self, record: Record):
        self.record = record
        self.operations = record.operations
        self.writer = {append: operation for operation in self.operations for append in operation.appends()}
        audits = [operation for operation in self.operations if operation.kind == "audit"]
        self.audited = bool(audits)
        self.final: dict[int, list[int]] = dict(audits[-1].reads()) if audits else self._longest_reads()
        self.position = {
            (key, element): position
            for key, elements in self.final.items()
            for position, element in enumerate(elements)
        }

    def took_effect(self, operation: Operation) -> bool:
        return any(append in self.position for append in operation.appends())

    def is_prefix(self, key: int, elements: list[int]) -> bool:
        return self.final.get(key, [])[: len(elements)] == elements

    def _longest_reads(self) -> dict[int, list[int]]:
        """The best order to be had when the cluster did not survive to be audited."""
        longest: dict[int, list[int]] = {}
        for operation in self.operations:
            for key, elements in snapshot_reads(operation):
                if len(elements) > len(longest.get(key, [])):
                    longest[key] = elements
        return longest


def snapshot_reads(operation: Operation) -> Iterator[tuple[int, list[int]]]:
    """What the operation's reads show of others' writes: each list, less what the operation itself had appended."""
    own: dict[int, set[int]] = {}
    for verb, key, value in operation.steps:
        if verb == APPEND:
            own.setdefault(key, set()).add(value)
        else:
            yield key, [element for element in value if element not in own[key]] if key in own else value


def acknowledged_at(operation: Operation) -> float | None:
    """When a client first learned that the operation's appends had taken effect."""
    times = [time for time, _, answer in operation.answers if answer == "committed" and not operation.conditional]
    return min(times + [operation.end] * (operation.outcome == OK), default=None)
