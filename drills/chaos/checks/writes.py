"""Each write takes effect once, whole, and if and only if it should; each read shows only such writes."""

from collections.abc import Iterator

from ..record import FAILED, OK, Operation
from .history import History, Violation, snapshot_reads


def check(history: History) -> Iterator[Violation]:
    for key, elements in history.final.items():
        yield from _check_final_list(history, key, elements)
    for operation in history.operations:
        yield from _check_effect(history, operation)
        yield from _check_reads(history, operation)
        for defect in operation.defects:
            yield Violation("sound-replies", defect, [operation])
        if any(reply != operation.replies[0] for reply in operation.replies):
            yield Violation("exactly-once", "a repeated write got a different reply", [operation])


def _check_final_list(history: History, key: int, elements: list[int]) -> Iterator[Violation]:
    seen = set()
    for element in elements:
        if not (writer := history.writer.get((key, element))):
            yield Violation("sound-replies", f"list {key} holds {element}, which nobody wrote there", [elements])
        elif element in seen:
            yield Violation("exactly-once", f"list {key} holds {element} twice", [elements, writer])
        seen.add(element)


def _check_effect(history: History, operation: Operation) -> Iterator[Violation]:
    appends = operation.appends()
    missing = [append for append in appends if append not in history.position]
    some_present = len(missing) < len(appends)
    if some_present and operation.outcome == FAILED:
        yield Violation("G1a", "a transaction that failed took effect", [operation])
    if missing and history.audited:
        evidence = [operation, {key: history.final.get(key) for key, _ in missing}]
        if operation.outcome == OK:
            yield Violation("durable", f"acknowledged appends {missing} are gone", evidence)
        if some_present:
            yield Violation("atomic", f"a transaction took effect without its appends {missing}", evidence)


def _check_reads(history: History, operation: Operation) -> Iterator[Violation]:
    for key, elements in snapshot_reads(operation):
        if not history.is_prefix(key, elements):
            strays = [element for element in elements if (key, element) not in history.position]
            writers = [writer for element in strays if (writer := history.writer.get((key, element)))]
            evidence = [operation, {key: history.final.get(key)}, *writers[:1]]
            if any(writer.outcome == FAILED for writer in writers):
                yield Violation("G1a", f"a read of list {key} saw {strays} from a failed transaction", evidence)
            else:
                yield Violation("never-rolled-back", f"list {key} was read as {elements}, and changed", evidence)
        elif elements and (writer := history.writer.get((key, elements[-1]))):
            last_append = dict(writer.appends())[key]
            if elements[-1] != last_append:
                yield Violation("G1b", f"a read of list {key} saw a transaction half done", [operation, writer])
