# One database's owner could end any user's transactions

*2027-01-05 · security · fixed*

**How it showed.** The owner of `shop` granted `read@shop` to a user of `freight`, and revoked it. That user's transactions were
aborted, and its cursors closed, on every router.

**Cause.** The loss of any role ended all of a user's sessions, and granting a database's roles needs no right over the user.

**Fix.** Each cursor and transaction [knows the rights that it has used](bug-cursor_outlives_its_users_roles.md), and ends only when
its user no longer has one of them. A right on every database counts before one on a single database, so a tenant cannot end what
`root` is doing even in the tenant's own. Dropping a user still ends everything.

**Test.** `test_losing_a_role_ends_only_what_needed_it` in `tests/test_authentication.py`.

**Cost.** The documents said that losing a role ends *all* of a user's transactions and cursors. That sentence was the bug, and now
speaks of those that used the role.

## Independent check

The script passes, the test fails at 8d0580a, and no way was found to end another's work. One nuisance remains, by reading. Once `shop`'s owner has granted a role to a user of
`freight`, `freight`'s owner can no longer set that user's password, since that would take over the role. It can still drop the user, and `root` can do either.
