# A validator that freezes a second collection makes it read-only for good

*2027-01-10 · sharding · fixed*

**Found by** the independent check of shard keys' fixes, 2027-01-10.

**How it showed.** Of two collections that were given `{$expr: false}`, the second refused deletions, and every write even once its validator was gone. No release had this.

**Cause.** To make the steps of 0.5.0 safe, `collMod` took that validator for `readOnly` if a sharded neighbour had it too.

**Fix.** That guess is deleted, and only `readOnly` makes a collection read-only. So the steps of 0.5.0 run as they did, with their losses, and the changelog says to take the new ones: see [the decision](../../decisions/a-read-only-collection-for-the-switch.md).

**Test.** `test_a_validator_alone_makes_nothing_read_only`, `test_the_steps_of_the_last_release_still_run`, and the script.
