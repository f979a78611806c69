# A backup of a standby let its latest writes apply twice

*2027-01-10 · standby · fixed*

**Found by** the independent checks of the standby, 2027-01-10. About 108 of 260 ran again when they were resent to the restored cluster.

**Cause.** A batch's outcomes stay in a journal for some seconds, or for as long as the follower is away, and a backup listed only the merged ones.

**Fix.** A backup reads the journals at its own snapshot, for one more command. An archive had the same gap, and its events were only net effects, so a standby refuses to be archived. See [the decision](../../decisions/a-standby-compares-states.md).

**Test.** `test_a_backup_of_a_standby_knows_every_write_that_it_holds`, in `tests/test_follower.py`, and `tests/bugs/standby/backup_of_a_standby_lets_its_writes_apply_twice.py`.
