# A good export kept the mark of a failed one

*2027-01-09 · backups · fixed*

Found by the independent check of the fixes to imports and migrations, 2027-01-09.

A collection was dropped during an export. Later exports into that directory exited 0, and every import of it exited 1.

**Cause.** Only a collection's own export removed its mark.

**Fix.** An export hides the files of each marked collection that has gone, and then removes the mark. In a database that has gone whole, marks stay
if any collection's files do, since those are only a part of it; the export warns of that directory.

**Test.** `test_an_export_removes_the_mark_of_a_dropped_collection` in `tests/test_import_replacing.py`.
