# `dropDatabase` was shown after a write that survived it

*2027-01-09 · queries · fixed*

Found by the independent check of streams, 2027-01-09.

**How it showed.** With two slow messages to the catalog, a stream gave `drop`, `insert`, `dropDatabase`, and the inserted document existed. A replay deleted it.

**Cause.** The drop took effect when a router saw the database empty, but its event is the later deletion of its record. A router that had looked for a record before there was one could make a collection in between.

**Fix.** Nothing can now enter between the two (`router/ddl/databases.rs`). Whoever would make a collection or a view, or rename to an unused name, marks that name's entry as wanted and only then looks for a record.
The drop revises every marked entry, so the slow router's write fails, and it begins again. No gate is needed: the last release passes over the mark, and any revision clears it.

**Rejected.** Looking for a record again after the entry is stored leaves a window in which others write. Revising every unused entry needs no mark, but a database that is dropped often would then never let any of them go.

**Cost.** One more write to the catalog for each new name.

**Test.** `a_write_that_survives_the_drop_of_its_database_follows_it` in the router's `streams.rs`.
