# `dropDatabase` kept a write and removed a later one

**How it showed.** During `dropDatabase`, a client made a collection by an insert, and then wrote to an old one. Both were acknowledged. The first
write stayed and the second went, which no order of the three commands explains. One transaction could be cut in half in the same way.

**Cause.** The command dropped only what it had found at first.

**Fix.** Whoever would put a collection or a view in the database first finishes any drop that is recorded for it. One that had looked already
can still slip in, so the drop goes on in rounds until it has seen the database empty, with every group told (`router/src/ddl/databases.rs`).
That is its moment. A paused router still drops nothing that the record does not name in the round that it read.

**Test.** `a_dropped_database_keeps_every_write_from_some_moment_on_and_none_from_before`, in `crates/router/tests/router/changes.rs`. It fails without the fix.

**Cost.** A new field in the record. One more read of the catalog to make or rename a collection or a view. In a database that is being dropped, those
wait for all the groups that held it: answered sooner, they could be followed by a write that the drop removes. Not measured.

**What is as it was.** A reader can find one collection gone and another still there. No promise rules that out, and MongoDB also drops
them one at a time. That was not staged against MongoDB.
