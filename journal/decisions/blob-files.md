# Values inline against blob files

*2027-01-04 · storage · current*

**How we knew.** In the first ten-minute run the move p99 of a second leapt from about 20 ms to 100 ms or more whenever the
machine's writes leapt from 150 to 600 MB/s. Those were compactions. Deltas land all over the keys, so each compaction
rewrote nearly every document, and all fifteen members did it at once.

The runs are those of [whole-or-deltas.md](whole-or-deltas.md). Compaction is for each write, over all three members.

| Main job | Writes per CPU-second | Move p99, ms | Compaction, KB | Compaction, µs |
|---|---|---|---|---|
| inline, leveled | 1,745; 1,778; 1,768 | 137; 46; 39 | 8.1; 9.1; 13.1 | 25; 26; 31 |
| inline, universal | 1,772; 1,767; 1,813 | 23; 108; 24 | 9.1; 9.5; 7.6 | 15; 16; 11 |
| blobs, each read by the filter | 1,794; 1,766; 1,859 | 28; 32; 30 | 2.5; 2.5; 3.6 | 15; 15; 23 |
| blobs, no filter at all (a floor) | 1,815; 1,794; 1,843 | 25; 51; 17 | 3.8; 3.3; 1.0 | 13; 12; 7 |

On `hot`, inline gave 2,622, 2,616 and 2,049 moves per CPU-second, and blobs 2,715, 2,301 and 2,057: no difference.

**Chosen: blob files for versions of 512 bytes or more.** They write a third of the bytes in a store of 300 MB, and the
gap should widen with each level that a larger one has. Universal compaction wrote as much as leveled, and needs room
for a second copy of the store. The last commit with values inline is `5114ff4`; `ba9a281` replaces them.

**The filter.** Our sweeper decides by key, but through RocksDB's C interface a filter is handed every value, so each
compaction read all the blobs that it was leaving alone. From the page cache that is cheap, as the table shows. From a
disk it would be one random read for each document. `by_key.cc`, fifty lines of C++, gives the sweeper RocksDB's
`FilterBlobByKey`.

**The price.**

- A scan reads each document with its own system call, and a cold read needs the key's block and then the blob.
- Space comes back a file at a time, oldest first. Compactions move the live blobs of the oldest tenth of the files,
  and [now](../measurements/long-runs.md#what-we-kept) only from when a tenth of all blobs is garbage until a twentieth is.
  RocksDB's default, a quarter, wrote about 3.9 KB a write where a tenth wrote 1.6 (on different machines and rates).
- If the oldest files hold documents that never change while newer ones are rewritten whole, garbage in between waits
  until that tenth reaches it. The main job does not do this. Deletions and moves did, so garbage is [now collected on purpose](getting-space-back.md).
