# An aborted transaction's collection fails later queries

*2027-01-09 · transactions · fixed*

**Found by** the independent check of statuses, 2027-01-09.

**How it showed.** After a transaction that had inserted into a new collection aborted, hinted queries and text searches there failed, though no collection was listed.
An aborted `create` also lent its collation to a pipeline that began there.

**Cause.** The provisional entry outlives the abort, and was given to every reader as a real collection.

**Fix.** `Operation::route` asks the group whether any write to it has committed, and otherwise says that there is no collection. An update or a delete must still leave its receipt in that group,
so one that needs an index is sent with a filter that matches nothing. Dropping the entry at the abort would not do: its router may die, and other transactions may be using it.

**Cost.** A read of a provisional collection takes a round trip to its group, and one to the catalog if it does not exist. The first that finds it in use has the entry confirmed.

**Test.** `test_an_aborted_transactions_collection_is_missing_to_every_query`, in `tests/test_aborted_work.py`.
