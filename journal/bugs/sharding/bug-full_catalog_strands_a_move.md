# A full catalog stranded a move, which stopped backups and its collection

*2027-01-05 · sharding · fixed*

**How it showed.** A run of the `promises` drill failed `backup/failed`, and nothing else. The catalog's disks were full from 156.4 s to 164.6 s, and the eight backups that were begun between 156.8 s and 163.6 s each failed at once with error 14031.
The first move to be refused was one of the collection `status`, at 156.37 s. From then on 137 transactions on that collection got the same error from a statement, and none on any other collection did.
A backup is to outlive faults (P64), and a full disk is to refuse only its own group's writes (P57). Nothing was lost, no answer was wrong, and all was served once there was room.

The run had three groups, two routers and a server that [ratifies](../lost-groups/bug-lost_refusal_copies_a_document.md). Its command line was not kept. These flags are read from its record; `--seconds` is approximate, and any `--set` is unknown.

    --seed 8 --seconds 175 --workloads bank,status,availability,lookup,unique,many,twins,move,backup
    --faults kill-primary,kill-router,kill-router-and-primary,kill-group,kill-all,pause-primary,pause-router,cut-peers,old-disk,empty-disk,storm,late-router,full-group

That seed held once on c43cd52. The disks must fill within a handover, and a seed does not fix the timing.
[The script](../../../tests/bugs/sharding/full_catalog_strands_a_move.py) holds a move there, changes no shard key, and showed the bug in 8 runs of 8 on that server and in 8 of 8 on c43cd52. With no move, a backup is made while the catalog is full.

**Cause.** The donor has given the range up, and the catalog refuses to store that, as it does any statement. Whoever then finds the donor ahead of the catalog tries to store it first (`settle_turn` in `router/src/reshape/moves.rs`), and passes the refusal on.

- A backup needs a time at which the catalog was right about every owner (`settled_time` in `router/src/read/snapshot.rs`). There is none after the handover, and the tool does not wait out error 14031 (`PASSING` in `backup/src/client.rs`).
- `settle_turn` has told both groups, so every router's route is stale, even for ranges that did not move. Loading it again fails in the same way (`route_from_catalog`). Reads and transactions get the error, and a retryable write is repeated until its time is up.
  A router can take the route from the groups, but does so only if the wait is long or a group is silent (`with_stand_in_for`), and a refusal is quick. That would explain why routers were served all the same in two staged runs.

**Fix.** The end of a turn may use the reserve, as [a rename's steps may](../catalog/bug-full_catalog_stops_reads_of_a_renamed_collection.md), and a turn is given only while there is room.
That does not help on disks with no free byte, as the drill's are. There a router that is refused goes by the donor's choice (`unrecorded_route` in `router/src/routing/routes.rs`), and a backup waits for room as it does for a primary.

**Test.** `a_collection_whose_range_is_being_handed_over_is_read_and_written`, in `crates/router/tests/router/full_catalog.rs`, with and without a reserve.
