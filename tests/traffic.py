"""An application on pymongo's defaults that notes every error that reaches it, for tests of upkeep that must not show."""

import contextlib
import threading
from datetime import datetime, timezone

from harness import eventually, shard
from pymongo import MongoClient
from pymongo.errors import PyMongoError

ACCOUNTS_EACH = 6


class Traffic:
    """Each thread has accounts of its own, so no transaction has cause to conflict."""

    def __init__(self, client, threads, reruns_transactions):
        self.client = client
        self.accounts = shard(client.traffic.accounts)
        self.accounts.insert_many({"_id": key, "n": 0, "visits": 0} for key in range(threads * ACCOUNTS_EACH))
        self.reruns_transactions = reruns_transactions
        self.rounds = [0] * threads
        self.errors = []
        self.stopping = threading.Event()

    @classmethod
    @contextlib.contextmanager
    def running(cls, uri, threads=4, reruns_transactions=False):
        """Without `reruns_transactions`, even a transient error in a transaction counts as noticed."""
        with MongoClient(uri) as client:
            traffic = cls(client, threads, reruns_transactions)
            workers = [threading.Thread(target=traffic.work, args=[number]) for number in range(threads)]
            for worker in workers:
                worker.start()
            try:
                traffic.flows()
                yield traffic
                traffic.flows()
            finally:
                traffic.stopping.set()
                for worker in workers:
                    worker.join()
            assert not traffic.errors, traffic.errors
            traffic.audit()
            client.drop_database("traffic")

    def flows(self):
        before = list(self.rounds)
        eventually(lambda: self.errors or all(now > then + 2 for now, then in zip(self.rounds, before)), "traffic flows")
        assert not self.errors, self.errors

    def work(self, number):
        keys = list(range(number * ACCOUNTS_EACH, (number + 1) * ACCOUNTS_EACH))

        def credit_all(session):
            for key in keys:
                self.accounts.update_one({"_id": key}, {"$inc": {"n": 1}}, session=session)

        while not self.stopping.is_set():
            try:
                with self.client.start_session() as session:
                    if self.reruns_transactions:
                        session.with_transaction(credit_all)
                    else:
                        with session.start_transaction():
                            credit_all(session)
                self.accounts.update_many({"_id": {"$in": keys}}, {"$inc": {"visits": 1}})
                seen = [account["n"] for account in self.accounts.find({"_id": {"$in": keys}}, batch_size=4)]
                assert seen == [self.rounds[number] + 1] * ACCOUNTS_EACH, seen
                self.rounds[number] += 1
            except (PyMongoError, AssertionError) as error:
                return self.errors.append(f"{datetime.now(timezone.utc):%T.%f} {error!r}")

    def audit(self):
        found = [(account["n"], account["visits"]) for account in self.accounts.find(sort=[("_id", 1)])]
        assert found == [(rounds, rounds) for rounds in self.rounds for _ in range(ACCOUNTS_EACH)]
