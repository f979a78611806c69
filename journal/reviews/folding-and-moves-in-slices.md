# An independent check of folding, moves in slices, and transactions of 63 MiB

*2027-01-08 · storage · record*

It found no lost data and no wrong answer. All figures are from a crowded machine.

## What broke

- **A scan reported a sound document as undecodable**, if it reopened the store in the middle of a chain that had been folded into a whole version. The guard allowed for merged deltas only.
  Moving the guard up was our first fix, and wrong: the scan then stands on the next document's row, and would skip it. Now it begins the document again. The test is in `shard/src/data/documents.rs`.
- **A large prepare can depose its primary**, against the guarantees. This is [open](../../docs/known-issues.md). The record is one entry, which the primary's thread copies for the batch, the log and each link.

  | Beside small writes | Commits of 31 to 32 MiB, and elections | Of 63 to 64 MiB |
  |---|--:|--:|
  | On cores of their own | 16, 2 | 18, 0 |
  | At a load of 60 on 32 cores | 3, 0 | 7, 3 |

  The group's other writes waited 0.2 to 1.5 s on cores of their own. We kept the higher limit, since the lower one has the fault too. A third of the thread's time was buffers growing, and reserving them would save that. The cure is to log a prepare in parts.

## What held

- **Folds on RocksDB, against a model:** 60 seeds and 4,631 folds, among partial compactions, blobs, removals, checkpoints and crashes. Two seeds stay in `rocks/src/folding/tests.rs`.
- **Real processes, with `history_s=5`:** 8,004 transactions of updates, deletes and changes of shard key, each followed by a checked scan, forward or reverse. Meanwhile came 29 moves, 16 kills, three pauses and 66,732 folds. Every member ended with the expected documents.
- **Eleven power cuts of a whole group,** an emptied disk and a full one, each within 3 s of a member's pass. Every member's copy was read back.
- **A donor, upset between slices** by writes, elections, new carriers and repeated requests, with a batch ahead (`a_copy_ends_as_the_range_whatever_happens_between_slices`).
- **Transactions of 63 MiB in one group and in two,** with the primary killed during the commit. The documents and a change stream's events were exact.

## Changed tests

- The two tests of slices still fail when their rules are broken by hand. `Export::is_ahead` has no switch for that.
- The survey's test counted one turn too many, and so allowed a first turn twice the keys. It now counts exactly, and allows 2 MiB a turn on average.
- `test_limits.py` no longer reached the 32 MiB of documents under 256 KiB. It now tries both limits.
- The simulator's comparison of members, made whole at the horizon, loses only versions that no read may ask for.

## Only read

Pinning's bound, the slowing of writes, salvage, reads on backups beside folds, folding a store of format 29, two copies of one `Import`, a pause with a batch ahead, and the pace of 64 MiB a second.
