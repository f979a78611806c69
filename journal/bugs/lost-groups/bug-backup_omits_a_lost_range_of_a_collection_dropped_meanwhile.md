# A backup omits a lost range of a collection that is dropped meanwhile

*2027-01-10 · lost-groups · fixed*

**Found by** [the check of an earlier fix](../../reviews/moves-and-vouchings.md#the-check-of-those-three-fixes), 2027-01-10.

**How it showed.** A vouched group refused a collection. A snapshot was held, and the collection was dropped. `readSnapshot` then gave 150 of 200 documents, and no error. The other 50 were on no disk.

**Cause.** [That fix](bug-backup_omits_a_range_that_a_vouched_image_lacks.md) waits for the group to refuse the snapshot's definition. A group that has dropped the collection refuses none.

**Fix.** The read fails if a vouched group's answer says `dropped`, and the collection may have moved a range before the vouching. A sound backup then begins again, once for each such collection.

**What failed.** The first fix counted every move. An independent check dropped one new collection a second, long after a vouching, and every backup failed.

**Test.** `nor_does_a_drop_hide_that_range_from_a_backup`, and the script of this name.
