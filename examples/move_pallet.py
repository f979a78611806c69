#!/usr/bin/env python3
"""Moves a pallet between warehouses in one transaction, then asks the cluster what became of that transaction.

Usage: move_pallet.py [URI]
"""

import sys

from bson import Int64
from pymongo import MongoClient

client = MongoClient(sys.argv[1] if len(sys.argv) > 1 else "mongodb://127.0.0.1:27017,127.0.0.1:27018/")
db = client.pallet_example
client.drop_database(db)
for name in ("pallets", "stock", "invoices"):
    client.admin.command("shardCollection", db[name].full_name, key={"_id": "hashed"})
db.pallets.insert_one({"_id": "P-7", "warehouse": "oslo", "crates": 40})
db.stock.insert_many([{"_id": "oslo", "crates": 40}, {"_id": "riga", "crates": 0}])
db.invoices.insert_one({"_id": "INV-1", "cents": 0})


def id_of(session):
    """A transaction's ID is its session's ID and a number, which pymongo keeps in a private attribute."""
    return {"sessionId": session.session_id, "transactionNumber": Int64(session._transaction_id)}


def move(session):
    # An application that must learn the outcome after a crash saves the ID, before the commit is sent.
    transaction_id = id_of(session)
    pallet = db.pallets.find_one_and_update({"_id": "P-7"}, {"$set": {"warehouse": "riga"}}, session=session)
    db.stock.update_one({"_id": pallet["warehouse"]}, {"$inc": {"crates": -pallet["crates"]}}, session=session)
    db.stock.update_one({"_id": "riga"}, {"$inc": {"crates": pallet["crates"]}}, session=session)
    db.invoices.update_one({"_id": "INV-1"}, {"$inc": {"cents": 12_500}}, session=session)
    return transaction_id


with client.start_session() as session:
    moved = session.with_transaction(move)
    session.start_transaction()
    given_up = move(session)
    session.abort_transaction()

# Any router can answer, at any later time. Asking about a transaction that is still open aborts it.
for transaction_id in (moved, given_up):
    print("status:", client.admin.command({"transactionStatus": 1, **transaction_id})["status"])
for stock in db.stock.find(sort=[("_id", 1)]):
    print(f"{stock['_id']}: {stock['crates']} crates")
