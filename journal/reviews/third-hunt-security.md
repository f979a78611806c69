# The third hunt: security

*2027-01-05 · testing · record*

What this round added was read for missing checks of rights, and for memory or work that nothing bounds.

## Found and fixed
- [A database's definitions filled every primary](../bugs/limits/bug-large_definitions_fill_every_primary.md).
- [A database's users filled a router](../bugs/security/bug-one_databases_users_fill_every_router.md).
- [Thousands of cheap TTL indexes kept a primary full](../bugs/limits/bug-costly_ttl_indexes_keep_a_group_busy.md).
- [Changes to the catalog escaped their user's share of a router](../bugs/limits/bug-pipelined_commands_freeze_a_router.md).
- A command could carry any database's `permit`, and so learn how often that had been revoked. It now takes the right that `getPermit` does. `test_a_permit_is_only_for_one_who_could_get_it` failed without that.
- A status went through every user of its session's ID in one uncounted step, and a database's owner can make and drop users without end. This was only read. Past 1,000 it is now refused, with the error that two
  would give anyone but `hostManager`. `a_status_goes_through_only_so_many_users_of_one_session` (shard) failed without that.

## Dismissed
- **Claims and seats.** A command is authorized before it claims. A session has one row in a seat, and those who may not write get 100 new sessions a second.
- **Fences for every user.** One takes an unused session's ID, which only its client knows, and refuses one number.
- **Provisional collections.** Only a write makes one, and it counts towards its database's definitions. A listing probes, and drops nothing.
- **Views and their sponsors.** Staged: a view cannot join, merge into or list another database, or `config`. 100 views of 4 MB stayed on their sponsor's disk, and not in its memory.
- **Routes copied to groups.** No command returns a copy; it is a row, read for one name.
- **A forged `resume` of `readSnapshot`.** It can only narrow the ranges of the collection that was authorized.
- **`acceptDataLoss`.** It is an option of `addShard`, which takes `clusterManager`.
- **The right of way.** It takes a write to the collection, and holds up only that collection's writers, as locks could. Each ends with its write, its router or its time.
