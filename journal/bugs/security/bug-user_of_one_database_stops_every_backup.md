# A user of one database stopped every backup

*2027-01-10 · security · fixed*

**Found by** the independent check of security, 2027-01-10.

**How it showed.** One `create` with `restoring: "adding"` made every later backup fail.

**Cause.** `create` and `collMod` took that option from anyone.

**Fix.** It needs the role `restore`. Going through the other options that only our tools send found two siblings. A user of every database could write to the staging database, which also stops backups: that now needs `restore`, in the one function that every right on data passes. And a permit could name a `follower` without that role. The rest reach only their sender's own data, or asked for a right already.

**Test.** `test_only_the_role_restore_can_leave_what_passes_for_an_unfinished_restore` in `tests/test_roles.py`, and [the script](../../../tests/bugs/security/user_of_one_database_stops_every_backup.py).
