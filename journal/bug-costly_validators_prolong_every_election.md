# Costly validators made every election last for 20 s

**How it showed.** 80 empty collections, each with an 8 KB validator that took 0.25 s to compile, kept a group from serving
anyone for 20 s at each failover.

**Cause.** A new primary compiled every definition before it served.

**Fix.** Validators and partial indexes' filters are compiled [at first
use](bug-costly_partial_indexes_depose_every_primary.md).

**Test.** `filters_are_compiled_one_a_turn_when_they_are_used_and_none_is_skipped` in
`crates/shard/tests/shard/definitions.rs`.

**Cost.** See there.
