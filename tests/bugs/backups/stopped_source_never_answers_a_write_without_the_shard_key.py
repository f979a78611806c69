"""After a planned switch, an application still writes to the old source, by `_id` in a collection that is sharded by another field. No answer
ever comes, so it never learns that it should write elsewhere. A transaction whose write matched nothing is told to run again, time after time.

Promise broken: docs/operate/standby.md's, that the old cluster answers writes with `UserWritesBlocked`.

Cause: such a write first reads every group, and its vote in crates/shard/src/serve/voting.rs is `ModeChanged`. The router runs it again for ever."""
from collections.abc import Callable
from typing import Any

from pymongo.collection import Collection
from pymongo.errors import OperationFailure, PyMongoError

from _cluster import Cluster, run
from _standbys import copy_once, promote

USER_WRITES_BLOCKED = 371
PATIENCE_MS = 4000


def miss_in_a_transaction(orders: Collection[Any]) -> None:
    with orders.database.client.start_session() as session, session.start_transaction():
        orders.delete_one({"_id": -1}, session=session)


WRITES: dict[str, Callable[[Collection[Any]], object]] = {
    "updateOne": lambda orders: orders.update_one({"_id": 1}, {"$set": {"paid": True}}),
    "deleteOne": lambda orders: orders.delete_one({"_id": 1}),
    "a miss in a transaction": miss_in_a_transaction,
}


def misanswered(cluster: Cluster, side: str) -> list[str]:
    orders, wrong = cluster.client(socketTimeoutMS=PATIENCE_MS).shop.orders, []
    for name, write in WRITES.items():
        try:
            write(orders)
        except PyMongoError as error:
            if (code := error.code if isinstance(error, OperationFailure) else None) != USER_WRITES_BLOCKED:
                wrong.append(f"{side} gave {name} {code or 'no answer'}")
    return wrong


def finding() -> tuple[bool, str]:
    with Cluster(groups=3) as source, Cluster(groups=3, port_offset=2) as standby:
        near = source.client()
        near.admin.command("shardCollection", "shop.orders", key={"customer": "hashed"})
        near.shop.orders.insert_many({"_id": key, "customer": key} for key in range(30))
        copy_once(source, standby)
        wrong = misanswered(standby, "the standby")
        promote(standby, "--planned").check_returncode()
        wrong += misanswered(source, "the old source")
        is_unchanged = near.shop.orders.find_one({"_id": 1}) == {"_id": 1, "customer": 1}
    return bool(wrong) or not is_unchanged, "; ".join(wrong) or f"no write hung, and the old source is {'as it was' if is_unchanged else 'changed'}"


run(finding)
