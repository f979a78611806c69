#!/usr/bin/env python3
"""Follows pallets live while another thread moves them. After each move it reconnects, as if it had crashed, and misses nothing.

Usage: follow_pallets.py [URI]
"""

import sys
import threading
from typing import Any

from pymongo import MongoClient
from pymongo.client_session import ClientSession

ROUTE = ["riga", "gdansk", "oslo"]

client: MongoClient[dict[str, Any]] = MongoClient(sys.argv[1] if len(sys.argv) > 1 else "mongodb://127.0.0.1:27017/")
db = client.follow_example
client.drop_database(db)
db.pallets.insert_one({"_id": "P-7", "warehouse": "oslo"})
db.invoices.insert_one({"_id": "INV-1", "cents": 0})


def drive() -> None:
    def move(session: ClientSession) -> None:
        db.pallets.update_one({"_id": "P-7"}, {"$set": {"warehouse": stops[0]}}, session=session)
        db.invoices.update_one({"_id": "INV-1"}, {"$inc": {"cents": 12_500}}, session=session)

    stops = list(ROUTE)
    with client.start_session() as session:
        while stops:
            session.with_transaction(move)
            stops.pop(0)


with db.watch() as stream:
    token = stream.resume_token
threading.Thread(target=drive).start()

for _ in ROUTE:
    seen: dict[str, Any] = {}
    with db.watch([{"$match": {"operationType": "update"}}], resume_after=token) as stream:
        for event in stream:
            seen |= event["updateDescription"]["updatedFields"]
            # Acting only at a transaction's end never shows a pallet that has moved and not been billed.
            if event.get("lastInTransaction"):
                print(f"P-7 is in {seen['warehouse']}, and {seen['cents']} cents are owed")
                # A real consumer stores this together with whatever it has made of the events.
                token = event["_id"]
                break
