# A lost group's restore brought back deletions that had left the history

*2027-01-10 · backups · fixed*

**Found by** a review of the manual's warnings.

**How it showed.** Once the changes since a loss had outgrown `retentionMiB`, the command put a deleted document back, and only then exited 1.

**Cause.** It knew from its first listing that deletions were missing, and reported that after its inserts.

**Fix.** It refuses before it changes anything, and asks again before each batch. The documents must stay within reach, so `--ignore-missing-deletions` goes on. That replaces the special refusal of a second backup,
which `--collection` overrode, and the mere warning for a loss that 0.3.0 had accepted.

**Test.** `test_a_repair_refuses_to_begin_if_deletions_have_passed_out_of_the_history` in `tests/test_lost_group_restore.py`, and [the script](../../../tests/bugs/backups/lost_group_restore_brings_back_deletions_that_left_the_history.py).
