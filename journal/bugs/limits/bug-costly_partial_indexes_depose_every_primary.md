# Ten costly partial indexes kept a group electing

*2027-01-05 · limits · fixed*

**How it showed.** Ten 8 KB filters, each of which took 0.25 s to compile, deposed every primary that was told of them.
Restarts did not help.

**Cause.** A primary compiled all of a collection's filters in one step whenever it was given the definition. Routers did the
same for any change to the indexes.

**Fix.** Reading a definition compiles nothing. A `KeptFilter` is compiled when it is first needed, into a `FilterCache` of
128 MiB for each primary and router, which holds all of the largest collection's. A read, a write, or a step of a build, a
move or a sweep first compiles what is missing, and gives way after each costly filter. The only way to a filter can fail, so
one that no longer compiles fails the writes that need it, and serves no plan. Routers defer no write to a collection with
costly indexes. No definition is refused that was accepted before, so every backup restores.

**Test.** `filters_are_compiled_one_a_turn_when_they_are_used_and_none_is_skipped` in
`crates/shard/tests/shard/definitions.rs`, and
`a_filter_that_no_longer_compiles_fails_the_writes_that_need_it_and_nothing_else` there.

**Cost.** A collection's first request after an election or a change to its definition waits for the compiling. Each use of a
validator or a partial index takes an uncontended lock; not measured.

**Independent check.** Staged, on two groups. Collections with 8 and 16 such indexes went through a transaction, `explain`, a
move, `validate`, `collMod`, a rename and `shardCollection`. There was no election, and another database's writes waited 1.7 s at
most. A `$out` into the one with 16 was refused as too much work.

To make the cache thrash, ten collections whose filters count for 300 MiB together were written to at once after an election. All
ended within 8 s. A partial filter cannot hold a pattern, in `$in` or `$all`, so one collection cannot outgrow the cache. [With
lifetimes](bug-costly_ttl_indexes_freeze_every_router.md), such indexes could still keep a group busy, which has been fixed since.
