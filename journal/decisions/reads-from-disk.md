# Reads from disk, off the primary's thread

*2027-01-04 · storage · current*

**Problem.** Larkspur's 3 TB will be on disk, and a read from disk stopped the primary's only thread. One group whose data
was 3.5 times its machines' memory had a move p99 of 2.2 s at 2,300 writes a second.

**Design.** A read or a statement runs against what is in memory. On a miss it is parked, as if it had met a lock, while a
pool of threads repeats the read and discards the rows. Then it runs again from the start. No answer rests on the pool: after
16 parks, or two for the same rows, a request waits for the disk itself, which is also how it would meet a bad block. Index builds, range moves and
sweeps put their step off in the same way. The code is in `shard/src/prefetch.rs`.

**How to tell a miss.** The plan was RocksDB's cache-only reads, with a new blob cache. But those cannot see the kernel's page
cache, which holds most of what a node has in memory, so data that is merely not in *our* cache would pay two wake-ups for
nothing. Instead RocksDB opens its files through a class of ours, which reads with `RWF_NOWAIT` when told to. A hit costs the
same one system call as before. We did not build the other. On a file system that lacks the flag, reads wait as they used to.

**What to fetch.** Fetching only the row that missed would run a scan of n cold rows n times. Repeating the whole search on the
pool would run clients' filters outside the watchdog. So a search passes over up to three misses for each row that it has
read, and they are fetched together. A read by key fetches one document, and 300 cold documents take 12 parks at most, whether
by `_id`, through an index or from a list. A global index's entries are read as documents, so they need nothing more.

## Measured

One group, its router and the generator on an 8-core virtual machine, at 2,300 writes a second for 50 s. Each node has 2.0 GB
of data, and a control group holds it to 512 MiB, page cache included. The stores are on a loop device over FUSE, which can
delay each read. "Cached" is the same with no limit. Figures are single runs on four machines; every audit was clean.

    benchmarks/beyond_memory.py target/release/waybill --memory-mib 512 --slow-disk target/slow_disk --delay-us 1000 \
        -- --docs 650000 --rate 2300 --seconds 50

| Move p99, ms | Before | After | After, cached |
|---|---|---|---|
| No delay added | 197 | 7.1; 4.1 | 3.0; 2.4 |
| 1 ms added to each read | made 368 writes a second, and fell minutes behind | 9.6; 11.0; 11.5 | 3.8; 3.8; 3.0 |
| The same, with the wide schema | not run | 9.3 | 2.6 |

**We had aimed at 1.5 times the cached p99, and missed**: it is 1.7 to 2.4 times, and 2.5 to 3.8 with the delay. A move names
its documents one after another, so four cold ones cost it four reads from disk, and on loopback that is more than all the
rest of it. Over a network the same 6 to 8 ms would be a smaller share. We have not measured that.

**Cached data** costs about the same. Flat out through the Go driver, run alternately, the old build made 3,846, 3,956 and 3,846
writes per CPU-second, and the new 3,901, 3,822 and 3,671. In the slowest run the routers, which had not changed, were slower too.

**A new primary** starts with none of its own caches. With the primary killed 15 s in, the group wrote again after 72 ms, and
110 with the delay. Moves of that second had a p99 of 85 and 148 ms, and no later second had more than 17. So we did not
build the plan's other idea, of sending backups samples of busy keys.

## A second look

We timed every read of a file, and every slow turn of the primary, in the run with 1 ms added.

**A read that may not wait can still sleep.** One run stopped for 0.2 s, with four turns in a row of 100 ms each. Three were logged as a single
`RWF_NOWAIT` read that missed. Such a read also starts the disk's, and so takes pages. We take it that reclaiming those met pages that were still being written out,
for which Linux sleeps a tenth of a second. Now, for a thousand reads after any miss, each first asks `cachestat` whether its pages are there. That needs Linux 6.5;
older kernels behave as before.

| With `--wide`, a pair of runs on each of three machines | Without asking | Asking |
|---|---|---|
| Move p99, ms | 55, 32, 35 | 11, 11, 11 |
| Longest pause in writes, ms | 25, 116, 115 | 25, 18, 25 |

One earlier run that asked had a p99 of 44 ms, with no slow read, and we do not know why.

**Nothing else blocks or queues.** The primary's own thread almost never waited for the disk, and a prefetch thread's read took 1.2 ms.
There were 2,200 reads of blobs a second, and 370 of key blocks. What is left is the sum. By a model of the cache, three invoices in four and two
shipments in three are cold, so about one move in fourteen reads two blobs in turn. That alone adds 2.4 ms, where the aim leaves under 2.

| Move p99, ms, at `d5ff3e1` | Beyond memory | Cached |
|---|---|---|
| No delay added | 8.4; 9.5 | not run |
| 1 ms added | 7.9; 8.1; 11.4 | 4.0; 3.5 |
| The same, with `cache_mib=256` of the 512 | 7.1; 8.1 | |

**So the aim is still missed**, and these runs are no better than the first. The larger cache took the reads of key blocks to about 100 a second, which is all that
tuning can give. Meeting the aim needs a move's documents to be fetched together, and only the client knows which come next.
With the primary killed, the group wrote again after 63 and 44 ms. That second's p99 was 73 and 65 ms, and no later one had more than 11.

## In the simulator

In half the seeds, 2% or 30% of rows miss at random, even in the middle of a scan and whatever was prefetched. 30,000 seeds
passed, with 32 million parks. In three more batches, which were cut short, four seeds broke a time limit. All four drew both
30% and a disk that takes up to 20 ms. In three, one read of all leases took too long, as in [the third hunt](../reviews/third-hunt.md).
In 400014929, at `a80851e`, creating the collections took more than 10 s. Its trace shows steady progress, with nearly 3 s for
each `shardCollection`. A read of one catalog entry took 36 ms on average, and a write 66.

We first blamed the reader of the leases, and gave it 5 s and small batches. An independent check found one cause for all four:
a request whose prefetch had not helped was parked for the same rows again, up to 16 times. Now a miss that repeats lets the next
run wait for the disk. Seeds draw differently on later commits, so we replayed them at `a80851e`, with the test as first written:

| Seed | Before | With that change alone |
|---|---|---|
| 400014929 | setup takes over 10 s | passes, and setup takes 5.1 s |
| 200002259, 200002622, 200010210, 200012226, 200013110 | the leases cannot be read in 1 s | pass |

So the test is back as it was, and passed 1,596 more seeds chosen for slow, cold disks or short turns on a slow network. The
simulator flatters the gain: it forgets prefetched rows far more often than a cache does, and charges nothing for waiting.

## What still waits for the disk

- Votes and decisions, which change state between reads. They read what their transaction has just used, except on a new primary.
- A unique index's check of each key during a build, a move's changed documents and its imports, and the lists of sessions and deletions.
- One scan in `_id` order fetches its documents one after another. It no longer holds others up, but it is no quicker.
