# An independent check of the promises

By someone who wrote none of the code. **No answer was wrong. Two promises about staying available were broken, and were mended.**

## The promises

The brief makes five: a commit is never lost; a reader sees all of it or none; a session sees its own writes and never goes back;
a status settles once; an election takes under 10 s while other groups serve. The documents add that faults cost only time, that reads
are fresh, that retries apply once, that indexes and moves change no answer, and that backups have one time and outlive faults.
[The chaos drill](../drills/chaos/PROMISES.md) has a rule for each of those. Three throwaway pymongo workloads, under kills and pauses, tried what it does not:

- **Keys.** Documents are found by a unique key while transactions swap it, delete and reinsert it, and increment its holder.
  Reads are compared with a `$natural` scan at the same snapshot. It also covers updates that a router answers, leased locks and
  kept pages. With a rogue writer added on purpose, ten of its rules fired.
- **Crowds.** Hundreds of transactions contend, and their group goes down. Transactions in other groups must go on.
- **Gaps.** Unique indexes built on live data, validators, views, `$merge`, imports, `movePrimary`, and a restore into another cluster.

## What ran

Real processes, release builds, each cluster on one machine: an 8-core virtual one, or a crowded one of 32 cores. No kind of fault was skipped.

| Commit | What | Runs | Faults | Operations | Violations |
|---|---|--:|--:|--:|---|
| `ecd6e18` | chaos, with every option; seeds 910401-5 and 910411-18 | 13 | 689 | 2,557,744 | **one**, the backup below |
| | keys; gaps | 6; 2 | 285; 112 | 1,152,136; 132,738 | none |
| | crowds | 6 | 24 | 96,798 | none, but **a staged crowd** stalled another group |
| `8633a72` | chaos, with every option; seeds 930401-6 | 6 | 332 | 1,325,885 | none |
| | keys; gaps; crowds | 2; 1; 2 | 84; 49; 8 | 408,590; 44,643; 40,499 | none, nor in the staged crowd |
| `ee257e4` | chaos, seed 910418, to test the mend; gaps | 1; 1 | 51; 67 | 296,863; 82,612 | none |

The three staged drills passed on the first two commits. On `8633a72`, 3,001 prepared transactions settled in 0.7 s, and a dead router's
10,000 in 1.6 s. A primary cut off for 90 s rolled back 3,874 operations, and a resync of 2.4 GB left 99.5% of the throughput.
`failover` passed too, though a paused primary took a median of 1.2 s to replace there, against under 0.5 s beside the crowds.

## What broke

1. **One group's outage stalled transactions in another** (promise 5). 300 transactions lost a conflict just as a group that they read went
   down. Their reruns filled the router's turnstile, and a transaction that touched only a healthy group waited 8.5 s behind them.
   The drill's probes are single writes, which never meet the turnstile. After `439f1ff` the same script gives 0.2 s.
2. **A backup that began while every router was away gave up at once**, though they were back in half a second and the documents
   promise four minutes. Starting one with the routers dead showed it on `ecd6e18` and `8633a72`. After `ee257e4` it finishes.

## Not covered

- More than nine groups, links between real machines, the customer's 70,000 writes a second, and drivers other than pymongo.
- Logins and TLS under faults, exports, vouching, and limits of minutes or hours: old versions, receipts, a silent client's locks.
- That data ends up even, and that a majority has synced at the very moment of a reply.
- The keys workload met no commit with an unknown outcome, and no counter showed how often it used leases or the router's answers.
- Commits after `ee257e4`.

**After the last fixes**, others who had written none of this ran three more chaos seeds, once each: 910418 and 353383 on `10b63ff`, and 78853784
on `e17607f`. They recorded 737,000 operations under 135 faults, with no violation.
