# A backup during a refinement takes an orphan for a document

*2027-01-10 · backups · fixed*

**Found by** the design review of release 0.5.0, 2027-01-10.

**How it showed.** With no fault, a backup failed over an array that had been mended before the refinement began.

**Cause.** A stale orphan still had the array, and lay in the group that owned the first range.

**Fix.** As for [the document that was left out](bug-backup_leaves_out_a_document_with_an_array_in_the_refined_key.md).

**Test.** That bug's, and the script.
