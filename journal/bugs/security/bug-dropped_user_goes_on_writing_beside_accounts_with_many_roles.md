# A dropped user went on writing beside accounts with many roles

*2027-01-10 · security · fixed*

**Found by** the independent check of size, 2027-01-10.

**How it showed.** For 7 to 28 s after `dropUser` had returned.

**Cause.** One chore read every account and its roles again, by an `$or` with a clause for each database, which the catalog tested against every role.

**Fix.** Users and roles are reviewed by two chores, which ask for their keys and compare only revisions. An account is read again only when one has changed, and a drop needs no role at all. A login with roles in over 32 databases scans the catalog's users once, in place of the `$or`. A change to a *role* still takes time in proportion to the roles that accounts hold.

**Test.** `a_drop_is_noticed_without_reading_anybodys_roles` in `crates/router/tests/router/users.rs`, and [the script](../../../tests/bugs/security/dropped_user_goes_on_writing_beside_accounts_with_many_roles.py).
