# An independent check of kept ranges

*2027-01-09 · sharding · record*

It checked a build of about 87520f5e, above all 46fc2d58, and compared it with the build from before that change. It did not run 0.3.0.

## Finds

| Script | Takes | What shows |
|---|---|---|
| `donor_burns_its_thread_on_many_kept_ranges` | One member down, and many moves | The idle donor uses 16% of a core at 1,000 kept ranges and 85% at 2,500, where the median insert takes 79 ms. Before, it was 3% and 3 ms at 2,500. The ranges were small, moved by hand, and none was next to another. |
| `refilled_range_breaks_a_unique_index_and_stops_every_backup` | A vouching | Duplicates under a unique index, in two ways. Every backup exits 1. |
| `vouched_group_shows_the_stale_copies_that_it_had_kept` | A member down in each group, and a vouching | Documents that were deleted before the survivor stopped are back, and an index misses the whole range. |
| `refill_brings_back_a_document_that_the_shard_key_refuses` | A vouching | An array as a shard key. Every backup exits 1. |
| `insert_writes_over_a_kept_copy_with_its_id` | A vouching, and one `_id` under two shard keys | The refill lacks one old document. |

The first four are new with 46fc2d58. Each passes with its control. The scripts were run directly, and not through `scripts/drill`.

## What held

- Three runs of one client against a model, 25 to 30 s each, with a member of every group down; in two, the member kept changing. They mixed moves, splits, writes, transactions, changes of shard key, renames, and unique, global, text and geo indexes. Queries, counts, a backup's count and a drain were right. With the balancer stopped, all copies were released once the members were back.
- Streams had the right counts of events, but for equal numbers of extra inserts and deletes in the one collection whose shard keys were changed. Those were taken to be those changes, and not checked one by one.
- A drop, a rename over the collection and `$out` released the copies. Expiry finished past 55,000 kept documents. A capped collection moved out and back whole.
- A refill of 150,000 documents was whole when the donor's primary was killed, and when the donor was paused for 8 s. Refills were right under a global index, after a rename, and for a time series.
- A vouched group served while an unrelated group was down, and when its donor had been formed again.
- b030d39d: in 235 races of a zone's range against the removal of its last group, exactly one won each time.

## Other things seen

- A vouched group serves nothing while its donor has no primary, as the manual says.
- If the donor is vouched for too, and has forgotten the move, the range is empty, and routers log it.
- The manual says that a donor lets go when the collection is sharded. One that owns nothing does not hear of that.
- A capped collection that left and came back had 15 documents for a limit of 10 after a refill, until the next insert.
- The model runs asked for `dataSize` and for merges, which are not commands here. So no merge was tested, and two runs skipped their checks of `dbStats` and `validate`.
- The run with many moves was stopped by its time limit, so the donor was not seen past 2,500 ranges.

## Leads with no time

- d67c4cd8 and 93f76e5b were read, the first only in part, and not run.
- A review that takes over 100 ms should run again at once, and so starve the donor, from about 3,000 ranges.
- A member that is slow but up, one that dies in mid-copy, concurrent clients, full disks, and an archive across a refill.
- A move of part of a kept range back to its donor releases all of it.
