# A deep comment hid a router from `killOp`

*2027-01-05 · operations · fixed*

**How it showed.** While one command with a `comment` 179 deep was running, other routers listed none of its router's operations,
and their kills did nothing.

**Cause.** A router's bulletin quotes its commands, and was then too deep to store. A deep field inside `lsid` did the same, and a
field that was repeated a million times made it too large. A user could also fill its 32 places with old operations of their own.

**Fix.** An entry quotes no field that is over 64 deep, names at most 512 bytes of those that it leaves out, and shows only the `id`
of an `lsid`. The places are shared evenly among users. `killOp` addresses the router that the `opid` names, so it reaches an
operation that found no place. A bulletin that is refused is logged.

**Test.** `test_no_command_hides_its_routers_operations` in `tests/test_current_op.py`, and
`test_one_users_crowd_hides_nobody_from_other_routers` in `tests/test_authentication.py`.

**Cost.** None. `killAllSessions` still finds other routers' operations through their bulletins, for three seconds, so for a user
with hundreds of them it has to be repeated.

## Independent check

Fifteen odd comments were all listed through another router: `$ref`, `$id`, dotted and empty names, code with a deep scope, a bad pattern, and depths
about the limit. But by reading, one database's owner could make 32 users, and take every place again. The places are now shared among databases
first, which `one_databases_many_users_hide_nobody_else` (wire) shows.

A second check read that (`keep_fair_share`), and found no way round. Both sorts are stable, so each database has a place before any has two, and within it each user.
To hide another database's only operation takes users in 32 databases.
