"""A transaction inserts into a collection that does not exist, and aborts. The document goes and the collection stays. It is listed,
and `create` with options, a view or a rename cannot take its name without a drop. MongoDB undoes both.

So a transaction half-applies, against the README's second promise. docs/reference/guarantees.md admits it.

Cause: crates/router/src/write/batch.rs `write_batch` has the catalog make the collection at once, and the catalog takes no part in
transactions. Dropping it on an abort could destroy another client's acknowledged insert."""
from _cluster import Cluster, run


def finding():
    with Cluster(groups=1, cache_mib=128) as cluster:
        client = cluster.client()
        with client.start_session() as session:
            session.start_transaction()
            client.freight.berths.insert_one({"vessel": "Aurora"}, session=session)
            session.abort_transaction()

        names = client.freight.list_collection_names()
        return "berths" in names, f"after the abort, the database's collections are {names}"


run(finding)
