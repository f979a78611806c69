# Taking work off a hub's deciding thread

*2027-01-10 · performance · current*

**Problem.** At full size the hubs' deciding threads are full, and cap the main job. The target was half as busy at the peak. **It fell by a seventh.**

## Where its time went

These are shares of that thread in one profile with call stacks on each side: `quick` builds, three groups, the Go job with `--hub` at 1,370 writes a second, with workers, on loopback.
The machine has no instruction counters. A write took 327 µs before and 303 after, and the second run had nearly twice the wake-ups, so compare the rows and not the totals.

| Share of the thread, % | Before | After |
|---|--:|--:|
| Running requests | 42.1 | 34.6 |
| Running them again, with a worker's page or from the backlog | 4.1 | under 0.1 |
| Each entry: proposing, starting its sync, sending it, and taking the answers | 19.9 | 26.0 |
| Sleeping and waking | 5.5 | 6.7 |
| The rest: replies, mail, clocks and deadlines, at each turn | 28 | 33 |

**Under half is for requests.** The rest is for each turn and each entry, and runs cold: three passes over a list of two secondaries, for their free space, were 1% of the thread.
At full size the thread is 26% busy at a tenth of the peak, which says the same.

**The roofline, by arithmetic.** On the slice a hub proposes 985 entries a second. At 4.8 µs for a send with its reply, two of those, 10 µs for a sync and three sleeps of 25 µs, they need 9% of a core.
It also serves about 25,000 requests, which at a guessed 2 µs each need 5%. So the floor is near 15%, and the thread is at five times that.

## What was built, and what each gained

The changes were not timed apart. Each row is the share of the functions that it touches, in those two profiles. Some rows overlap.

| Change | Where | Before | After |
|---|---|--:|--:|
| A locking read takes its matches from its draft, and is planned once | `claim_matches` | 5.1 | 1.0 |
| A short read of an index is answered from its draft, and crosses to a worker once | `handle_scanned` | 3.1 | 0 |
| A draft lends its plan, so a statement that has waited is not planned again | `Search::new` | 1.5 | 0 |
| A unique key's holder is checked once, and guesses have room | `sole_document` | 2.4 | 0.9 |
| The overlay's latest rows stay unsorted | Staging and removing rows | 1.9 | 0.7 |
| Each turn has a new budget | `run_backlog` | 1.0 | 0 |
| A kept page is checked against its own documents' changes | `KeptPages::get` | 1.2 | 0.3 |
| Workers free finished requests | Dropping a task | 1.0 | 0.2 |
| A session keeps its slot; a claim searches no tree | `Ledger::take`, `ClaimReplicas::rule` | 2.7 | 1.6 |
| The links' thread is woken only if it sleeps, and a reply is measured once less | `LinkThread::flush` | 1.5 | 1.1 |
| A drafter lasts a millisecond | `Workers::drafting` | 0.6 | 0.8 |
| Single bytes are encoded without a call | `encode_into` | 1.6 | 2.1 |

The last two showed no gain here. Their work is for each turn or entry, and the second run had more of those.

A drafted page or list of matches is read at the end of time, before its request has been admitted. It is used only if all that it examined is no later than the request's time,
and nothing has been staged since in the entries that it passed or the documents that it fetched. Otherwise the request runs as before.

**Rests.** A primary that is over a quarter busy begins its turns at least `turn_gap_percent` of a commit's time apart, and at most 0.6 ms. [A fixed rest](fewer-wake-ups.md) had cost too much latency on loopback; this one is nothing there.

| `turn_gap_percent` | 0 | 10 | 25 or 30 |
|---|--:|--:|--:|
| The slice's hub at 1 ms: % busy | not run | 68, 73, 73 (the host stole five cores in the first) | 69, 68, 67 |
| Its median move, ms | | 74, 39, 44 | 39, 39, 37 |
| At 4 ms and 1,100 writes a second, in turn: µs a write | 436, 495, 479 | 426, 453, 451 | |
| At 4 ms and 830, side by side | 386, 398, 419 | 387, 399, 412 | |
| Likewise | 394, 325 | | 381, 302 |

So 10 gains little, and 30 about 7% with no cost that showed. The default is 10, since 30 has not been tried on ordinary groups' latency. [At full size](../measurements/where-the-time-goes.md#the-other-answers) it gained nothing that showed.

## Together

172b9467 and 93542077, `quick` builds, three times in turn on 32 AMD EPYC cores. The host stole five to seven cores in the first run of each, which is starred. No answer was wrong.

| | Before | After | Target |
|---|--:|--:|--:|
| The hub's deciding thread at the peak, % busy | 83\*, 87, 86 | 68\*, 73, 73 | half |
| Its median move, ms | 163\*, 41, 41 | 74\*, 39, 44 | |
| Twice the peak, once: writes a second, of 11,000 | 4,849 | 6,042 | all, with a p99 of 25 ms |
| The same: operations that failed or never started | 18,097 | 8,575 | |
| One group, 256 clients: writes a second | 8,909, 9,476, 10,309 | 10,599, 9,877, 11,119 | 2.7 times as many |
| Five groups, 256 clients: writes per CPU-second | 758, 792, 814 | 793, 812, 847 | 2,200 |

A release build is quicker than these, and was not measured. Side by side on eight cores, one group's deciding thread went from 92, 96 and 93 µs a write to 73, 78 and 76.

## What failed, and what is left

- **Short document keys, held inline,** are in "shard: keep a short document key within its owner", and **all the figures above include them**. They were taken out again: the key is a field of stored rows, and `waybill-formats`
  holds a released declaration as it is, though the bytes were the same. Their own gain was not measured. A type for memory, apart from the stored one, would bring them back.
- **Huge pages for the program's code** gave 282 and 324 µs a write, against 334 and 277.
- We guessed that requests were most of the thread, and spent the first round on them. What is left is mostly turns and entries. Sending entries from the links' thread would move a tenth, at the cost of a hop in every commit.
  Not waking for the primary's own sync, while no secondary has answered, would save a turn for each entry. Neither was built.
- `overlapping` still passes every prepared write of its collection, and is 1.3%. Secondaries were not changed: their loops are mostly system calls, for each entry.
- What the earlier fixes to correctness cost was not traced.
