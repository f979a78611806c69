# How RocksDB is set up

*2027-01-04 · storage · current*

| Choice | Reason |
|---|---|
| No write-ahead log; atomic flush; the applied position in every batch | The group's log has every change. A crash takes the store back to one entry, and the node replays the rest. |
| A column family for each table | Documents are large and swept by version, index entries are tiny, and records are overwritten. |
| Bloom filters on a document's key without its version | Reading a document is a seek, which whole-key filters do not help. Other scans ask for total order. |
| Partitioned indexes and filters, inside the block cache | Memory must not grow with the data, [however long its keys](../bugs/limits/bug-long_index_keys_stay_in_every_members_memory.md). |
| `Sweeper` as the compaction filter | Old versions cost no log entries and no extra pass. |
| LZ4 throughout | It costs about 1% of the CPU, and saves 8% even of random text. |
| Compactions at a niceness of 5, flushes at normal priority | A starved flush would stall the writes that starve it, and [a starved compaction holds locks](slow-stores.md). |
| Blob files for large versions | A third of the bytes compacted; see [blob-files.md](blob-files.md). |

Three quarters of `cache_mib` go to the primary's cache of latest documents, and one to the block cache. Write buffers
come on top: up to a quarter of `cache_mib` each, from 3 to 64 MiB. Each of the three tables usually has one, and four if
flushes fall behind. [ten-minutes.md](../measurements/ten-minutes.md) has the measurements, and the settings that made no difference.

## Damage

RocksDB verifies a block when it reads it, and a backup reads nothing. Damage could wait there until that copy was the
last. So a thread reads [every file](past-the-kernels-cache.md) after each start and then daily, at up to 50 MiB a second. Whatever it or a compaction
finds fails the node's next call, and the node wipes its store and refills it. A checkpoint is not verified in full
before it is installed; the scrub that follows finds what it carried.

Replacing the store is one rename or one unlink, and the next start finishes what a crash interrupted.

## Two bugs that a full disk showed

A test fills a 64 MiB file system under a store that is being written.

1. **The write never returned.** We expected an error. But with no write-ahead log, a flush that runs out of space is
   only a "soft" error: writes carry on until every buffer is full, and then wait for ever, on the thread that runs the
   node. Now writes never wait inside RocksDB. We retry them ourselves, and report a full disk when a listener has
   heard of one.
2. **The store never resumed.** RocksDB wants room for its largest write buffer first, and the default column family,
   which holds one row, had been left at the default of 64 MiB. It now has the same budget as the others.

## A slowdown that was a stop

Writes use `no_slowdown`, since RocksDB's own wait never ends on a full disk. But it charges a refused write as it does any other. We retried every millisecond, so at 16 MiB a second a batch of 32 KiB
added 2 ms of debt in each, and one write got through in 2 s. Letting RocksDB do the waiting whenever it is only slowing writes has a race: it may turn to stopping them, for a full disk, during that wait.
So a refused write now waits for twice its own cost, which pays the debt and earns the credit. By that arithmetic the rate is half of RocksDB's. The test is `writes_go_on_while_rocksdb_slows_them`.
