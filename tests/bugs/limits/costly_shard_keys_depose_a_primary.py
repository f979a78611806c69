"""Updates of documents whose shard keys hold 1,700 tiny decimals depose a primary, though each key is within its budget.

Promises broken: no request deposes a primary (P51).
Cause: the key of such a decimal printed 767 digits (`floor_double`, in crates/document/src/value/decimal.rs). A budget bounds one
key, but an update makes its document's a dozen times, and a commit in one group makes those of all its documents at once.
"""
import pymongo
from bson import Decimal128

from _cluster import Cluster, run

DOCUMENTS, TINY = 20, [Decimal128("1.1E-300")] * 1700


def finding():
    with Cluster(groups=1) as cluster:
        client = cluster.client(timeoutMS=30_000)
        client.admin.command("shardCollection", "freight.pallets", key={"key": "hashed"})
        pallets, term, failure = client.freight.pallets, cluster.term("g0"), None
        try:
            with client.start_session() as session, session.start_transaction():
                pallets.insert_many(({"key": {"number": it, "of": TINY}} for it in range(DOCUMENTS)), session=session)
            pallets.update_many({}, {"$inc": {"moves": 1}})
        except pymongo.errors.PyMongoError as error:
            failure = error
        elections = cluster.term("g0") - term
        if failure and not elections:
            raise failure
        return elections > 0, f"a commit and an update of {DOCUMENTS} such documents caused {elections} elections"


run(finding)
