# A lost group's restore doubled a key that was taken as it inserted

*2027-01-10 · backups · fixed*

**Found by** [an independent check](../../reviews/tools-indexes-and-long-pasts.md), which staged what [the earlier fix](bug-lost_group_restore_doubles_a_prepared_unique_key.md) had left.

**How it shows.** Two documents of a capped collection share a key under `prepareUnique`, and the command exits 0.

**Cause.** `Insertion::run` looks for a rival, and then inserts with `allowTwins`, which checks no prepared key. Every capped document goes that way, to keep its position.

**Fix.** The insert names the holders that the look-up excused, in `sharesKeysWith`, and the group checks in the same step that each key is free or is held by one of them. One holder for each key is enough, since no ordinary write can take a key that is held.
A refused document is looked up again, and is retried if it has gained a sharer. So old duplicates in one batch take two rounds. The statement is `Change::InsertBeside`, behind the gate `CHECKED_RESTORES`. While that is shut, only the look-up is made.

**Other options, none of them built.**

- An insert that keeps a position and excuses nothing would mend capped documents, but not an old duplicate whose second key is taken, or whose holder is replaced.
- A second look-up after the insert leaves the duplicate if the restore is killed between them.
- Naming every holder makes a key with *n* old duplicates cost *n*² bytes.

**Test.** `test_a_repair_doubles_no_key_that_changes_hands_after_its_look_up` in `tests/test_lost_group_restore.py`, and [the script](../../../tests/bugs/backups/lost_group_restore_doubles_a_key_that_is_taken_as_it_inserts.py).
