# A late copy of an import's `drop` dropped what it had loaded

*2027-01-05 · backups · fixed*

**How it showed.** A router was paused with the `drop` of `import --drop`. The import repeated it through another router,
loaded its documents and exited 0. The first router woke and dropped them.

**Cause.** The tools repeated any command that went unanswered, and nothing stopped the first copy. Naming the collection's
id would not do: views and users have none, and `dropIndexes` keeps it.

**Fix.** Every command with which a tool changes anything carries a *permit*: a number that the catalog keeps for the
database (`router/src/routing/permit.rs`). A router checks it before each write to the catalog, after it has read the
revision that the write replaces. A tool revokes the permit when it starts, and before it repeats a command. So a late copy
fails the check, or else loses the race for that revision. MongoDB has no permits, so there an import fails if such a command
goes unanswered.

**Test.** `test_late_copies_of_an_imports_commands_do_nothing` in `tests/test_tools_lose_nothing.py` withholds the first copy
of every command, and sends them all afterwards.

**Cost.** One more read of the catalog for each write that a tool makes to it (not measured), and one small document in the
catalog for each database that was ever imported into. The protocol gains the command `getPermit` and the field `permit`. An
import into MongoDB no longer outlives a lost connection while it drops, creates or indexes a collection.

**An independent check** killed an import, and let its commands arrive after the next had finished. That broke it twice. An
insert was never checked against its permit, and added its documents to the new collection. It is now checked once the
collection is found, for one more read of the catalog in each batch, so a tool's inserts need the catalog's group:
`test_a_killed_imports_late_insert_adds_nothing_to_the_next_import` and `a_late_insert_adds_nothing_to_the_next_collection`. And
a `drop` or a `create` that had passed the check still took effect if nobody repeated it. A tool now begins with a *fence*, a
new field of `getPermit`, which writes each of the database's entries once:
`a_write_that_nobody_repeats_does_nothing_after_a_fence`. Neither cost was measured.
