# Costly validators made every election last for 20 s

*2027-01-05 · limits · fixed*

**How it showed.** 80 empty collections, each with an 8 KB validator that took 0.25 s to compile, kept a group from serving
anyone for 20 s at each failover.

**Cause.** A new primary compiled every definition before it served.

**Fix.** Validators and partial indexes' filters are compiled [at first
use](bug-costly_partial_indexes_depose_every_primary.md).

**Test.** `filters_are_compiled_one_a_turn_when_they_are_used_and_none_is_skipped` in
`crates/shard/tests/shard/definitions.rs`.

**Cost.** See there.

**Independent check.** Staged. With 40 such collections, a killed primary was replaced within a second. A costly validator that
names `$$NOW`, and so is parsed for each document, went through batches, `updateMany`, transactions, `validate` and `$out`, and
another refused 200 documents in a batch. There was no election, and others waited 1.4 s at most.

Writing to all 40 at once after the election held up another database's write for 5.6 s. Thirty costly queries at once did the
same, and [nothing limits those](../../../docs/operate/security.md).
