# A rename during `shardCollection` left the key behind

*2027-01-05 · sharding · fixed*

**How it showed.** A collection that was renamed during its `shardCollection` refused arrays in the key's field for good, though
it was not sharded. A new, empty collection was sharded under the old name.

**Cause.** The rename carried the announcement of the key to the new name, while `shardCollection` went on by the old one.

**Fix.** `shardCollection` follows the collection by its id, builds the key's index on that entry, and withdraws the key there if
it fails. So the outcome is that of sharding first and renaming second. If the collection is dropped meanwhile the command fails,
and makes no other.

**Test.** `sharding_follows_its_collection_to_a_new_name`, in `crates/router/tests/router/changes.rs`.

**Cost.** After a rename, finding the collection reads the catalog's entries once for each remaining step. A hashed collection
that is renamed while it is being spread is left for the balancer to spread.

**An independent check** found no key left behind in [the same search](../catalog/bug-rename_misjudges_its_own_outcome.md), but did find
its index. A rival's key, or a unique index that ruled the key out, made a `shardCollection` fail after it had built its index,
which could be unique. Such a command now finishes the announced sharding first, and so waits for it:
`sharding_that_a_rival_overtakes_leaves_no_index`. A sharding that ends in an outage, whose outcome is called unknown, can still
leave its index (`tests/bugs/sharding_in_an_outage_leaves_its_index.py`).
