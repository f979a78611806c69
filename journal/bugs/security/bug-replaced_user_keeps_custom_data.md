# `--replace-users` kept `customData` that the backup lacked

*2027-01-05 · security · fixed*

**How it showed.** A user who had gained `customData` since the backup still had it after `restore --replace-users`.

**Cause.** `updateUser` leaves alone what it is not given, and had no way to remove the field.

**Fix.** It takes `unsetCustomData`, which a restore sends. Each user that was written is read back and compared with the
backup.

**Test.** `test_a_replaced_user_keeps_nothing_that_the_backup_lacks` in `tests/test_tools_lose_nothing.py`.

**Cost.** One more argument in the protocol, and one more command for each user.

**Independent check.** Staged, with a user who had no `customData`, one whose was empty, and the restore's own user. Each was as
in the backup afterwards.

**A second** gave a user `customData` before each of three restores, each from a backup of the last. It was gone each time.
