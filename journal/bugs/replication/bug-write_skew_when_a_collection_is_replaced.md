# Write skew got past a common counter when a collection was replaced

*2027-01-05 · replication · fixed*

**How it showed.** Two transactions incremented one guard, and each read what the other wrote. If the collection that one had read was
dropped, renamed, replaced by `$out` or sharded while empty, both committed.

**Cause.** A transaction that shares a counter pins what it read. The pin named a document of the old collection, or in the old group,
where nothing had changed.

**Fix.** Each pin carries the name that it was read under. A group refuses it unless that collection is live, has that name, and was
placed before the snapshot. And such a change waits for transactions that are already prepared with a pin there, and refuses new
ones meanwhile, so that it comes after their commits (`shard/src/replaced.rs`).

**Test.** `a_pin_is_refused_once_its_collection_has_been_replaced` and `a_collection_is_not_replaced_beneath_a_prepared_pin`,
in `crates/router/tests/router/advances.rs`. Both fail without the fix.

**Cost.** Protocol: `Seal::pins` has a hash of the name with each pin. Availability: a drop, a rename or the sharding of an empty
collection waits while such a transaction is in doubt, which can be for an election. Speed was not measured.

**An independent check** reran the script, and read how pins meet range moves, sharding and twins. It found nothing, and staged nothing new.
