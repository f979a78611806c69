# A twin's change of shard key failed or not, by where ranges lived

*2027-01-05 · sharding · fixed*

**How it showed.** Giving a [twin](../../decisions/twins.md) a new shard key failed with a duplicate key if the other was in the new key's group, and worked after a move.

**Cause.** The document arrived as an ordinary insert, which is refused if its group has that `_id`.

**Fix.** It arrives as `InsertTwin`, which a transaction may now send. That is refused only if a twin has the same shard key, counting the
transaction's own writes. It locks the `_id`'s first place as well as its own, so that two cannot race to one key. A twin can now appear with no change to
the first place, so a read's pin on that is refused once the `_id` has twins.

**Tests.** `test_a_new_shard_key_is_refused_only_if_a_twin_has_it` in `test_twins.py`, and `twins_that_race_for_one_shard_key_do_not_both_get_it` in
`router/crossings.rs`. The refusal of the pin has no test. The script [was replaced](../../reviews/changed-tests.md).

**What stays.** `$out` refuses twins wherever they live, as MongoDB does, since its collection is unsharded. An insert, and so an import, is refused if
its group has the `_id`, which is a promise; so whether it can *make* a twin does depend on placement. An import reports each such refusal, and a restore keeps all twins.

**Cost.** A transaction that reads a twin by `_id` does not share a counter. Not measured.

**Independent check.** In [the same run](bug-write_to_a_twin_stops_update_many.md), 617 changes were refused as duplicates. No snapshot lacked a twin, or had two with one
shard key, and each change was applied once. By reading, a successor keeps the lock on the first place, as a pin, and a range's copy waits for a numbered place that is locked.
