# Restoring one collection turned aborted into unknown

*2027-01-09 · lost-groups · fixed*

**Found** by the independent check of the fixes to statuses, 2027-01-09. In a cluster that had lost a group with a silent router, restoring a collection from its own backup made every `aborted` status `OutcomeUnknown`.

**Cause.** A regression of 795815d4. Such a backup has the marker `unknown`, which was stored even in the cluster that has the proofs.

**Fix.** A restore leaves that marker out in the backup's own cluster. A backup with no collection does not name its cluster, and still brings it.

**Test.** `tests/bugs/restore_of_one_collection_turns_aborted_into_unknown.py`.
