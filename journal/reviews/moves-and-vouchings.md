# Moves, vouchings and restored machines, after their redesign

*2027-01-10 · lost-groups · record*

An independent check, by someone who wrote none of it, from "moves: hand a range over only to every member of its recipient" to "router: vet the catalog before a new router believes it".
Everything ran on real processes on one busy machine, once each. The first three fixes are the checker's own, and [were checked in their turn](#the-check-of-those-three-fixes).

## What it found

| Bug | Kind | In 0.4.0 | Now |
|---|---|---|---|
| [A backup omits a refused range](../bugs/lost-groups/bug-backup_omits_a_range_that_a_vouched_image_lacks.md), and exits 0 | Lost data | Yes, as do its queries | Fixed |
| [A converted index hides a duplicate](../bugs/lost-groups/bug-vouched_disk_hides_a_duplicate_under_a_converted_index.md) | Wrong answer | Yes | Fixed |
| [A shard key's broken index cannot be dropped](../bugs/lost-groups/bug-broken_index_of_a_unique_shard_key_stops_writes_for_good.md) | Writes stop | No | Fixed |
| [One leaping uptime stops both peers](../bugs/replication/bug-one_machines_uptime_leaps_and_stops_both_its_peers.md) | A group stops | No | Fixed since |

The second script's first draft counted only once, and so saw both documents. One is missed only once the key has been sought before.

## What held

- **Transactions in moves.** For 45 s, 6,461 commits changed shard keys, by update, insert and upsert, under a unique and a global index. The range moved 77 times, and primaries were killed. No read or count was wrong. Nor was any in 7,031 more, with a recipient that had been vouched for.
- **A refused collection,** also after a rename or a sharding, and before `finalize`. Finds, counts, secondary reads, a global index, `$lookup` and `export` all failed. `finalize` and the acceptance succeeded.
- **A disk from the middle of a move,** after parts of that range had moved on: 200 of 200 documents, by scan, count and index.
- **A kept range of 0.4.0.** After the upgrade a transaction inserted one of its `_id`s in the donor. Then came a vouching, going back, and the upgrade again: 101 of 101. That run's unique index was refused, rightly, so it tested nothing.
- **A group that was vouched for after 300 moves** refused nothing, then or in later moves, a conversion, a rename and two restores.
- **A member down.** Sharding, `restore --drop` and `import --drop` worked. A drain went round it in 8 s, and in 46 s within a zone. With nowhere to go it said why, and ended 3 s after the member's return.
- **No false reboot** from pauses of 4 s, kills, a pause of every process, or primaries that were cut off from their groups for 8 s.
- **A new router** served within a second with two groups and two other members paused, with the catalog's primary paused, when cut off from one group, and after the catalog's members were replaced. With every data node paused, `listShards` took 2 s.

With the fixes, 45 scripts of moves, vouchings, restored machines and upgrades pass, among them all that the commit on staging upgrades changed.
Five members, an archive beside a refused collection, the simulator, a real hypervisor and the drill `upgrade` were not run.

## The tests that were changed

| Change | Verdict |
|---|---|
| Nine scripts that accept a refused move | **Looser, and now tightened.** They accepted a refusal by a group with all its members, and one a duplicate key after a move that had succeeded. They now test only the first rule; `arrivals.rs` has their stories, on images |
| The refills' tests in `kept_ranges.rs` | Rightly retired, since this build sends no range again. The image tests never took a backup, which hid the first bug |
| Both ends of a move, the busy donor, the unenforced index, the stale router | As strict, or stricter. Read only for the donor and the router |
| Scripts that now leave 0.3.0 by a full stop | As strict |
| Scripts that now mix with 0.4.0, or go back to it | They can no longer show their old bugs, which need 0.3.0 beside this build or after it. That cannot arise: a rolling restart is refused, neither build's router is served by the other's nodes, and 0.3.0 refuses a store that this build has opened |
| The tests of format 31's shut gates, and the model of merged reservations | Rightly retired, for the same reason |
| `reserve`, in `reservations.rs` | **Looser, and now tightened.** It could store no row and pass. It does store them |
| The drill's highest mark, failed start and added group | As strict, by reading. Each still demands the refusal and its reason |

## The check of those three fixes

Another reader, who wrote none of them, read each with its tests, and ran its script.

| Fix | Verdict |
|---|---|
| A backup of a refused collection | **Sound, but for one order.** If the collection is dropped between the snapshot and its first page, [the range is still left out](../bugs/lost-groups/bug-backup_omits_a_lost_range_of_a_collection_dropped_meanwhile.md). That is open |
| A converted unique index | Sound. The index is built again unless the disk holds a finished trial, and writes wait meanwhile, as for a forgotten index |
| Dropping a shard key's broken index | Sound. Each index that is named must have failed for a duplicate, so `"*"` is refused beside a sound one. By reading, the usual refusal now asks every owner, and so waits for a group that is down |
