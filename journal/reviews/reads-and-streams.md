# Independent check of reads on backups, split scans, wildcard sorts and streams' pages

*2027-01-08 · queries · record*

**What broke.** All are fixed.

| Story | What happened | Why |
|---|---|---|
| A popular ascending page by a wildcard index, and then the path's first array | The page went on leaving out the document that sorted first | A kept page watches the entries that it passed, and those of arrays lie beyond |
| A split scan of an index whose keys are just under 8 KiB | 4,157 counted of 4,000 | A part's end is a stored key, but was widened as a filter's long bound is |
| `$in` or `$or`, merged in order, with a later hashed field fixed by the filter | The wrong order, and so the wrong page. It needs no global index, and is older than this round | Entries with other hashes were compared in the merge |
| A late copy of an applied write, whose session has gone on, whose collection is dropped and whose group is closing | It was told that nothing matched | The closing group's receipts were heeded, and its refusal was not |
| A split scan that hangs a backup | It hung another member too | The parts queued behind the named one timed out first, and went to the primary |
| Two parts of a scan crash their threads together | A second member died, and the group had no primary | Only the first crash was held back, so the other ended the process before the request was named |
| A fatal scan of over thirty parts in all | Its other parts could reach the successor | `try_join_all` then reports errors in order. This was found by reading. It has a unit test, and afterwards six real groups lost one member each |

**What held, on real processes.**

- Sums and slow cursors on backups, for 45 s and 2,035 pages: beside transfers on busy documents, transactions of 3,000 inserts, 22 moves of a range there and back, indexes that were built,
  hidden, dropped and made multikey, and two killed primaries. So did capped, time series and TTL collections.
- A cursor across the resync of each backup. Across a vouch that gave up a write, it ends as one on the primary does: without that write, and with no error.
- 3,000 sorts by five shapes of wildcard index, against a collection with none.
- 2,100 merged pages by three global indexes, one with a hashed first field. About half of those explained were narrowed. A collated index is never global.
- After the fix, 2,400 sorted pages by random compound indexes, some hashed or multikey.
- Twelve filters over 24,000 documents, as counts, cursors, groups, top-k sorts, skips and `distinct`.

**Only read.** Nothing was found in these.

- A stream's page waits for its ceiling and for every row that it shows. What else its end rests on is a decision, which a successor repeats. An event's shared rendering is used
  only to drop it, after the stream's own scope, and only with no images and no collation.
- A quiet read's question is put after the read began, and the answer covers the term, the incarnation and the members' disks. So it does not matter when the request is sent again.
- Names are listed undecoded only if every entry is ready or a view, and rights are applied as before.
- Backups' pages across a lost group, folding, `killOp` and `maxTimeMS`.

**Left.** `recall_misses` passes over a closing holder too, which could turn a repeated miss into `TransactionTooOld`. Three tries to stage that failed, so it is unchanged. The last is kept, as `a_miss_that_a_group_slept_through_is_repeated_while_another_closes`.
The shared rendering is not counted in the tail's 32 MiB, and is about as large again as its event. A backup's hung thread is lost until that member restarts.

**Changed tests.** `reads_on_backups_keep_the_promises` gained 60 seeds after it had missed a path. It broke no promise, and keeps every seed and assertion, so it is as strict.
