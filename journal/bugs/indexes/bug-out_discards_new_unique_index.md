# `$out` threw away its target's new index and validator

*2027-01-05 · indexes · fixed*

**How it showed.** A target that did not exist when `$out` began was given a validator and a unique index while it ran. All three
commands succeeded, and the collection had neither.

**Cause.** The target was compared with its first state only if it existed both times. That comparison also came before the
rename, which replaced whatever it found, so any change between the two was lost as well.

**Fix.** The comparison is made inside the rename, on the very revision that the rename replaces. A missing target counts as a
collection with no options and no indexes. If they differ, or the target has been sharded, `$out` fails and changes nothing.

**Test.** `out_keeps_or_yields_to_whatever_is_done_to_its_target_meanwhile`, in `crates/router/tests/router/changes.rs`.

**Cost.** None.

**An independent check** found no index or validator discarded in [the same search](../catalog/bug-rename_misjudges_its_own_outcome.md). It
found the reverse: `$out` copied the index of a `shardCollection` that then failed. `$out` now fails for a target that is being
sharded: `no_index_that_out_has_passed_on_is_reported_as_refused`.
