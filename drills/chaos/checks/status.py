"""An ID's status settles once, and agrees with the data and with what its client was told."""

from collections.abc import Iterator

from ..record import FAILED, OK, Operation
from .history import History, Violation

SETTLED = ("committed", "aborted")


def check(history: History) -> Iterator[Violation]:
    for operation in history.operations:
        if not operation.answers:
            continue
        answers = {answer for _, _, answer in operation.answers}
        if answers >= set(SETTLED):
            yield Violation("status-permanent", "one ID was called both committed and aborted", [operation])
        elif answers - {*SETTLED, "pending"}:
            yield Violation("status-settles", f"an undocumented status among {answers}", [operation])
        elif max(operation.answers)[2] == "pending" and _was_audited(operation):
            yield Violation("status-settles", "an ID was left pending", [operation])
        for answer in answers.intersection(SETTLED):
            if reason := _contradiction(history, operation, answer):
                yield Violation("status-true", f"an ID was called {answer}, but {reason}", [operation])


def _was_audited(operation: Operation) -> bool:
    return any("after" in asked for _, asked, _ in operation.answers)


def _contradiction(history: History, operation: Operation, answer: str) -> str | None:
    if answer == "aborted":
        if history.took_effect(operation):
            return "its writes took effect"
        if operation.outcome == OK and (operation.wrote if operation.in_transaction else operation.appends()):
            return "it was acknowledged"
        return None
    if operation.outcome == FAILED:
        return "its client was told that it failed, or never committed it"
    if operation.in_transaction and not operation.wrote:
        return "it only read"
    if history.audited and operation.appends() and not operation.conditional and not history.took_effect(operation):
        return "its writes are not there"
    return None
