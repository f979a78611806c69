"""A global index gives the answers of a plain scan, and one keeper's outage stops no insert in another group."""

from collections.abc import Iterator

from ..record import Insert, Record
from .availability import SHARED_SILENCE_S, faults_near
from .history import History, Violation


def check(history: History) -> Iterator[Violation]:
    for operation in history.operations:
        for query, answer, scanned in operation.disagreements:
            yield Violation("index-agrees", f"{query} gave {answer}, and a scan {scanned}", [operation])
    for insert, struck in inserts_beside_one_fault(history.record):
        if not insert.acknowledged or insert.end - insert.start >= SHARED_SILENCE_S:
            outcome = "was acknowledged" if insert.acknowledged else "failed"
            what = f"an insert in {insert.group} {outcome} after {insert.end - insert.start:.1f} s, beside {struck}"
            yield Violation("inserts-go-on", what, [insert, *faults_near(history.record, (insert.start, insert.end))])


def inserts_beside_one_fault(record: Record) -> Iterator[tuple[Insert, str]]:
    """Those whose group and router were left alone while exactly one other group with data was struck."""
    groups = {insert.group for insert in record.inserts}
    for insert in record.inserts:
        scopes = {scope for fault in faults_near(record, (insert.start, insert.end)) for scope in fault.scopes}
        if len(struck := scopes & groups) == 1 and not scopes & {insert.group, insert.router}:
            yield insert, struck.pop()
