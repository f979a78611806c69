# Five trials for a full primary, none of which gained

*2027-01-10 · performance · record*

**Problem.** A hub's deciding thread is about 73% busy at the peak, and the target is half of that. An overloaded group did 81 to 83% of its best rate, and the target is 95%.
**Both are still missed, and no change was kept.** But on 32 quiet cores the unchanged release build did 91 to 95% under the backlog script's burst, and passed that script three times of three.

## Where the time goes

These are shares of the deciding thread's samples in the release build of 03e05727, one profile each, on eight cores of a crowded machine with no instruction counters.
The hubs had three groups, two routers, round trips of 1 ms and workers. The burst is the backlog script's, from 11,800 clients to one group.

| Share of the thread, % | A hub at 0.3 of the peak | A hub whose moves have backed up | The burst |
|---|--:|--:|--:|
| Running and parking requests | 38 | 40 | 77 |
| Sleeping and waking | 22 | 18 | under 1 |
| Sending entries, starting syncs and waking the links' thread | 19 | 15 | 8 |
| Within the first row: `overlapping` | 1.7 | 3.3 | 1.1 |
| Within the first row: parking a request and taking it again | under 0.4 | 0.9 | 7.4 |
| `review_waiters` | under 0.5 | 7.2 | under 0.8 |

**Overload has no culprit.** By source line, the largest cost of ours is 1.9%, in a lookup of the caches' hash tables. A write took the thread 78 µs in the burst and 64 flat out, with nearly the same profile.
We take that to be colder memory, since there are ten times the sessions and over three times the places at the gate.

## The trials

Each is in the commit whose subject is given, and "Take back five trials for a full primary" removes them all.

| | Why we expected a gain | Commit |
|---|---|---|
| A profile of branches with full primaries | In the usual recording, under 2% of requests are drafted or parked, and next to none waits at the gate | "build: record the profile of branches on full primaries too" |
| Plain allocations | Every allocation asks mimalloc for an alignment, which was 1% of the thread | "waybill: allocate without asking for an alignment that every block has" |
| Parsing once | Each review of a wait parses its statements again, which was 1% once moves had backed up | "shard: parse a waiting request's statements once, and not at each review" |
| Fewer entries | From 65% busy, a primary hurries an entry only if a busy document waits for it | "node, router: try fewer entries on a full primary, and a gate that bears no more delay for a long line" |
| A strict gate | A long line [buys a longer queue](a-gate-for-rushes-and-jitter.md) in the primary, which makes each request colder | The same |

They are release builds on 32 AMD EPYC cores that ran nothing else, three times in turn. The first column is 85e5569d with its own profile, and the others had theirs recorded afresh.
The second and third trials were not timed apart, and the last two were switched on in the third column's build. The host stole over 0.2 of a core in the starred runs of the slice. No operation failed, and every audit of the Go job's was clean.

| | Unchanged | The new profile | With plain allocations and parsing once | With fewer entries too |
|---|--:|--:|--:|--:|
| **The Go job flat out, for 8 s** | | | | |
| One group, 512 clients: thousands of writes a second | 27.1, 26.5, 24.2 | 25.1, 25.2, 26.0 | 24.4, 23.2, 26.0 | |
| Its deciding thread's µs a write | 29, 32, 33 | 33, 32, 31 | 33, 35, 32 | |
| Five groups, 256 clients: writes per CPU-second | 1,585, 1,595, 1,473 | 1,602, 1,492, 1,589 | 1,557, 1,544, 1,612 | |
| **The slice's hub at the peak, for 10 s** | | | | |
| Its deciding thread, % busy | 73, 71, 73\* | 72, 77\*, 70 | 73, 74, 69 | 65, 70\*, 70\* |
| Its entries a second | 1,017, 1,021, 1,008\* | 1,014, 1,010\*, 1,017 | 1,016, 1,018, 1,018 | 563, 541\*, 579\* |
| Move p50, ms | 19.7, 19.1, 23.6\* | 20.7, 24.1\*, 19.7 | 19.6, 21.5, 19.6 | 20.7, 23.2\*, 22.1\* |
| Move p99, ms | 36, 37, 181\* | 40, 322\*, 36 | 39, 77, 44 | 35, 59\*, 72\* |
| **The same, with `--hub-cores 2.75`** | | | | |
| Its deciding thread, % running | 43, 47, 40\* | | 49, 39, 46 | 52, 47, 54 |
| Move p50, ms | 21.8, 21.1, 23.3\* | | 20.0, 22.4, 21.2 | 21.6, 24.2, 22.9 |
| Move p99, ms | 51, 66, 116\* | | 40, 65, 55 | 36, 119, 59 |

| `backlog_from_many_clients_never_drains`, unchanged | Unchanged | The first three trials | With the strict gate too |
|---|--:|--:|--:|
| Capacity, in thousands of writes a second | 27.1, 27.3, 24.2 | 27.5, 27.1, 27.0 | 28.3, 27.6, 26.5 |
| Served in the burst, % of that | 93, 91, 95 | 93, 89, 92 | 95, 90, 83 |
| Seconds' writes owed at the end | 2.9, 0.4, 0.1 | 0.1, 0.1, 0.1 | 0.1, 0.1, 0.5 |

All nine of those runs passed. The script stays open, since it has not passed ten times in a row on one build, and one run owed over two seconds' writes.

## What we learnt

- **Runs differ by a tenth,** so three of them cannot show a gain of 1 or 2%. The small trials may have one.
- **Nearly halving a hub's entries frees an eighth of its thread at most,** and adds a millisecond or two to the median move. We had expected more, since entries are a quarter of the profile.
- **With a quarter of its core taken away, the hub still holds the peak, and runs only 40 to 47% of the time.** So 73% busy does not mean that it is nearly full.
  The likely reason is that workers and the links' thread are called in only at 85% of the time that it has. The run did not record those threads, so this is inference.
  It would also explain why [the work that was moved to them](the-hubs-thread.md) showed in `quick` builds and not in a release.
  **Try `--set workers_from_percent=60` on the slice next.** It should bring the thread near 45% at the peak. It adds no capacity, and its cost in latency is unknown.
- **The script's earlier failures were on eight shared cores,** where every process competes with the primary. There a release build served 65 to 92% in six bursts, and 66 to 99% in six with `router_threads=3`.
  A crowded router counts its waits for a processor as load, and took up to eight threads that each ran a sixth of the time. Those runs are too noisy to say that this costs anything.

## Not tried

- **A router's idle cost** still [grows with the groups](../measurements/three-hundred-groups.md). One ping for a shared connection would cut it at 60 groups as much as at 300, and leave the ratio.
  Only pinging each group less often would meet the target, and pings time the detection of failures, keep transactions alive and pin snapshots.
- **Not waking for the primary's own sync.** As we understand io_uring, it interrupts the thread to finish a write whether or not the poll watches it.
- The 5% that [one group flat out lost](../measurements/release-builds-beside-b746c952.md), and the 5% more packets, were not traced.
