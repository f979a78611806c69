"""Moves, renames, drops and changes of members lose nothing, repeat nothing, hide nothing and go unnoticed."""

import math
from collections import Counter
from collections.abc import Iterator

from .. import schema
from ..record import OK, Operation, Record
from .history import History, Violation

# How long after the cluster is well again a driver may still hold a dead connection, or a request's retry be pending.
AFTERMATH_S = 3


def check(history: History) -> Iterator[Violation]:
    record = history.record
    for operation in history.operations:
        for query in operation.missed:
            yield Violation("nothing-missed", f"{query} matched nothing, but always exists", [operation])
        if operation.with_defaults and operation.error and is_calm(record, operation):
            near = [each for each in record.faults if each.start < operation.end and operation.start < each.end]
            yield Violation("unnoticed", f"an application got {operation.error}", [operation, *near])
    for name, (stored, visible) in record.stored.items():
        if stored != visible:
            yield Violation("no-orphans", f"the groups hold {stored} documents of {name}, and show {visible}")
    for group, (entries, visible) in record.indexed.items():
        if entries != visible:
            yield Violation("no-orphans", f"{group} indexes {entries} documents of lists, and shows {visible}")
    posts = {tuple(operation.posted): operation for operation in history.operations if operation.posted}
    looks = [operation for operation in history.operations if operation.letters is not None]
    yield from _check_inbox(posts, looks)
    yield from _check_bin(record, posts, looks)


def is_calm(record: Record, operation: Operation) -> bool:
    """Whether nothing but gentle changes overlapped it."""
    return all(
        fault.gentle or operation.end < fault.start or fault.end + AFTERMATH_S < operation.start
        for fault in record.faults
    )


def _check_inbox(posts: dict, looks: list[Operation]) -> Iterator[Violation]:
    """Under one of the inbox's names, past or present, lies each letter that was posted, once."""
    for look in looks:
        for name, letters in look.letters.items():
            for letter, copies in Counter(letters).items():
                if copies > 1:
                    evidence = [posts.get((name, letter))]
                    yield Violation("exactly-once", f"the {name} holds letter {letter} {copies} times", evidence)
    found = [set(look.letters[schema.INBOX]) for look in looks if schema.INBOX in look.letters]
    for (name, letter), post in posts.items():
        answers = {answer for _, _, answer in post.answers}
        present = [letter in letters for letters in found] if name == schema.INBOX else []
        if (post.outcome == OK or "committed" in answers) and not all(present):
            yield Violation("durable", f"letter {letter} is under none of the inbox's names", [post])
        if "aborted" in answers and (post.outcome == OK or any(present)):
            yield Violation("status-true", f"an ID was called aborted, but letter {letter} was posted", [post])


def _check_bin(record: Record, posts: dict, looks: list[Operation]) -> Iterator[Violation]:
    """A letter known to be in the bin before a drop is never there after it, whatever copy of its write comes late."""
    drops = [change for change in record.changes if change.kind == "drop" and not change.error]
    known_at = {letter: post.end for (_, letter), post in posts.items() if post.outcome == OK}
    for look in sorted(looks, key=lambda look: look.start):
        last_drop = max((drop for drop in drops if drop.end < look.start), key=lambda drop: drop.start, default=None)
        for letter in look.letters.get(schema.BIN, []):
            if last_drop and known_at.get(letter, math.inf) < last_drop.start:
                evidence = [posts.get((schema.BIN, letter)), last_drop, {"seen at": look.start}]
                yield Violation("stays-dropped", f"letter {letter} is in the bin after it was dropped", evidence)
            known_at[letter] = min(look.end, known_at.get(letter, math.inf))
