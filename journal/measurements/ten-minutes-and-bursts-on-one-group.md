# Ten minutes and a burst, on one group beyond its cache

*2027-01-08 · performance · record*

The build was `f4f1eba5` with [smaller messages](../decisions/smaller-messages.md), with thin LTO and no branch profile, on 32 AMD EPYC cores. The load came from `waybill bench`, through two routers. No run gave a wrong answer.

## Ten minutes at 8,000 writes a second

    benchmarks/storage.py target/release/waybill --groups 1 --set cache_mib=256 -- --docs 330000 --rate 8000 --threads 4 --seconds 600

**The target of 15,000 with a move's p99 at 25 ms is missed, even at this rate.** We chose it because [a crowded host](short-runs-of-b783262a.md#an-earlier-set-on-a-crowded-host) had given at most 14,540 flat out.
A quieter one later gave 16,830 to 20,365 for 4 s, so 15,000 may be within the capacity. It was not tried.

There was one run. No operation failed, nobody was elected, and the audit of 1.33 million documents was clean.

| Minute | Move p50, ms | p99 | p99.9 | µs a write | Compaction's part | Largest node, MiB | Deciding thread busy | Stolen by the host |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 12.5 | 38.8 | 73 | 601 | 23 | 465 | 63% | 2% |
| 2 | 12.2 | 34.7 | 47 | 577 | 21 | 465 | 62% | 0 |
| 3 | 14.2 | 38.6 | 53 | 658 | 40 | 439 | 64% | 1% |
| 4 | 14.0 | 37.5 | 53 | 621 | 43 | 469 | 61% | 0 |
| 5 | 12.5 | 33.9 | 53 | 661 | 50 | 449 | 63% | 0 |
| 6 | 12.5 | 39.3 | 84 | 627 | 43 | 485 | 61% | 0 |
| 7 | 18.4 | **3,519** | 11,472 | 699 | 65 | 576 | 66% | **20%** |
| 8 | 15.5 | **5,043** | 9,336 | 750 | 69 | 469 | 74% | **6%** |
| 9 | 11.7 | 80.6 | 108 | 649 | 60 | 492 | 65% | 0 |
| 10 | 10.7 | 26.1 | 53 | 633 | 57 | 537 | 63% | 0 |

The whole run's p99 was 2.5 s, and the median second's 31 ms. Memory peaked at 612 MiB. The data grew fourfold, and only compaction got dearer. Every file stayed in the kernel's cache, so nothing was read from disk.

**There was one collapse, from about second 400 to 440, and it ended by itself.** The worst second made 3,600 writes. It fell in the only two minutes in which the host took over 2% of the processors' time,
and compaction cost nearly as much in the two good ones after it. So we take the host to have begun it. The fault below probably prolonged it. One run cannot show that the earlier collapses had the same cause.

## Twice the rate for 10 s

The cache was 64 MiB, with `--docs 82000 --threads 4 --seconds 30 --burst 5 --full-pool`. The first two rows were planned. The others ran on `b783262a`, on another host, to explain the second: they do not replace it.

| Rate | Clients | Writes a second in the burst | Drained after | Failed or never started |
|--:|---|--:|--:|--:|
| 5,600 | The default | 11,100 | 13 ms | no error |
| 8,000 | The default, 16,000 | about 8,200 | **never** | 54,279, all never started |
| 8,000 | The same | 7,664 | **never** | 86,838 |
| 8,000 | 1,024 | 15,938 | 19 ms | 0 |

**So a backlog halves a primary's capacity, and this gate is not met.** In both failures the rate fell to about 6,100 in the burst's first second, and stayed near or under the base rate to the end.

| In the burst's last 7 s | 16,000 clients | 1,024 |
|---|--:|--:|
| The deciding thread: busy; µs a write | 99%; 129 | 84%; 53 |
| Statements a second | 10,904 | 21,163 |
| Edits that a worker had drafted | 6,152 | 20,828 |
| Statements replayed | 435 | under 3 |
| Waits for a lock; wounds | 894; 53 | 211; under 3 |
| Entries | 303 | 948 |
| Routers' cores | 1.4 | 2.8 |

The host stole next to nothing, and next to nothing was shed. Drafts served 56% of statements in place of 98%, as they did [when their room was 32 MiB](../decisions/admission-control.md#an-overloaded-primary-threw-its-drafts-away).
We did not find whether they are dropped for room or go stale while they wait, nor how much of the 76 µs they explain. Drafting a request only as it nears the head of the backlog would cure both, and is what to build next.
[A later profile](../decisions/sessions-under-a-backlog.md) put more of the cost on sessions than on drafts.
