# Making the source's `admin` again took the standby's own password

*2027-01-10 · standby · fixed*

**Found by.** The independent check of the reworked standby, 2027-01-10.

**How it showed.** After `dropUser` and `createUser` of the source's `admin`, the standby's operators were locked out, and the source's new password opened the standby.

**Cause.** A user whom both clusters had is dropped with the source's, so that a leaver loses both logins. That rule took in `admin`, which every cluster is formed with.

**Fix.** The standby's own `admin` is never dropped, and keeps its password. It costs nothing.

**What is left.** Any other user of both clusters who is made again takes the source's password. Keeping the old one would let a leaver in under a successor's name.

**Test.** `test_users_go_by_their_identity_and_only_passwords_are_the_standbys_own` in `tests/test_follower.py`, and [the script](../../../tests/bugs/standby/remaking_the_sources_admin_takes_the_standbys_own_password.py).
