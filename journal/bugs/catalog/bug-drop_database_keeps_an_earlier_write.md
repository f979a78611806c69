# `dropDatabase` kept a write and removed a later one

*2027-01-05 · catalog · fixed*

**How it showed.** During `dropDatabase`, a client made a collection by an insert, and then wrote to an old one. Both were acknowledged. The first
write stayed and the second went, which no order of the three commands explains. One transaction could be cut in half in the same way.

**Cause.** The command dropped only what it had found at first.

**Fix.** Whoever would put a collection or a view in the database first finishes any drop that is recorded for it. One that had looked already
can still slip in, so the drop goes on in rounds until it has seen the database empty, with every group told (`router/src/ddl/databases.rs`).
That is its moment.

**Test.** `a_dropped_database_keeps_every_write_from_some_moment_on_and_none_from_before`, in `crates/router/tests/router/changes.rs`. It fails without the fix.

**Cost.** A new field in the record. One more read of the catalog to make or rename a collection or a view. In a database that is being dropped, those
wait for all the groups that held it: answered sooner, they could be followed by a write that the drop removes. Not measured.

**What is as it was.** A reader can find one collection gone and another still there. No promise rules that out, and MongoDB also drops
them one at a time. That was not staged against MongoDB.

**Independent check.** It found a way to lose a write that began after the command had returned, with three routers paused in turn. A collection
was renamed out of the database, which the drop then saw empty. It came back by a rename that had looked for the record too early. Another router found it named in
the record, and dropped it after the record had gone. A router now begins a new round in the record before it drops anything, so the record cannot go on an older
look. It no longer lists the collections, which changes the format. `a_collection_that_comes_back_as_its_databases_drop_ends_keeps_the_writes_that_follow` fails without that.
The rounds end, since only a command that had looked before the record was stored can add to the database.
