# A backup omits a lost range of a collection that is dropped meanwhile

*2027-01-10 · lost-groups · open*

**Found by** [the check of an earlier fix](../../reviews/moves-and-vouchings.md#the-check-of-those-three-fixes), 2027-01-10.

**How it showed.** A vouched group refused a collection. A snapshot was held, and the collection was dropped. `readSnapshot` then gave 150 of 200 documents, and no error. The other 50 were on no disk.

**Cause.** [That fix](bug-backup_omits_a_range_that_a_vouched_image_lacks.md) waits for the group to refuse the snapshot's definition. A group that has dropped the collection refuses none.

**A way to fix it,** which has not been tried. Fail the read if the answer says `dropped`, and a range had moved to that group before its vouching. That would also fail some sound backups, once each.

**Test.** The script of this name.
