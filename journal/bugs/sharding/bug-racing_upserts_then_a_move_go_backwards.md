# Racing upserts by `_id` both inserted, and a move then showed the other

*2027-01-05 · sharding · fixed*

**How it showed.** In a collection sharded by another field, two upserts by one `_id` chose different shard keys, and both inserted.
Reads and writes by that `_id` met one of the two until a range moved, and then the other. So a session's own writes vanished.

**Cause.** A search that found nothing reserved nothing, and each group checked only its own `_id`s.

**Fix.** Such an upsert already runs in a transaction. Before it inserts, it now locks the `_id` in the other groups that it searched
(`Change::Reserve`). That waits, conflicts or finds a duplicate as an insert there would. So the loser searches again and updates the winner's
document, and an upsert whose other conditions fail gets a duplicate key wherever the document lives.

**Tests.** `racing_upserts_by_id_insert_one_document` and `an_upsert_by_id_makes_no_twin_of_a_document_that_its_search_did_not_find`
in `router/crossings.rs`.

**What is left.** Plain inserts, and upserts that name their shard keys, can still make [twins](../../decisions/twins.md). Which of those a read or write of
*one* match meets can still change with a move. Fixing that would make every read by `_id` wait for all groups.

**Cost.** A new kind of statement in the protocol. An upsert by `_id` without the shard key, when it inserts, takes up to two more
round trips, and commits in every group that it searched, not just one or two. Not measured.

**An independent check** raced 2,471 upserts of six clients, two of them in transactions, while ranges moved without a pause and each group's primary
was killed. There was no error, twin or lost increment. Orphans, opposed batches, and deletes and upserts in one transaction held too. But an upsert that
gave its `_id` under `$and`, or by a dotted path, reserved nothing and made a twin. The parsed filter now decides (`Filter::constrains_id`;
`an_upsert_makes_no_twin_however_its_filter_gives_the_id`). From reading alone, two more costs: such an upsert cannot insert while any group that it
searched has a full disk, and in a transaction it conflicts with any move of those groups' ranges since its snapshot. What was left
[has been fixed](bug-move_changes_which_twin_is_read.md).
