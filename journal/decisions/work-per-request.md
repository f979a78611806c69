# Less work for each request, and a thread for the links

*2027-01-08 · speed · current*

## The problem

[With workers](../measurements/after-reservations-anchors-and-workers.md), one group made only 1.17 times the last release's writes through the Go driver, where the target
was 3. Five groups made 1.25 times the writes per CPU-second, where it was 2, and something had taken back a tenth.

*Shared* figures below are from `make quick` builds on a machine where every thread waited for a processor half of its time. Alternate runs there differed by a third,
so the builds ran **side by side**, once each unless a range is given. Processes whose code was the same then agreed within 2%. *Idle* figures are from 32 otherwise unused AMD EPYC cores,
with thin LTO and no branch profile.

## What was found

- **The tenth was mostly the workers.** They were called in whenever sixteen messages came in one turn, which any burst does. On five groups flat out they added 8% to the primaries'
  time, and at a fixed rate on a crowded machine they were 28% of it. Statistics, longer index entries and the planner did not stand out in a profile against the last release's.
- **Through the driver, with its 128 clients, one group was bound by the routers.** Each kept 64 clients on one thread. Idle, both were full, while the deciding thread was 61% busy.
  With 512 clients it is the deciding thread that fills.
- **That thread waits for memory.** No function had more than a tenth of it. Most of its time went on first touches of what a worker had made: filters, updates, documents, counts of references.
- **A small turn does little of its own.** At 600 writes a second a group, a primary's time is a third in the kernel, about an eighth in what each turn or entry does regardless, and half in requests.
  Those run the same code as in a large turn, and take 2.5 times as long. The machine has no counters, but nothing is left to suspect except cold caches and branch predictors.

## What was built, and what each gained

| Change | Measure, shared | Before | After |
|---|---|--:|--:|
| Workers only from 85% of a thread (`workers_from_percent`) | Workers' µs a write, three groups at 2,000/s | 18 | 0 |
| A full primary lends its routers' links to another thread (with the cache of blocks, below) | Deciding thread's µs a write, one group flat out | 99 to 102 | 79 to 81 |
| The five changes in the next table | Deciding thread's µs a write | 79 | 69 |
| | The same, with no workers | 135 | 128 |
| Rows are sorted before RocksDB's memtables take them | Three writers' µs a write, three groups at 2,000/s | 59 | 55 |
| A cache's slots lie side by side, and the links' thread wakes workers | Writes a second, one group on four times its cache | 5,431 | 6,881 |

These five were not timed apart. Their shares come from one profile on each side, and the second is of a smaller whole.

| Change | Share of the deciding thread, before | After |
|---|--:|--:|
| A draft says that its document matched, so the filter is neither run again nor freed there | over 3.7% | under 2% |
| A draft says whether it needs a date, or is all increments | 2.0% | under 0.7% |
| An edit knows that it keeps its shard key; a search by `_id` is not planned | 2.3% | under 0.7% |
| Applied rows leave the overlay in one pass, and index entries are staged without allocating | 3.1% | 2.2% |
| Tasks and held replies stay in boxes (parking a task, and taking it again) | 3.1% | 3.3% |

The links move whole, between two polls, so a quiet primary's path is as it was. The links' thread sleeps 100 µs between turns, or each message would wake both it and a worker.

## What was tried, or weighed, and left

| Option | Result |
|---|---|
| A primary sleeps 200 µs between turns | Idle, five groups: 1,026 to 1,089 writes per CPU-second at 1,167/s each, but the median move went from 8.1 to 9.7 ms. Flat out, 1,495 to 1,519, with 6% fewer writes. It was one line in the loop |
| The links' thread sleeps 0, 100 or 300 µs | Idle, 128 clients: it spent 37, 34 and 26 µs a write, for 11,300, 10,400 and 10,300 writes a second. One run each, and bound by the routers |
| Each thread keeps the blocks that it has just freed, in front of mimalloc | Built, and removed. Writes per CPU-second in five pairs: 3.1% more flat out (−0.3 to 5.9), and 0.8% at a fixed rate (−1.9 to 4.8) |
| jemalloc 5.3, preloaded, in place of mimalloc; glibc's `malloc` for Rust | Flat out, 13% fewer; 20% fewer. At a fixed rate, 3%; 2%. Both use a fifth to a third less memory |
| Plans and parsed updates kept by shape | Not built. Parsing filters and updates and choosing an index are 11% of the workers, or 2% of the cluster. Finding a shape and binding its values would cost much of that again |
| Not listing the keys of an index whose fields are unchanged | Not built: under 1% of the cluster, and the limit on a document's entries needs all of them |
| Freeing finished requests on another thread | Not built: 1.7% of the deciding thread |
| Point reads answered wholly by workers | Not built. Each must raise the clock, look for a prepared write and join a check of the lead. All reads together are now 6% of the deciding thread |

Two guesses were wrong. `malloc` was 5 to 18% of each thread, and we expected most of that back from reusing warm blocks. Probably the miss only moved to whoever next touched the memory.
And boxing tasks did not show, since what copying cost was the first read of its source.

## What they gained together

Idle, one group unless it says otherwise, once each for 4 s, before the last row of the first table and before routers' threads followed their load. No run had a failure or a wrong answer.

| | `f7cc7526` | New | Ratio | Target |
|---|--:|--:|--:|--:|
| Go driver, 128 clients: writes a second | 8,908 | 10,449 | 1.17 | about 3 |
| Go driver, 512 clients | 10,296 | 16,331 | 1.59 | |
| `waybill bench`, 512 clients | 10,674 | 20,802 | 1.95 | |
| The deciding thread's µs a write, there | 93 | 44 | | |
| Four times the cache, 1,024 clients | 7,404 | 13,011 | 1.76 | 3 |
| Five groups flat out, Go driver: writes per CPU-second | 1,065 | 1,495 | 1.40 | 2 |
| Five groups at 1,167/s each | 901 | 1,026 | 1.14 | 2 |

An insert, an update and a read by `_id`, each in an entry of its own, allocated 41, 56 and 13 times. They now do so 40, 46 and 12 times. More was not pursued, since making every allocation cheap gained 3%.

## What is left, against the roofline

The floor for a busy group is 73 µs a write, for sends, sleeps, syncs and three stores' puts, with nothing for queries. At 20,800 writes a second it takes 340:

| | µs a write | What it is |
|---|--:|---|
| Routers | 162 | |
| Workers | 63 | Decoding, planning, editing; a fifth is sleeping and waking. On four times the cache it is 183 |
| The deciding thread | 44 | Transactions 30%, lone writes 16%, queues and replies 15%, reads 9%, the kernel 11%. Staging and removing rows, within those, is a tenth |
| The links' thread | 18 | Three quarters in the kernel |
| Backups' loops | 13 | |
| Three stores, with their flushes | 35 | The floor allows 26 |

**Three times the old rate needs the deciding thread at 31 µs.** Each further offload that we could see is worth 2 to 5% of it. *Lanes*, several shards under one log, would divide all but the log's own part,
which is about 7 µs. By arithmetic, two even lanes would reach 39,000 writes a second, and four 61,000. But most moves would then span lanes and need two phases between them, and every read without the shard key
would visit each. Five groups show that price: their primaries spend 278 µs on a write, where one that works alone spends 101. So lanes were not built. A machine with cores to spare can run two groups today.

**Twice the writes per CPU-second is out of a primary's reach.** At 1,167 writes a second a group, a write takes 975 µs against a floor of 370: 410 in primaries, 169 in backups' loops and 347 in routers.
Even if requests cost a primary nothing, that would save a fifth. The rest is in waking, so it falls only with fewer turns, which cost latency, or with fewer and busier groups.

A primary that is behind because it waits for a processor does not call its workers in. They would win it a larger share of a crowded machine, at its neighbours' cost.
