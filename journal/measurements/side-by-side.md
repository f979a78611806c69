# Measuring side by side, and a queue that lost

*2027-01-04 · speed · record*

The figures are in [docs/performance.md](earlier-builds.md). These are the decisions behind them.

**A fresh cluster for every run**, so that no run pays for the compactions of the one before.

**A steady millisecond.** The chaos drill's delay jitters and reorders on purpose, in one thread. The benchmark reuses
its tap device with a first-in, first-out process for each group, and measures the round trip as it runs: 1.27 ms under
load. The first version hung while loading data. It read frames into 64 KiB, and a full loopback frame is a little more.

**The generator stalled itself.** In a process with threads, each doubling of the kernel's table of descriptors took 24
to 44 ms, and an open loop opens connections just when it is behind. It now grows the table before the run.

**The Go driver found nothing slow.** Stock found by warehouse and item under a unique index shares its increments, as
stock found by `_id` does: 2 to 5 retries in about 30,000 `hot` moves.

## A queue in the router

The first side-by-side run (`250a189`) collapsed past capacity: 38,383 writes a second with 512 clients, but 17,088 when
offered twice that, and a burst from 17,500 a second never drained. Two cures were built at once. Groups now
[serve transactions first](../decisions/overload.md). The other made new commands queue in the router, where they hold no locks, for
one of 96 places on each thread. One run each, on a quiet 32-core machine:

| | Groups alone | With the router's queue too |
|---|---|---|
| Flat out, 512 clients: writes/s | 41,501 | 38,989 |
| Offered twice that: writes/s; retries | 46,709; 3,299 | 42,957; 1,457 |
| Burst from 17,500 a second: move p99 in it; time to drain | 37 ms; 32 ms | 96 ms; 83 ms |

The queue halved the retries and made everything else worse, so it was removed. It is in `4a3f2e2`, and `3483174`
removes it.
