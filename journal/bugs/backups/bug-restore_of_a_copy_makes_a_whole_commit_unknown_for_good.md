# Restoring a copy can make a whole commit unknown for good

*2027-01-09 · backups · open*

**Found by** the independent check of the fixes to restores, 2027-01-09.

**How it showed.** Restore --collection --rename brings its backup's erasure marks, so a whole commit turns unknown, and no whole restore takes that back.

**Cause.** Outcomes::restore sends marks with a partial restore; marks_made_good_by skips marks that came with a backup.

**Fix.** None has been tried yet.

**Test.** [The script](../../../tests/bugs/restore_of_a_copy_makes_a_whole_commit_unknown_for_good.py), as an expected failure.
