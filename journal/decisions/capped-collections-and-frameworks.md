# Capped collections, and what else frameworks expect

*2027-01-08 · queries · current*

**Problem.** Celery's broker and Socket.IO's adapter make a capped collection as they start. Documents here are stored by `_id`, with no order of insertion.

| Keeping the order | |
|---|---|
| Rows beside the documents, by commit time | Documents stay clean, but moves, backups and restores would each have to carry the rows. Not built |
| **A hidden field, with an ordinary index** | Those carry it unchanged. It is removed where a document leaves a search, and in change events |

An insert evicts *before* it is staged, so a cache miss or a full time slice just runs it again, and a duplicate evicts nothing. Positions become visible in order only because no transaction may insert.
A tailable cursor reads again from its last position, and fails if that document is gone. It filters in the router, so that it does not read the same misses at every poll.
It polls: parking a read in the primary would save up to 50 ms, and is the next step if anyone needs that.

The first version found the newest position by a scan backwards. Beside a collection that had just been dropped, RocksDB stepped over all of its entries for each insert, and the watchdog deposed the primary.
The position is now the clock's, with one seek forwards. 20,000 inserts that nearly all evict take 2.4 to 3.2 s, and 0.5 s in an unreplicated MongoDB, on a busy machine.

## `collMod` to unique

Setting the flag in place needs a scan for duplicates that is safe against open transactions and moves. A build has all that, so it builds a unique copy, swaps the names, and drops the old index.

## Posing as a replica set

Some frameworks use transactions only if their address has `replicaSet=`. A driver then wants one primary, pins nothing, and would take a second router for a rival. So the setting names one router, and is off.

## Time series

They are ordinary collections with a rule and two indexes, so that applications start and get right answers. MongoDB's buckets would save room and speed long scans; that is a storage design
of its own, and nothing was measured. They are listed as the type `collection`, since tools that see `timeseries` look for buckets.
