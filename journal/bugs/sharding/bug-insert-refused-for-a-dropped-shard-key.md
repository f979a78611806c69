# An insert was refused for the shard key of a dropped collection

*2027-01-05 · sharding · fixed*

**How it showed.** Found by reading, and staged in a test. A sharded collection was dropped. Another router went on refusing documents with `Timestamp(0, 0)` in the
fields of its shard key, until some other request for that name reached a group.

**Cause.** The router refuses those by its cached route, and so no group could say that the route was stale.

**Fix.** It checks the route with the catalog first, as it does before it refuses an array there (`router/src/write/batch.rs`).

**Test.** `an_insert_is_not_refused_for_the_shard_key_of_a_dropped_collection`, in `crates/router/tests/router/changes.rs`.

**Cost.** One read of the catalog for a batch that has such a document.

## Independent check

By reading only. The route is checked once for a batch, and the write is then planned afresh, so there is no loop. Nothing was found.
