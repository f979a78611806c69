# `create` and `createIndexes` in a transaction

*2027-01-08 · catalog · current*

**Problem.** Both were refused, which stops tools that migrate a schema in a transaction, and failed four of pymongo's tests. The catalog takes no part in transactions.
A transaction's insert already made a *provisional* collection, which exists once any write to it commits. But another client's insert would then have kept an aborted transaction's validator and indexes.

| Option | Verdict |
|---|---|
| The catalog as a participant | Every lookup of that name would wait for a prepared transaction, and groups would need definitions that only one transaction sees. Not built |
| Make it at once, and drop it on abort | A router that dies leaves it for good. Not built |
| **The provisional entry names its creator**, and only that may insert | Chosen. Other inserts wait 2 s for it, and then abort it. A later command of its own session does not wait |

| An empty collection must exist after the commit, by | Verdict |
|---|---|
| A list of collections in the prepare record | It changes a stored row, and the path of every commit. Not built |
| **Inserting a document and deleting it again** | Chosen. The commit is an ordinary write, so elections, backups and lost groups needed nothing new. It leaves one tombstone, and no event |

A new index aborts a collection's open writers, which would have included the creator. It now spares them if the collection has never been written and all their writes are undone.
The index is then ready for all time, so the creator can search by it at its snapshot.

One trap was seen on paper. Freeing the name from an aborted attempt puts a drop after the rerun's snapshot, so the rerun fails, and would have left another entry to free, for ever. So it fails before it makes one.

**Left.** The `create` and `createIndexes` events come when the catalog hears of the commit, and so after the transaction's inserts. Emitting them at once would show an aborted transaction's.
The simulator does not send these statements.

## The rest of pymongo's suite

`clusteredIndex` only names the index by which every collection is stored. An exhaust cursor's next batch waits until the last has left the router.
One test inserts 48 MiB in a transaction. Doubling the limit of 32 would also double the rows of a large commit, so only new documents of 256 KiB or more count for half.
Across two groups, on a shared machine, commits of 31, 48 and 63 MiB took 0.30, 0.29 and 0.42 s, and held another client's write for 0.15, 0.26 and 0.34 s (0.71, 0.40 and 0.50 on a cold cluster).
There was no election. With 63 MiB prepared, a killed primary's successor took a write after 0.22 s, and the transaction committed whole.

Three tests need an `_id` of 8 MiB, and one needs two measurements with one `_id`. Documents are stored under their `_id`, so both take another kind of key, which was not built.
