# A rename during `shardCollection` left the key behind

**How it showed.** A collection that was renamed during its `shardCollection` refused arrays in the key's field for good, though
it was not sharded. A new, empty collection was sharded under the old name.

**Cause.** The rename carried the announcement of the key to the new name, while `shardCollection` went on by the old one.

**Fix.** `shardCollection` follows the collection by its id, builds the key's index on that entry, and withdraws the key there if
it fails. So the outcome is that of sharding first and renaming second. If the collection is dropped meanwhile the command fails,
and makes no other.

**Test.** `sharding_follows_its_collection_to_a_new_name`, in `crates/router/tests/router/changes.rs`.

**Cost.** After a rename, finding the collection reads the catalog's entries once for each remaining step. A hashed collection
that is renamed while it is being spread is left for the balancer to spread.
