# Getting back the space of deleted and moved documents

*2027-01-08 · storage · current*

**The problem.** A donor's live data fell from 143 to 94 MiB, and its blob files from 140 to 133 in eight minutes. The runbook offers "add a group" for a filling disk.

**Three causes**, each enough alone in some store.

1. A blob is garbage only once a compaction has met its tombstone. Both are a few bytes of a key file, so a quiet store starts none.
2. Compactions were started for blobs only if the oldest tenth of the files was half garbage. A move of hashes leaves a third in every file.
3. With fewer than ten files, that tenth rounds down to none.

| Option | Verdict |
|---|---|
| A manual compaction on the upkeep thread | Not built. Checkpoints wait for that thread, and so does closing the store. |
| Marking files by their share of tombstones, as they are written | Not built. The share is diluted on the way down, and a mark says nothing of the whole store. |
| Collecting all files at once | Not built. No file goes until every key file has been rewritten, so the store would first double, on a disk that is filling. |
| Changing RocksDB's options while the figures call for it | **Chosen** (`rocks/src/blob_garbage.rs`). The work stays on its own low-priority threads. |

While a tenth of the rows are tombstones, `ttl` is a second, which sends every file down. From a fifth of garbage until a tenth, the oldest tenth of the files is collected whatever it holds, if there
is room for a copy of it. Fewer are taken if they hold over a tenth of the bytes, or half the free space: we had wrongly assumed (`journal/reviews/check-of-batches-drains-and-disks.md`) that files are alike in size. Beginning at a tenth would move nine bytes for each that is freed, for as long as a workload replaced whole documents; a fifth moves four. That is arithmetic: no load was measured.

**Measured** on two groups with `cache_mib=128` and `history_s=5`. 45,000 documents of 3.2 KB were loaded, a third of every file was moved away, and nothing more was written.

| The donor's blob files | At the move | After 5 minutes | After 8 |
|---|---|---|---|
| Before | 141 MiB | 141 | 141 |
| After | 136, and 139 once flushed | 94 | 94 |

The five minutes are the wait for a quiet member's flush. Collecting took four seconds. `deleted_documents_give_their_space_back_with_no_further_writes` is the test.

**What is left.** Up to a fifth of the blob files can stay garbage. A few large documents that are deleted among many small ones make too few tombstones, and [wait up to an hour](folding.md#space).
