# A restored number runs again, for a user whom format 20 had dropped

*2027-01-10 · backups · fixed*

**How it showed.** A backup of format 20 has no record of a dropped user's name, so that user's sessions are found only if the command's user is known. A review saw that a transaction's first
statement was checked before the command had been given its user. So a replay's first read was answered, and a conflict in it would have invited a rerun.

The test found worse. The user was noted only if the router already knew of a restore, to save copying the name. A router that first heard of the restore while it fetched the collection's route then checked the write without a user, and applied it a second time.

**Fix.** `begin_beside_claim` takes the user, so no check can come before it. Every command with a number passes it, and the name is shared with the login, so nothing is copied.
The test is in `crates/router/tests/router/replays.rs`, and fails with either fault put back.
