# One database's users filled a router

*2027-01-05 · security · fixed*

**How it showed.** An independent check found it; it has no script. A database's owner made 5,000 users with 65 KB of `customData` each, and began a login as each, in seven seconds.
The router then held 420 MiB more for good, and dropping another database's user took over a second to reach it. Three `usersInfo` took it to 3 GiB.

**Cause.** A router keeps every user that it has met, and reads them all four times a second. Nothing limited their number.

**Fix.** `createUser`, and an `updateUser` that sets `customData`, fail if the database's users would take over 4 MiB (`router/src/access/room.rs`). Those who may manage any database's
users are exempt, since they can become `root`; so every backup restores.

**Test.** `test_a_databases_owner_may_make_only_so_much_of_users` in `tests/test_authentication.py`.

**Cost.** Those commands read the database's users first, and run one at a time for a database on each router.

**Independent check.** Read only, for a turn that is never given back and a user who is counted twice. Neither was found. Users were backed up, and a restore by a user with only `restore` accepted them.
