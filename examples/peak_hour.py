#!/usr/bin/env python3
"""Larkspur Freight's peak hour, as an application would write it with pymongo, against any MongoDB-compatible URI.

Of the writes, 65% are small updates, 20% are inserts and 15% are transactions that move a pallet. One read comes with
each write. Every answer is checked as it returns, and an audit checks the whole database at the end.

Each process is a clerk with shipments, invoices and pallets of its own, so it knows exactly what they must hold. Stock
is shared by all, and is checked by what moves conserve.

Exits 1 on a wrong answer, 2 if an operation failed but no answer was wrong, and otherwise 0. The last line is JSON.
"""

import argparse
import json
import multiprocessing
import random
import sys
import time
from collections import Counter
from dataclasses import dataclass, field

from pymongo import MongoClient, ReturnDocument
from pymongo.errors import PyMongoError
from pymongo.read_concern import ReadConcern

WAREHOUSES = 20
# The three busiest warehouses take about 40% of the moves.
WAREHOUSE_WEIGHTS = [40 / 3] * 3 + [60 / (WAREHOUSES - 3)] * (WAREHOUSES - 3)
ITEMS = 30
PALLETS_PER_CLERK = 120
SHIPMENTS_PER_CLERK = 100
INVOICES_PER_CLERK = 40
MOVE_FEE = 125
COLLECTIONS = ("shipments", "invoices", "customs", "pallets", "stock")


class WrongAnswer(Exception):
    pass


def expect(what, found, wanted):
    if found != wanted:
        raise WrongAnswer(f"{what}: found {found!r}, expected {wanted!r}")


def stock_id(warehouse, item):
    return f"w{warehouse}/i{item}"


@dataclass
class Ledger:
    """What one clerk has been told is written."""

    # For each collection and `_id`, the fields that the document must have.
    documents: dict = field(default_factory=lambda: {name: {} for name in COLLECTIONS})
    stock_counts: Counter = field(default_factory=Counter)
    # Stock counts whose write failed, and so may or may not have happened.
    doubtful_counts: Counter = field(default_factory=Counter)
    operations: Counter = field(default_factory=Counter)
    move_seconds: list = field(default_factory=list)
    failures: list = field(default_factory=list)
    wrong_answers: list = field(default_factory=list)


class Clerk:
    """One process's work, in one causal session."""

    def __init__(self, options, number):
        self.options = options
        self.number = number
        self.random = random.Random(f"{options.seed}/{number}")
        self.ledger = Ledger()
        self.ids = {name: [] for name in COLLECTIONS}
        self.serial = 0
        # The documents that the operation in flight writes, and that nothing is known of if it fails.
        self.touched = []

    def load(self, db):
        counts = {"pallets": PALLETS_PER_CLERK, "shipments": SHIPMENTS_PER_CLERK, "invoices": INVOICES_PER_CLERK}
        for name, count in counts.items():
            db[name].insert_many([self.new_document(name) for _ in range(count)])

    def run(self, units_by_item):
        self.units_by_item = units_by_item
        writes = {self.scan: 45, self.pay: 12, self.count_stock: 8, self.insert: 20, self.move: 15}
        reads = {self.read_by_key: 80, self.read_by_tracking: 8, self.read_by_depot: 7, self.read_snapshot: 5}
        with MongoClient(self.options.uri) as client, client.start_session() as self.session:
            self.db = client[self.options.database]
            due = time.monotonic()
            end = due + self.options.seconds
            while (due := self.wait_for_arrival(due)) < end:
                for mix in (writes, reads):
                    self.attempt(self.random.choices(list(mix), list(mix.values()))[0], due)
        return self.ledger

    def wait_for_arrival(self, previous):
        if not self.options.rate:
            return time.monotonic()
        due = previous + self.random.expovariate(self.options.rate / self.options.processes)
        time.sleep(max(0, due - time.monotonic()))
        return due

    def attempt(self, operation, due):
        self.touched = []
        try:
            operation()
        except WrongAnswer as wrong:
            self.ledger.wrong_answers.append(f"{operation.__name__}: {wrong}")
        except PyMongoError as error:
            self.ledger.failures.append(f"{operation.__name__}: {error}")
            for name, key in self.touched:
                del self.ledger.documents[name][key]
                self.ids[name].remove(key)
        else:
            self.ledger.operations[operation.__name__] += 1
            if operation == self.move:
                self.ledger.move_seconds.append(time.monotonic() - due)

    def new_document(self, name):
        self.serial += 1
        key = f"{name[:3]}-{self.number}-{self.serial}"
        if name == "pallets":
            known = {
                "warehouse": self.warehouse(),
                "item": self.random.randrange(ITEMS),
                "units": self.random.randint(1, 50),
                "moves": 0,
            }
        elif name == "shipments":
            known = {"tracking": f"LF{key}", "depot": self.depot(), "scans": 0}
        elif name == "invoices":
            known = {"paid": 0, "charged": 0, "moves": 0}
        else:
            known = {"tariff": self.random.randrange(10_000)}
        self.ledger.documents[name][key] = known
        self.ids[name].append(key)
        notes_bytes = 0 if name == "pallets" else self.random.randint(600, 6000)
        return {"_id": key, **known, "notes": self.random.randbytes(notes_bytes)}

    def warehouse(self):
        return self.random.choices(range(WAREHOUSES), WAREHOUSE_WEIGHTS)[0]

    def depot(self):
        return f"depot-{self.number}-{self.random.randrange(200)}"

    def pick(self, name):
        """One of this clerk's documents, and what it must hold. Recent shipments are much the busiest."""
        ids = self.ids[name]
        age = self.random.random() ** (4 if name == "shipments" else 1)
        key = ids[-1 - int(age * len(ids))]
        return key, self.ledger.documents[name][key]

    def pick_to_write(self, name):
        key, known = self.pick(name)
        self.touched.append((name, key))
        return key, known

    def update(self, name, query, change):
        result = self.db[name].update_one(query, change, session=self.session)
        expect(f"{name} modified by {query}", result.modified_count, 1)

    def scan(self):
        key, known = self.pick_to_write("shipments")
        depot = self.depot()
        self.update("shipments", {"_id": key}, {"$set": {"depot": depot}, "$inc": {"scans": 1}})
        known.update(depot=depot, scans=known["scans"] + 1)

    def pay(self):
        key, known = self.pick_to_write("invoices")
        cents = self.random.randint(1, 500)
        invoice = self.db.invoices.find_one_and_update(
            {"_id": key}, {"$inc": {"paid": cents}}, return_document=ReturnDocument.AFTER, session=self.session
        )
        known["paid"] += cents
        check_document(key, invoice, known)

    def count_stock(self):
        key = stock_id(self.warehouse(), self.random.randrange(ITEMS))
        self.ledger.doubtful_counts[key] += 1
        self.update("stock", {"_id": key}, {"$inc": {"counts": 1}})
        self.ledger.doubtful_counts[key] -= 1
        self.ledger.stock_counts[key] += 1

    def insert(self):
        name = self.random.choices(["shipments", "invoices", "customs"], [3, 1, 1])[0]
        document = self.new_document(name)
        self.touched.append((name, document["_id"]))
        self.db[name].insert_one(document, session=self.session)

    def move(self):
        pallet_id, pallet = self.pick_to_write("pallets")
        invoice_id, invoice = self.pick_to_write("invoices")
        source, item, units = pallet["warehouse"], pallet["item"], pallet["units"]
        while (destination := self.warehouse()) == source:
            pass
        reads_first = self.random.random() < 0.6

        def statements(session):
            if reads_first:
                check_document(pallet_id, self.db.pallets.find_one({"_id": pallet_id}, session=session), pallet)
            relocate = {"$set": {"warehouse": destination}, "$inc": {"moves": 1}}
            self.update("pallets", {"_id": pallet_id, "warehouse": source}, relocate)
            self.update("stock", {"_id": stock_id(source, item), "units": {"$gte": units}}, {"$inc": {"units": -units}})
            self.update("stock", {"_id": stock_id(destination, item)}, {"$inc": {"units": units}})
            self.update("invoices", {"_id": invoice_id}, {"$inc": {"charged": MOVE_FEE, "moves": 1}})

        self.session.with_transaction(statements, read_concern=ReadConcern("snapshot"))
        pallet.update(warehouse=destination, moves=pallet["moves"] + 1)
        invoice.update(charged=invoice["charged"] + MOVE_FEE, moves=invoice["moves"] + 1)

    def read_by_key(self):
        name = self.random.choices(["shipments", "invoices", "pallets"], [3, 1, 1])[0]
        key, known = self.pick(name)
        check_document(key, self.db[name].find_one({"_id": key}, session=self.session), known)

    def read_by_tracking(self):
        key, known = self.pick("shipments")
        check_document(key, self.db.shipments.find_one({"tracking": known["tracking"]}, session=self.session), known)

    def read_by_depot(self):
        depot = self.pick("shipments")[1]["depot"]
        shipments = self.ledger.documents["shipments"]
        found = [found["_id"] for found in self.db.shipments.find({"depot": depot}, ["_id"], session=self.session)]
        wanted = [key for key, known in shipments.items() if known["depot"] == depot]
        expect(f"shipments at {depot}", sorted(key for key in found if key in shipments), sorted(wanted))

    def read_snapshot(self):
        item = self.random.randrange(ITEMS)
        stock = self.db.stock.with_options(read_concern=ReadConcern("snapshot"))
        query = {"_id": {"$in": [stock_id(warehouse, item) for warehouse in range(WAREHOUSES)]}}
        units = sum(found["units"] for found in stock.find(query, session=self.session))
        expect(f"units of item {item} in all warehouses", units, self.units_by_item[item])


def check_document(key, found, known):
    expect(key, found and {name: found.get(name) for name in known}, known)


def set_up(client, options):
    """Makes the database afresh, and returns the clerks and the units of each item."""
    db = client[options.database]
    client.drop_database(db)
    if client.admin.command("hello").get("msg") == "isdbgrid":
        for name in COLLECTIONS:
            client.admin.command("shardCollection", db[name].full_name, key={"_id": "hashed"})
    db.shipments.create_index("tracking")
    db.shipments.create_index("depot")

    clerks = [Clerk(options, number) for number in range(options.processes)]
    units = Counter()
    for clerk in clerks:
        clerk.load(db)
        for pallet in clerk.ledger.documents["pallets"].values():
            units[pallet["warehouse"], pallet["item"]] += pallet["units"]
    db.stock.insert_many(
        {"_id": stock_id(warehouse, item), "item": item, "units": units[warehouse, item], "counts": 0}
        for warehouse in range(WAREHOUSES)
        for item in range(ITEMS)
    )
    return clerks, [sum(units[warehouse, item] for warehouse in range(WAREHOUSES)) for item in range(ITEMS)]


def audit(db, ledgers, units_by_item):
    """Yields each way in which the database differs from what the clerks were told."""
    stored = {}
    for name in COLLECTIONS:
        documents = list(db[name].find({}, {"notes": 0}))
        stored[name] = {document["_id"]: document for document in documents}
        if len(stored[name]) != len(documents):
            yield f"{name} holds an _id twice"
        for ledger in ledgers:
            for key, known in ledger.documents[name].items():
                try:
                    check_document(key, stored[name].get(key), known)
                except WrongAnswer as wrong:
                    yield str(wrong)

    on_pallets, in_stock = Counter(), [0] * ITEMS
    for pallet in stored["pallets"].values():
        on_pallets[stock_id(pallet["warehouse"], pallet["item"])] += pallet["units"]
    for key, stock in stored["stock"].items():
        in_stock[stock["item"]] += stock["units"]
        if stock["units"] != on_pallets[key]:
            yield f"{key} has {stock['units']} units in stock and {on_pallets[key]} on pallets"
        unexplained = stock["counts"] - sum(ledger.stock_counts[key] for ledger in ledgers)
        if not 0 <= unexplained <= sum(ledger.doubtful_counts[key] for ledger in ledgers):
            yield f"{key} was counted {unexplained:+} times more than was acknowledged"
    if in_stock != units_by_item:
        yield f"stock was not conserved: {units_by_item} became {in_stock}"

    moves = sum(pallet["moves"] for pallet in stored["pallets"].values())
    charged = sum(invoice["charged"] for invoice in stored["invoices"].values())
    if charged != moves * MOVE_FEE:
        yield f"{moves} moves were made and {charged / MOVE_FEE} were invoiced"


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--uri", default="mongodb://127.0.0.1:27017,127.0.0.1:27018/")
    parser.add_argument("--database", default="larkspur", help="dropped and made afresh (default: %(default)s)")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--rate", type=float, default=0, help="writes a second in all; 0 is flat out")
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def main():
    options = parse_options()
    with MongoClient(options.uri) as client:
        clerks, units_by_item = set_up(client, options)
        with multiprocessing.get_context("spawn").Pool(options.processes) as pool:
            print(f"running {options.processes} clerks for {options.seconds:g} s", flush=True)
            ledgers = pool.starmap(Clerk.run, [(clerk, units_by_item) for clerk in clerks], chunksize=1)
        wrong_answers = [wrong for ledger in ledgers for wrong in ledger.wrong_answers]
        wrong_answers += [f"audit: {wrong}" for wrong in audit(client[options.database], ledgers, units_by_item)]

    failures = [failure for ledger in ledgers for failure in ledger.failures]
    for kind, problems in (("wrong answer", wrong_answers), ("failure", failures)):
        for problem in problems[:10]:
            print(f"{kind}: {problem}")
    operations = sum((ledger.operations for ledger in ledgers), Counter())
    move_ms = sorted(1000 * seconds for ledger in ledgers for seconds in ledger.move_seconds) or [0]
    summary = {
        "writes": sum(count for name, count in operations.items() if not name.startswith("read")),
        "reads": sum(count for name, count in operations.items() if name.startswith("read")),
        "moves": operations["move"],
        "move_p50_ms": round(move_ms[len(move_ms) // 2], 1),
        "move_p99_ms": round(move_ms[len(move_ms) * 99 // 100], 1),
        "move_max_ms": round(move_ms[-1], 1),
        "failures": len(failures),
        "wrong_answers": len(wrong_answers),
    }
    print(json.dumps(summary))
    return 1 if wrong_answers else 2 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
