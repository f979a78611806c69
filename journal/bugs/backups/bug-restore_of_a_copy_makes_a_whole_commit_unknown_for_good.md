# Restoring a copy can make a whole commit unknown for good

*2027-01-09 · backups · fixed*

**Found by** the independent check of the fixes to restores, 2027-01-09.

**How it showed.** Restore --collection --rename brings its backup's erasure marks, so a whole commit turns unknown, and no whole restore takes that back.

**Cause.** Outcomes::restore sends marks with a partial restore; marks_made_good_by skips marks that came with a backup.

**Fix.** A partial restore brings its backup's marks only if it replaces a collection. A whole one takes back, from its own commits, the marks that other backups brought. A restore that replaces reads the file of outcomes once more.

**Test.** [The script](../../../tests/bugs/backups/restore_of_a_copy_makes_a_whole_commit_unknown_for_good.py), and `test_a_backups_marks_last_only_while_its_documents_are_in_place`.
