"""The drill's collections.

`lists` holds append-only lists of unique elements, so that one read shows the whole order of a document's writes.
A list with a negative key has a collection to itself, which its first write creates, so the catalog is written too.
`pallets` holds one document per pallet, which a move deletes from one site and inserts at another.
`stock` holds a few hot counters, between which transactions move amounts with a guarded `$inc`.
`rota` holds pairs of drivers, one of whom must stay on duty. Every change increments its counter, to force a conflict.
`berths` holds bookings that come and go, under a unique index that allows one for each berth.
`probes` holds one document per group and router, which nothing else touches.

A run that reshapes the cluster has three more.
`roaming` holds lists that always exist, and whose shard key changes with every append.
`inbox` and `bin` take letters. The one is renamed over and over, and the other dropped.
"""

import hashlib

from pymongo.collection import Collection
from pymongo.database import Database

from .record import READ, Operation

DATABASE = "chaos"
KEYS_PER_BAY = 8
# Every append moves a document within this index, since `length` changes.
BAY_INDEX = [("bay", 1), ("length", 1)]
# For `--global-indexes`. Its keys never change, so a bay has few entries, where those of the other are mostly stale.
STEADY_INDEX = [("bay", 1), ("key", -1)]
PALLETS = 24
SITES = 16
STOCKS = 6
FIRST_COUNT = 10
DRIVERS = 6
ROTA_COUNTER = -1
BERTHS = 8
ROAMING_KEYS = range(-1_000_200, -1_000_000)
LATE_INDEX = [("key", 1), ("length", 1)]
INBOX, BIN = "inbox", "bin"


def create(database: Database, sharded: bool) -> None:
    if sharded:
        for collection in ["lists", "pallets", "stock", "probes", "rota", "berths"]:
            key = "site" if collection == "pallets" else "key"
            database.client.admin.command("shardCollection", f"{DATABASE}.{collection}", key={key: "hashed"})
    database.lists.create_index(BAY_INDEX)
    database.pallets.create_index("pallet")
    database.berths.create_index("key", unique=True)
    database.pallets.insert_many([pallet_at(pallet, pallet % SITES) for pallet in range(PALLETS)])
    database.stock.insert_many([{**by_shard_key(key), "count": FIRST_COUNT} for key in range(STOCKS)])
    database.rota.insert_many([{**by_shard_key(key), "on_duty": True} for key in range(DRIVERS)])
    database.rota.insert_one({**by_shard_key(ROTA_COUNTER), "changes": 0})


def create_roaming(database: Database) -> None:
    """It is sharded once it holds data, and by ranges."""
    database.roaming.insert_many({**holding(key, []), "site": key % SITES} for key in ROAMING_KEYS)
    database.roaming.create_index("key")
    database.roaming.create_index(BAY_INDEX)
    database.client.admin.command("shardCollection", f"{DATABASE}.roaming", key={"site": 1})
    for site in range(2, SITES, 2):
        database.client.admin.command("split", f"{DATABASE}.roaming", middle={"site": site})


def locate(database: Database, collection: str, keys: range) -> list[str]:
    return database.command("locate", collection, keys=[{"key": key} for key in keys])["groups"]


def home_of(key: int, lists: Collection) -> Collection:
    if key >= 0:
        return lists
    options = lists.codec_options, lists.read_preference, lists.write_concern, lists.read_concern
    return lists.database.get_collection(f"list{key}", *options)


def count_stock(database: Database, **options) -> list[int]:
    return [document["count"] for document in database.stock.find(sort=[("_id", 1)], **options)]


def count_entries(collection: Collection, index: list) -> dict[str, list[int]]:
    """By group, `[entries, documents]`. A scan passes over an orphan's entry and counts it, but returns nothing."""
    scan = {"find": collection.name, "hint": dict(index)}
    figures = collection.database.command("explain", scan, verbosity="executionStats")["executionStats"]
    groups = figures["executionStages"]["shards"]
    return {group["shardName"]: [group["totalKeysExamined"], group["nReturned"]] for group in groups}


def read_rota(database: Database) -> list[bool]:
    return [driver["on_duty"] for driver in database.rota.find({"_id": {"$gte": 0}}, sort=[("_id", 1)])]


def read_berths(database: Database) -> list[int]:
    # By `_id`, since the unique index might hide the very booking that it failed to refuse.
    return [booking["key"] for booking in database.berths.find(hint=[("_id", 1)])]


def read_letters(box: Collection) -> list[int]:
    return [letter["_id"] for letter in box.find() for _ in range(letter["copies"])]


def pallet_at(pallet: int, site: int) -> dict:
    return {"_id": f"{pallet}@{site}", "site": site, "pallet": pallet}


def by_shard_key(key: int) -> dict:
    return {"_id": key, "key": key}


def keys_of(bay: int) -> range:
    return range(bay * KEYS_PER_BAY, (bay + 1) * KEYS_PER_BAY)


def appending(key: int, element: int) -> dict:
    return {"$push": {"list": element}, "$inc": {"length": 1}, "$setOnInsert": _fixed_fields(key)}


def holding(key: int, elements: list[int]) -> dict:
    return {**by_shard_key(key), **_fixed_fields(key), "list": elements, "length": len(elements)}


def note_read(operation: Operation, keys, documents: list[dict], complete: bool = True) -> None:
    """Records what a query for `keys` returned. Only a `complete` answer shows that the other keys are missing."""
    found = {}
    for document in documents:
        key, elements = document.get("_id"), document.get("list", [])
        if key in ROAMING_KEYS:
            document.pop("site", None)
        if key not in keys or document != holding(key, elements):
            operation.defects.append(f"a document that was not asked for, or never written: {document}")
        elif key in found:
            operation.defects.append(f"document {key} twice: {found[key]} and {elements}")
        else:
            found[key] = elements
    operation.steps += [[READ, key, found.get(key, [])] for key in keys if complete or key in found]


def _fixed_fields(key: int) -> dict:
    # The cargo fills logs and store files, and shows damage if any is served.
    return {"bay": key // KEYS_PER_BAY, "cargo": hashlib.shake_128(str(key).encode()).digest(1200)}
