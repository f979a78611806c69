# A repeated name made an archive unrestorable

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** After one update of `{seal: "A", seal: {by: 1}}`, every later time was refused until the next base.

**Cause.** A change was described by its path, which cannot say which of two fields is meant. The restore took the first.

**Fix.** If a changed name repeats, before or after, the value around it is given whole. So is an array whose items are misnumbered.
In an older archive, a path is followed if only one of the fields suits it. Otherwise that field stays as it was, all else is restored, the document is named, and the command exits 1.

**What cannot be mended.** Format 30 described the addition of a second `seal` exactly as a change of the first.

**Cost.** Two more passes over the names of each changed level, while changes are recorded. Not measured.

**Test.** `test_fields_that_share_a_name_come_back_as_they_were` in `tests/test_archive_health.py`, the tests in `archive/update.rs`, and [the script](../../../tests/bugs/backups/repeated_name_makes_an_archive_unrestorable.py).
