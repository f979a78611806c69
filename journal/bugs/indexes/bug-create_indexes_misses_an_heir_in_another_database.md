# `createIndexes` was told that it had failed, though its index lived on in another database

*2027-01-05 · indexes · fixed*

**How it showed.** Its router was paused. The collection was renamed to another database, which finished the build, and `$out` replaced it
there, copying the index. The router woke, found its collection gone, and answered `IndexBuildAborted`.

**Cause.** It guessed at such an heir from the later collections of the database that the command had named.

**Fix.** An entry now records its `ancestor`, which `$out` hands on to the replacement. The command looks for its own collection's heirs, in
any database, and by the indexes' names, which `collMod` cannot change. If there is one, the outcome is unknown. An unrelated collection with
the same index no longer makes it so.

**Test.** `an_index_that_out_has_passed_on_in_another_database_is_not_reported_as_refused` and
`an_index_of_another_collection_casts_no_doubt_on_a_build_that_was_dropped`, in `crates/router/tests/router/changes.rs`.

**Cost.** One more field in each entry, which changes the format. An aborted build has the catalog's group scan every entry once.

**Independent check.** By reading only. An heir that is wrongly found only makes the outcome unknown.
