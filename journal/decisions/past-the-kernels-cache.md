# Checking the disk, not the kernel's cache

*2027-01-08 · storage · current*

Reading showed two places in the store that believed the cache. The log had already been cured of both.

## A resync after a failed sync

Linux reports a failed write-back once, keeps the pages, and counts them as clean. A resumed copy summed those pages, reused them, and its last sync had nothing to do. If the failure was for lack of
space the node did not even restart, and chunks that it had already counted were lost too.

| Option | Verdict |
|---|---|
| Write each reused chunk again, as the log does its tail | Resuming would cost as much writing as copying. |
| Delete the file when its sync fails | A crash between the two leaves it, and the copy under way still counts its chunks. |
| Drop a file's clean pages before comparing it | **Chosen.** Lost pages then read as what the disk has, and are fetched again. Until then, a file whose sync failed cannot be installed. |

The tests fail a sync and count the bytes read from the device. No failing device was used.

## The scrub

It read rows, through RocksDB's cache and the kernel's, so a rotten block passed for as long as a sound copy stayed in memory.

| Option | Verdict |
|---|---|
| Drop each file's pages first, as for the log | The kernel's cache is the only one that blobs have, so every scrub would make a primary cold. |
| Direct reads of rows | One random read for each document, and RocksDB's cache still hides blocks. |
| Direct reads of whole files, against the MANIFEST's checksums | **Chosen** (`rocks/src/scrub.rs`). It is sequential, covers indexes and filters, and pushes nothing out. |

The pace is still 50 MiB a second at most, but all of it now comes from the device, and a start no longer warms the cache by accident. Rot in garbage counts as damage, as it already did in a copy.
