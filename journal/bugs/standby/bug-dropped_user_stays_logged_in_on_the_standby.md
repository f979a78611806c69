# A dropped user stayed logged in on the standby

*2027-01-10 · standby · fixed*

**Found by** the independent checks of the standby, 2027-01-10. The old connection gained the rights of a new user of that name.

**Cause.** Listings were compared by name, so a drop and a creation in one round became an `updateUser`.

**Fix.** The standby records the source's id of each user, and drops one whose id has changed. See [the decision](../../decisions/a-standby-compares-states.md).

**Test.** `test_users_go_by_their_identity_and_only_passwords_are_the_standbys_own`, in `tests/test_follower.py`, and `tests/bugs/standby/dropped_user_stays_logged_in_on_the_standby.py`.
