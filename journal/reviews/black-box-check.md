# The black-box check

*2027-01-04 · testing · record*

The other tests were written by those who wrote the code, and share their blind spots. `make drill NAME=chaos` was
written from the brief and the documents alone. `drills/chaos/README.md` lists what it checks.

## Decisions

**Append-only lists, and one record judged afterwards.** Counters show that a total is wrong but not which read was.
With unique elements in lists, the final copy of a list is the order of its writes, so durability, exactly-once,
freshness, session order, status and isolation all come from one history. Pallets (delete and insert) and stock (guarded
`$inc`) ride along because lists never use those paths.

**Snapshot isolation as one cycle search.** Elle searches for each anomaly in turn. Splitting each transaction into a
snapshot and a commit makes every forbidden cycle a plain cycle and write skew no cycle at all, so one linear pass
serves. Transactions that aborted stay in the graph as readers. That choice found the second bug below.

**Real file systems.** Each node gets ext4 on a loop device. Shutting it down without flushing loses unsynced writes as
a power cut does, which `kill -9` never would; it can also be filled, frozen and failed. The images sit in memory so that
the machine's own disk cannot cause a false outage.

**Delay through a tap device.** The kernel used had neither netem nor nftables' `queue`. Packets are forwarded to a tap,
held and written back. Asked for 30 ms each way, a round trip took 68 to 70 ms, against 0.8 ms without.

**Hanging up on commits.** Faults alone left 14 and 30 commits in doubt in two runs of 210 s. With one commit in twenty
given 1 to 10 ms, runs of that length leave 170 to 340.

## It can fail

Every rule has a doctored record in `tests/test_chaos_checks.py`. Against MongoDB 6.0.5 (one replica set, one run), a
member returning on an old disk behind a lagging backup lost 2,803 acknowledged operations, 361 of them single writes
that named `w: "majority"`. In the 16,263 operations before that fault, with only writes and transactions' reads
considered, it found nothing, as it should.

## What it found

| Bug | How it showed |
|---|---|
| A committed transaction whose only write had no shard key and matched nothing left no record. Its status was "aborted", and a repeated commit was labelled transient. | `status-true`, 6 times in the first 35,840 operations |
| A wounded transaction moved its snapshot forward on the strength of a lock it had lost, and its client was shown half of another transaction before it aborted. | `G-single`, `G-nonadjacent` and `session-order`, 4 times in 77,000 operations, once before any fault |
| The binary crashed at start under libfaketime, because its allocator replaced C's `malloc`. | the first clock fault |
| After one clock had been 40 days ahead, routers refused the cluster's own times, long after the fault. The refusal of a repeated commit had no label, so a committed transaction looked failed. | `recovers` and `G1a`, in 6 runs |
| Once contended reads took locks, a transaction that only read answered "committed" or "aborted" by chance. | `status-true`, over 100 times a run |

Each was fixed in the system. No audit found an acknowledged write lost or doubled, or a transaction half-applied.

## What was guessed wrong

`fresh` first required every read of a snapshot session to see all writes acknowledged before the session began. It
fired 5 times in 300,000 operations, always on a later read and a write up to 3 ms old from another driver. Later reads
name a past time, which the design exempts, so the rule was wrong. It now binds the first read, and a new rule,
`cluster-time`, holds every snapshot and transaction to all that its own driver was told.

With a 256 MiB cache the stores often had no table files to damage, so most seeds now use 8 MiB. A seed that draws a long
log refills even an empty disk from the log and never resyncs; the last line counts resyncs so that this shows.

## Results

After those fixes, on a 32-core machine that other work kept overloaded, seeds 2, 3, 4, 6, 10 and 21 ran for 100 to 200 s
each: 268 faults of all 37 kinds, 628,908 operations, no violation. The longest that any group refused writes, outside
faults that excuse it, was 1.64 s. Those runs saw 17 resyncs from a checkpoint, so that path is covered thinly, and the
load was only some 500 to 600 operations a second, since clients spend much of a run waiting on struck groups.

The short run in `tests/test_chaos.py` took 57 s on two cores. With every capability dropped, a run skipped the 14 faults
that need root and the loss of unsynced writes, said so, and passed.

## While the cluster changes shape

`--reshape` keeps operators moving, splitting, sharding, renaming and dropping all through a run, and adds groups, drains,
replacements and rolling restarts to the faults. `--backups` judges each backup as a read. Both are flags, so that old
seeds deal what they always did.

Seeds 3001 to 3027 ran once each, on builds from `22e1dbe` to `a4bfe84`, on a 32-core machine with a load average of 45 to
200: 1,094 faults, 6.2 million operations, 4,070 moves by hand, 29 groups removed and 61 backups. There was no wrong answer,
and no application noticed a planned change. The longest that a group, free to serve, refused writes was 2.37 s.

| Finding | How it showed |
|---|---|
| Every move copied all of the donor's sessions, so moving one document came to take 5 s. `0b13676` helps, but in seed 3027 it still came to take 3 s. | `recovers`: a drain outlasted 150 s, in 11 runs before that change and 1 after |
| A drain seems to wait behind moves by hand, which take the collection's one turn first. Not mended at `a4bfe84`. | `recovers`, in 2 runs after that change |
| A move fails with a false `DuplicateKey` if a document changes its shard key towards the recipient. Seen again after `cd9c06b`. | the operators' errors and the routers' logs |

**Guessed wrong.** `no-orphans` first wanted the groups' tallies to equal a read's count, and fired three times with
tallies 2 to 5 *short* of 12,000 to 17,000. Each election may put a tally out by a thousandth, as documented, and no exact count
can be had from outside. The rule is now exact for every sharded collection of up to 500 documents, and allows that drift
in larger ones. [A later check](final-checks.md) found an exact count for those, in `explain`.

## A process started under libfaketime could die at once

One run reported a router that had exited unasked, as it was started with a skewed clock. In a loop, 39 of 627 such starts died.
The library was loaded into `waybill cluster start` too, and passed the name of that process's semaphore down; if the starter
had gone by the time that its child looked, the library ended the child. The name is no longer passed on, and none of 622 starts
died. The deaths in the loop each left a message and the one in the run did not, so we cannot be sure that it was the same.
