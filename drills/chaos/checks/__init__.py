"""Judges a record against the promises. Nothing here touches a cluster; drills/promises/PROMISES.md says which rule tests what."""

from ..record import Record
from . import availability, coverage, global_indexes, inventory, isolation, order, reshaping, status, writes
from .history import History, Violation


def judge(record: Record) -> tuple[list[Violation], dict]:
    """Returns what was broken, and counts of what was exercised."""
    history = History(record)
    exercised = coverage.count(history)
    return [*find_violations(history), *coverage.check(exercised, record)], exercised


def find_violations(history: History) -> list[Violation]:
    checks = (availability, writes, inventory, order, isolation, status, reshaping, global_indexes)
    return [violation for module in checks for violation in module.check(history)]
