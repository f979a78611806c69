# A `shardCollection` whose router died stayed half done

*2027-01-05 · sharding · fixed*

**How it showed.** The collection refused arrays in the key's fields, and might keep the key's index, but was not sharded until
the command was run again. The documents admitted this.

**Cause.** The entry announced the key, but not whether it was to be unique, and nobody looked for an announcement that had been
left.

**Fix.** The entry holds all that the command asked for. The balancer takes up a key that has been announced for ten seconds, and
shards the collection or withdraws the key. It never announces one. A command whose work another router has finished reports
success.

**Test.** `sharding_is_finished_or_withdrawn_wherever_its_router_dies` and
`sharding_that_the_balancer_finished_still_succeeds_and_spreads`, in `crates/router/tests/router/changes.rs`.

**Cost.** The balancer cannot tell a dead router from a slow one, so a collection that takes over ten seconds to check is read by
both; that was not measured. The entry's `comingShardKey` has a new shape.

**Independent check.** Staged, with 300,000 documents and a unique key, and the router killed after it had announced the key.
Within 16 s the collection was sharded, with a unique index. With one duplicate, the key was withdrawn, no index was left, and
arrays were accepted again.

**A second independent check** read it for a key that is withdrawn and announced again, and for two routers that disagree on a refusal. [A randomised test](../../reviews/third-hunt-ddl.md) killed
routers during shardings, unique or not, beside renames, drops and moves. No document was lost, and a unique index was enforced exactly when it was listed.
