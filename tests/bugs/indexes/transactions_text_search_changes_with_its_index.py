"""One transaction gets two answers to one text search, with no error, if the text index is replaced in between. No fault is needed.

Two notes have "urgent" in their titles, which have a text index. A transaction finds both. An operator then drops that index and makes one on
the notes' bodies; no document changes. The transaction's same search now finds none, and it commits. A snapshot session does the same.
It should get the same answer, or an error, as a read does that hints an index which is newer than its snapshot.

Promise broken: P14 (docs/reference/guarantees.md), that transactions have snapshot isolation.

Cause: `CollectionState::complete` (crates/shard/src/data/collections.rs) gives `$text` its meaning from the indexes that the collection has now,
whether or not they were ready at the read's time. `text_cursor_ends_early_when_its_index_is_replaced` comes from there too, but this is a new
search, which has no bookmark to check."""
from pymongo.errors import OperationFailure

from _cluster import Cluster, run
from _reshape import IS_CONTROL


def finding():
    with Cluster(groups=1, cache_mib=64) as cluster:
        client = cluster.client()
        notes = client.freight.notes
        notes.create_index([("title", "text")])
        notes.insert_many([{"title": "urgent", "body": "pallet"} for _ in range(2)])

        def search(session):
            return notes.count_documents({"$text": {"$search": "urgent"}}, session=session)

        with client.start_session() as session:
            session.start_transaction()
            first = search(session)
            assert first == 2
            if not IS_CONTROL:
                notes.drop_indexes()
                notes.create_index([("body", "text")])
            try:
                second = search(session)
                session.commit_transaction()
            except OperationFailure as error:
                return False, f"the transaction was refused with {error.code}"
        return first != second, f"a transaction's text search found {first} notes, then {second}, and it committed"


run(finding)
