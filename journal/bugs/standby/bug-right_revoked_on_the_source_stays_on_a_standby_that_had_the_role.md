# A revoked right stayed on a standby that had the role

*2027-01-10 · standby · fixed*

**Found by** the independent checks of the standby, 2027-01-10. An analyst went on reading the payroll there, and not even `root` could mend it.

**Cause.** Every user and role that the standby had at first was skipped for good.

**Fix.** The two clusters' listings are compared. Of a user that both have, only the password stays the standby's, and a drop on the source drops it here. The follower's own login and roles are spared, so that it cannot lock itself out. See [the decision](../../decisions/a-standby-compares-states.md).

**Test.** `test_users_go_by_their_identity_and_only_passwords_are_the_standbys_own`, in `tests/test_follower.py`, and `tests/bugs/standby/right_revoked_on_the_source_stays_on_a_standby_that_had_the_role.py`.
