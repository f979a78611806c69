# One damaged byte discarded all the given-up writes

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09. A disk came back with one bit flipped in its log. Fifty whole writes were destroyed, with no alert.

**Cause.** A damaged log is written over before its member can know of any vouching.

**Fix.** Its whole frames are first kept in `store/remnants`. A primary's term then has them set aside or deleted. Setting them aside at once would raise the alert for every damaged log. `given-up --all` reads them too. Such a start reads the log again and makes a checkpoint; if the disk has no room for that, it logs an error and goes on without them.

**Tests.** `tests/bugs/one_damaged_byte_discards_all_given_up_writes.py`, and `test_a_damaged_log_keeps_the_given_up_writes_that_follow_the_damage` in `tests/test_bad_disks.py`.
