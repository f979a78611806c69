"""Ages a cluster's ledgers quickly, by skipping transaction numbers as no driver does."""

import contextlib
import random
import uuid
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from bson import Binary, Int64
from harness import shard
from pymongo import MongoClient
from raw import Connection, message

# Of the main job's commits in any one group.
TRANSACTIONS = 0.35


@dataclass
class Session:
    key: int
    highest: int = 0
    commits: list[int] = field(default_factory=list)

    def id_of(self, number: int) -> dict[str, Any]:
        session = Binary.from_uuid(uuid.uuid5(uuid.NAMESPACE_OID, str(self.key)))
        return {"sessionId": {"id": session}, "transactionNumber": Int64(number)}

    def statuses(self) -> Iterator[tuple[dict[str, Any], str]]:
        """Each commit, and the number before it."""
        committed = set(self.commits)
        for number in sorted(committed | {number - 1 for number in committed}):
            yield self.id_of(number), "committed" if number in committed else "aborted"


def lay_out(client: MongoClient[dict[str, Any]], count: int) -> list[list[int]]:
    """So many lists of `_id`s. Each has a document in every group."""
    keys = range(100 * count + 500)
    shard(client.aged.counters).insert_many({"_id": key} for key in keys)
    homes = client.aged.command("locate", "counters", keys=[{"_id": key} for key in keys])["groups"]
    by_group = [[key for key in keys if homes[key] == group] for group in sorted(set(homes))]
    return [[own[place] for own in by_group] for place in range(count)]


def age(port: int, sessions: list[Session], documents: list[list[int]], until: int, gap: float, transactions: float = TRANSACTIONS) -> None:
    """Takes each session up to that number, in random steps whose mean is `gap`. It uses a connection for each list of documents."""
    dice = random.Random(sessions[0].key + until)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(Connection(port)) for _ in documents]
        for first in range(0, len(sessions), len(connections)):
            some = list(zip(sessions[first:], connections, documents, strict=False))
            while some := [it for it in some if it[0].highest < until]:
                is_transaction = dice.random() < transactions
                for session, _, _ in some:
                    session.highest += 1 + int(dice.expovariate(1 / gap))
                    session.commits.append(session.highest)
                commit(some, is_transaction)


def commit(writers: list[tuple[Session, Connection, list[int]]], is_transaction: bool) -> None:
    def exchange(commands: list[dict[str, Any]]) -> None:
        for (session, connection, _), command in zip(writers, commands, strict=True):
            named = {"lsid": session.id_of(0)["sessionId"], "txnNumber": Int64(session.highest)}
            connection.send(message(command | named | ({"autocommit": False} if is_transaction else {})))
        for _, connection, keys in writers:
            reply = connection.receive()
            assert reply["ok"] and reply.get("n", len(keys)) == len(keys), reply

    start = {"update": "counters", "ordered": False, "$db": "aged"} | ({"startTransaction": True} if is_transaction else {})
    exchange([start | {"updates": [{"q": {"_id": key}, "u": {"$inc": {"n": 1}}} for key in keys]} for _, _, keys in writers])
    if is_transaction:
        exchange([{"commitTransaction": 1, "$db": "admin"}] * len(writers))
