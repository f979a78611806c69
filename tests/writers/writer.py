"""Makes every kind of write, in turn, with PyMongo. See test_drivers_writes.py. Usage: writer.py URI WORKERS NAME"""

import itertools
import os
import sys
import threading
import time

from pymongo import InsertOne, MongoClient, UpdateMany, UpdateOne
from pymongo.errors import PyMongoError

uri, workers, name = sys.argv[1:]
client = MongoClient(uri)
calls = client.freight.calls


def kinds(call):
    document, which, change = {"_id": f"{call}+", "call": call, "n": 1}, {"_id": call}, {"$set": {"call": call}, "$inc": {"n": 10}}
    both, insert = [InsertOne(document), UpdateOne(which, change, upsert=True)], InsertOne(document, namespace=calls.full_name)

    def transaction():
        with client.start_session() as session:
            session.with_transaction(lambda _: calls.bulk_write(both, session=session))

    return {
        "insert": lambda: calls.insert_one(document),
        "update": lambda: calls.update_one(which, change, upsert=True),
        "findAndModify": lambda: calls.find_one_and_update(which, change, upsert=True),
        "updateMany": lambda: calls.update_many(which, change, upsert=True),
        "bulk": lambda: calls.bulk_write(both),
        "clientBulk": lambda: client.bulk_write([insert, UpdateOne(which, change, upsert=True, namespace=calls.full_name)]),
        "clientBulkMany": lambda: client.bulk_write([insert, UpdateMany(which, change, upsert=True, namespace=calls.full_name)]),
        "transaction": transaction,
    }


def work(worker):
    for serial in itertools.count(worker):
        call = f"{name}-{worker}-{serial}"
        kind, write = list(kinds(call).items())[serial % 8]
        try:
            write()
            outcome = "ok"
        except PyMongoError as error:
            outcome = " ".join(repr(error).split())
        os.write(1, f"{call} {kind} {outcome}\n".encode())
        time.sleep(0.05)


for worker in range(int(workers)):
    threading.Thread(target=work, args=(worker,)).start()
