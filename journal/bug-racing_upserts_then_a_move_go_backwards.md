# Racing upserts by `_id` both inserted, and a move then showed the other

**How it showed.** In a collection sharded by another field, two upserts by one `_id` chose different shard keys, and both inserted.
Reads and writes by that `_id` met one of the two until a range moved, and then the other. So a session's own writes vanished.

**Cause.** A search that found nothing reserved nothing, and each group checked only its own `_id`s.

**Fix.** Such an upsert already runs in a transaction. Before it inserts, it now locks the `_id` in the other groups that it searched
(`Change::Reserve`). That waits, conflicts or finds a duplicate as an insert there would. So the loser searches again and updates the winner's
document, and an upsert whose other conditions fail gets a duplicate key wherever the document lives.

**Tests.** `racing_upserts_by_id_insert_one_document` and `an_upsert_by_id_makes_no_twin_of_a_document_that_its_search_did_not_find`
in `router/crossings.rs`.

**What is left.** Plain inserts, and upserts that name their shard keys, can still make [twins](twins.md). Which of those a read or write of
*one* match meets can still change with a move. Fixing that would make every read by `_id` wait for all groups.

**Cost.** A new kind of statement in the protocol. An upsert by `_id` without the shard key, when it inserts, takes up to two more
round trips, and commits in every group that it searched, not just one or two. Not measured.
