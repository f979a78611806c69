"""The customer's own invariants: no pallet and no stock is ever lost or doubled, in anything that any reader sees."""

from collections.abc import Iterator

from .. import schema
from ..record import OK
from .history import History, Violation


def check(history: History) -> Iterator[Violation]:
    expected = [schema.FIRST_COUNT] * schema.STOCKS
    for operation in history.operations:
        pallets, stock = operation.pallets, operation.stock
        if pallets is not None and sorted(pallets) != list(range(schema.PALLETS)):
            yield Violation("pallets-conserved", "a census did not find each pallet once", [operation])
        if stock is not None and (sum(stock) != schema.FIRST_COUNT * schema.STOCKS or min(stock) < 0):
            yield Violation("stock-conserved", f"the stock was seen as {stock}", [operation])
        if operation.rota and not all(map(max, operation.rota[::2], operation.rota[1::2])):
            yield Violation("skew-prevented", f"both of a pair were off duty: {operation.rota}", [operation])
        if operation.berths and len(set(operation.berths)) < len(operation.berths):
            yield Violation("unique", f"a berth was booked twice: {sorted(operation.berths)}", [operation])
        committed = operation.outcome == OK or any(answer == "committed" for _, _, answer in operation.answers)
        if operation.transfer and committed:
            source, target, amount = operation.transfer
            expected[source] -= amount
            expected[target] += amount
    yield from _check_leases(history)
    for audit in history.operations:
        if audit.kind == "audit" and audit.stock not in (None, expected):
            yield Violation("stock-matches-moves", f"the stock is {audit.stock}; committed moves make it {expected}")


def _check_leases(history: History) -> Iterator[Violation]:
    if history.record.leases is not None:
        leases = set(history.record.leases)
        for operation in history.operations:
            if operation.renewal and (operation.renewal[0] in leases) != operation.renewal[1]:
                what = "was renewed, and has expired" if operation.renewal[1] else "had expired, and is back"
                yield Violation("expiry", f"lease {operation.renewal[0]} {what}", [operation])
