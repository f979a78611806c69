# One reset upload began a base again

*2027-01-10 · backups · fixed*

**Found by** an independent check of the archive.

**How it showed.** With one upload in 40 reset, an archive never got its base.

**Cause.** The library repeats a conditional upload after a 5xx, but not after a reset or its limit of 30 s, since that upload may have arrived.

**Fix.** `Store::create` tries ten times, with pauses that double. Each try has the same bytes and the same condition, so one that meets an earlier copy knows it for its own. A directory's errors are not retried.

**Test.** `an_upload_that_is_not_answered_is_repeated_and_tells_its_own_copy_from_a_rivals` in `store.rs`, and [the script](../../../tests/bugs/backups/one_reset_upload_begins_a_base_again.py).
