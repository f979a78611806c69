# `$graphLookup` returned one of two documents that share an `_id`

*2027-01-05 · queries · fixed*

**How it showed.** An independent check found that it returned one [twin](../../decisions/twins.md), and that where ranges lived decided which.

**Cause.** It told the documents that it had visited by `_id` alone.

**Fix.** It tells them by `_id` and a hash of their bytes, since one walk reads one snapshot.

**Test.** `test_a_graph_lookup_finds_each_of_them_once` in `test_twins.py`.

**Cost.** Each document found is hashed. Not measured.

**An independent check** walked a graph with cycles and arrays over twins, apart and in one group, in and outside a transaction that had written them.
Each was found once.
