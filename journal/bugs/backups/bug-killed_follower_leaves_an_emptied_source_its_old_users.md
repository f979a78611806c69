# A follower that died at its start left an emptied source its old users

*2027-01-10 · backups · fixed*

**Found by** reading, and then staged, 2027-01-10. A dropped user could log in again.

**Cause.** A cluster that was stopped or promoted gives up its users when it begins to follow. The follower learnt that from the mode, changed the mode, and only then stored what it had learnt. Run again, it took the old users for the standby's own.
Going straight back to the successor was safe, since that one's records say so too.

**Fix.** No record can be stored before the mode admits the follower. So the change of mode itself carries the fact, in the lowest bit of its serial.

**Test.** `test_a_follower_that_dies_as_an_emptied_source_becomes_a_standby_leaves_it_no_old_users`, in `tests/test_standby.py`.
