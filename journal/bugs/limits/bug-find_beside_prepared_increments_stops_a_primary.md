# One `find` beside prepared increments stopped a primary

*2027-01-05 · limits · fixed*

**How it showed.** A `find` with a 60 KB filter arrived while a transaction's thousand increments were prepared. It held the primary's
thread for many seconds, and deposed it.

**Cause.** To learn whether an increment could change its matches, a search looked through its filter's bytes for each changing field of
each prepared pool. Nothing counted that.

**Fix.** The top-level fields that a filter tests are listed once (`TestedFields`), and each pool's fields are looked up there. The
prepared writes that a search passes now count as effort. A search also no longer waits because a field's name occurs in one of its
values, or because its filter is long.

**Tests.** `a_search_waits_for_prepared_increments_by_the_fields_that_it_tests_and_not_by_its_bytes` and
`looking_through_prepared_writes_counts_towards_a_turn`, in `crates/shard/tests/shard/prepared.rs`.

**Cost.** None is expected. Not measured.

**An independent check** read how a search now waits for a pool, and staged nothing new.

A second check staged finds and updates beside up to 3,000 prepared counters, or 100 with 2,000 changing fields: with 20,000 branches, 30,000 paths, a costly `$expr` and a pattern that backtracks. There was no election,
and other writes waited 1.3 s at most.
