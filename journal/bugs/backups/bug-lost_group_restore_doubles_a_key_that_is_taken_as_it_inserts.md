# A lost group's restore doubles a key that is taken as it inserts

*2027-01-10 · backups · open*

**Found by** [an independent check](../../reviews/tools-indexes-and-long-pasts.md), which staged what [the earlier fix](bug-lost_group_restore_doubles_a_prepared_unique_key.md) had left.

**How it shows.** Two documents of a capped collection share a key under `prepareUnique`, and the command exits 0.

**Cause.** `Insertion::run` looks for a rival, and then inserts with `allowTwins`, which checks no prepared key. Every capped document goes that way, to keep its position.

**What would fix it.** An insert that keeps a position and still checks keys. A second look-up after the insert would not do: a restore that is killed between them leaves the duplicate.

**Test.** [The script](../../../tests/bugs/lost_group_restore_doubles_a_key_that_is_taken_as_it_inserts.py).
