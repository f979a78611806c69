# `shardCollection` and a drain undid each other for ever

*2027-01-05 · sharding · fixed*

**How it showed.** `shardCollection` of a collection in use never returned while its group was being removed, and the removal
never ended.

**Cause.** Sharding listed the whole collection by its key, and then had to call off the move that had begun meanwhile. That made
a new version, so it listed everything again, and meanwhile another move began.

**Fix.** The write that begins the key's index, and the one that stores the key, end the running moves themselves, as part of the
same version. A move that merely begins does not change the version, so the listing is not repeated for it. It is repeated only if
a move reaches its handover.

**Test.** `sharding_ends_though_each_move_that_it_calls_off_is_followed_by_another`, in `crates/router/tests/router/changes.rs`.

**Cost.** None. Sharding still calls off up to two moves, which begin again afterwards.

**An independent check** crossed sharding with a move by hand in [the same search](../catalog/bug-rename_misjudges_its_own_outcome.md), and
every run ended. It staged no further drain.
