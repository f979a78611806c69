# A restore's late command made later commits unknown

*2027-01-09 · backups · fixed*

**Found by** an independent check of the operator's tools, 2027-01-09. A delayed `markErasedOutcomes` marked a commit from after the restore had ended.

**Cause.** It was sent as a command that does no harm however late it comes.

**Fix.** Every command that changes outcomes now carries the staging database's permit, in a lost group's restore too.

**Test.** `test_a_late_copy_of_its_marking_marks_no_later_commit`, in `tests/test_resumed_restores.py`.
