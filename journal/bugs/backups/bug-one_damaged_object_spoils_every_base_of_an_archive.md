# One damaged object spoiled every base of an archive

*2027-01-10 · backups · fixed*

**Found by** the independent check of backups, 2027-01-10.

**How it showed.** After one flipped bit in a few hundred bytes, no time could be restored.

**Cause.** Each base listed the chunks of packed statuses that earlier bases had stored. `archive.json` was a second object that all of them needed.

**Fix.** A base copies those chunks, which it already read to check them. The cluster is still asked only for new packs. Each base that is kept now costs about 2 bytes for every write ever made, as a backup does. The header has a spare with a checksum, which the archiver adds to an older archive too.

The first of those tests had asserted the sharing. It now deletes every earlier chunk before it restores.

**Test.** `test_a_later_base_has_packs_of_its_own_and_asks_for_them_again_only_if_the_last_copy_is_damaged` in `tests/test_archived_outcomes.py`, `test_damage_is_refused_or_does_no_harm` in `tests/test_archive.py`, and [the script](../../../tests/bugs/backups/one_damaged_object_spoils_every_base_of_an_archive.py).
