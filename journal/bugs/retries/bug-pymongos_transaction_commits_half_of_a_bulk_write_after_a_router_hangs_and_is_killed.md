# PyMongo leaves out a part of a bulk write when its router is killed

*2027-01-10 · retries · open*

**Found by** the independent check of drivers, 2027-01-10.

**How it showed.** A router hung and was killed. 2 of 20 transactions then committed the `DeleteOne` of their `collection.bulk_write` without its `InsertOne`. Outside a transaction, such calls are acknowledged with only their first kind of write.

**Cause.** The driver sends one command for each run of like writes, and looks up the next run only if it is not retrying. If the first try fails before it has a connection, the retry takes its first run for the last.

**Why a router cannot prevent it.**

1. *It cannot see it.* We closed one pooled handshake with `failCommand`, and recorded the commands of a call with an insert and an update. They equal those of a sound call with the insert alone, field for field,
   but for the session, the cluster time and the recovery token. Whatever refuses the one refuses the other.
2. *It cannot keep the driver off that path.* The first try ends with a broken or refused connection, and a dead process sends nothing. The driver labels that error itself (`_handle_connection_error`), whatever any `hello` has said.
   Leaving `logicalSessionTimeoutMinutes` out of `hello` would end all retries, and transactions too. Showing one router at a time does not help, since the retry may reach the same one after its restart.
3. *It cannot make the driver notice.* The driver never compares the counts in a reply with its list of writes.

A router can only make it rarer, by [giving the driver no cause of its own](../../decisions/leaving-drivers-their-pools.md).
The independent check of retries, 2027-01-10, found that this argument holds. It added that a listening socket which outlives the router should make the script's case rarer, though not that of a machine's death.

**Versions,** by that experiment:

| PyMongo | Outside a transaction | Within one | `MongoClient.bulk_write` |
|---|---|---|---|
| 3.13.0, 4.0.2 | whole | whole | absent |
| 4.1.0, 4.2.0, 4.4.1, 4.5.0, 4.6.0, 4.8.0 | **half** | whole | absent |
| 4.16.0 | **half** | whole | whole |
| 4.17.0, 4.18.0, 4.20.4, 4.21.0 | **half** | **half** | whole |

The asynchronous client has the same lines, and was not run.

**The safe way.** Use `MongoClient.bulk_write`, or give `collection.bulk_write` only one kind of write: inserts, or updates and replacements, or deletes. Our examples and our manual make no mixed call.

**Test.** [The script](../../../tests/bugs/retries/pymongos_transaction_commits_half_of_a_bulk_write_after_a_router_hangs_and_is_killed.py), which is expected to fail.
