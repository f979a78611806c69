"""A late copy of an insert that was applied already makes its collection again, empty, after a drop or a rename.

The copy inserts nothing, and gets the first reply. But the name is taken from then on: a rename to it fails with
NamespaceExists, and a rename from it with dropTarget, which should fail with NamespaceNotFound, replaces its target with an
empty collection. So an application that repeats a rename whose outcome it did not learn destroys what it renamed.

Breaks "a retryable statement applies once, however often or late it is sent, across moves and drops" (P33). The `names`
workload of the `promises` drill found it.

Likely cause: the router creates a missing collection before any group has looked for the statement's receipt.
"""
import pymongo
from bson import Int64

from _cluster import Cluster, run


def finding():
    with Cluster(groups=1, cache_mib=128) as cluster:
        client = cluster.client()
        freight = client.freight

        def insert(name, session):
            freight.command({"insert": name, "documents": [{"_id": 1}], "txnNumber": Int64(100)}, session=session)

        with client.start_session() as first, client.start_session() as second:
            insert("scans", first)
            freight.scans.drop()
            insert("scans", first)

            insert("incoming", second)
            freight.incoming.rename("invoices", dropTarget=True)
            insert("incoming", second)
        names = sorted(freight.list_collection_names())
        try:
            freight.incoming.rename("invoices", dropTarget=True)
        except pymongo.errors.OperationFailure as error:
            if error.code != 26:
                raise
        left = freight.invoices.count_documents({})
        return names != ["invoices"] or left != 1, f"after the copies there are {names}; repeating the rename leaves {left} of 1 invoices"


run(finding)
