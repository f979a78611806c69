# A stopped migration's late write landed in MongoDB after the cut-over

*2027-01-09 · queries · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09. Its first fix covered only Waybill, which has permits.

**How it showed.** A `delete` or a `drop` was held up on a slow link while the run was stopped and the next cut over. It then erased all 100 documents.

**Cause.** Nothing made an earlier run's commands void in MongoDB.

| Option | Why not, or why |
|---|---|
| `maxTimeMS` | It counts from the command's arrival. |
| Raise the number of each old session | Each shard keeps its own, and forgets it after 30 minutes. |
| **A transaction for each write** | A late statement is never committed. The state file names the sessions, so the next run kills them, and waits until none has a transaction open. |

A `drop` names the collection's UUID, and none is sent for a name that is free.

**Cost.** One more round trip for each batch, and two-phase commit in a sharded target. A batch with a refused document is taken in halves. A late statement can hold its documents' locks until MongoDB aborts it, after a minute.

**Left.** MongoDB has no condition for a late `dropIndexes`, `createIndexes` or `collMod` of the same collection, nor for the drop of a view. A server that stands alone has no transactions.

**Test.** `tests/bugs/stopped_migrations_late_write_lands_in_mongodb.py`, which holds up a delete, a commit and a drop.
