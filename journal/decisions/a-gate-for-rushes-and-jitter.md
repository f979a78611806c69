# The gate lets a rush in by steps, and takes no jitter for a queue

*2027-01-10 · speed · current*

This page amends [the gate](the-gate.md), whose rule for limits and whose list of misses it replaces.

**Problems.** The gate limited nothing until replies told of a delay. That had three results:

- 700 costly writes were all let in, and another client's cheap write waited behind them for seconds.
- A stalled router took 250 MiB for ten thousand requests, each of which had begun.
- Ten thousand moves read one document without its lock before the lock predictor had seen one of them end. Of 8,740 reruns in one such run, 5,484 were those conflicts and 1,009 were wounds.

And on a hundred machines it did harm. A hub that lost two thirds of its time to its host served 1,219 statements a second with 1,963 in line, and 1,558 when more were offered.
The median move took 0.65 s on some routers, and 3 to 5 s on others that waited for the same group.

## What was built

**A ramp** (`admission/ramp.rs`), as in TCP's slow start. A thread has a ceiling of 8 places. Each command raises it by one when it first hears from a group, up to four times the most that were lately in use.
Above the ceiling each way has 8 spare places, so that a crowd for a silent group holds up no other. A command that has had no word counts for a second. While any group lacks a primary, the ceiling doubles every 10 ms.

**A lane for each new kind of transaction,** of 8 places that count during lock waits too. It doubles every 200 ms, and is lifted once four have ended, or after a second. A full group's lane takes precedence.

**Three faults in judging a path,** which we found by reading the code beside those figures:

| It was | It is |
|---|---|
| A reading was the least of three timings, or of those in 50 ms. With 120 router threads that is often one | The least of four, or of those in 200 ms |
| One reading cut the limit again at every lag, for up to half a second | A cut needs a reading that is newer than the last cut |
| A path's base fell to any one quick sample, which at once undid the verdict that the path had become longer | It falls by an eighth of the way to a lower reading. And a path may be late by its jitter, up to 40 ms |

**A long line buys a longer queue.** A lane's pressure is divided by the root of one plus the seconds that its line's head has waited. So a line of 3 s doubles the delay that is borne, and the batches grow.
Among the threads that share a full group, those with the longest waits then cut last. Equal limits never meant equal waits, since routers use different numbers of threads.

**None of the changes for jitter has run on many machines.** The router's tests show that a path of 10 to 50 ms holds nobody back, and that a standing queue of the same mean does count. That waits become alike is only reasoned.

**Large crowds of lock waiters are reviewed less often,** by up to five times. With ten thousand, routers spent 5 to 14 ms on each move, and the top of their profile was those reviews and the polls that they cause.

## What each gained

The drill's rows are **one run** of a release build on ten quiet cores, with 500 and 16,000 clients, beside [the earlier record](../measurements/gate-links-and-riders-together.md#the-overload-drill).
That build had the ramp, the lane for new kinds and the changes for jitter together, and not the slower reviews. They were not measured apart.

| | Before | After | Target |
|---|--:|--:|--:|
| A full primary: its worst rate over its best | 64% | 83% | 95%: missed |
| Its writes a second, at twice and four times capacity: 500 clients; 16,000 | | 3,654, 3,670; 3,214, 3,700 | |
| A full router, likewise | 76% | 81% | 95%: missed |
| Its writes a second | | 7,616, 7,284; 6,169, 6,459 | |
| Reruns for each move that reads and then writes | 1.31 | **0.044** | 0.02: missed |
| Those moves a second; p99 over p50 | 156; 1.7 | 228; 1.4 | 3: met |
| A cheap write's median wait behind the rush, in s (`quick`, crowded cores) | 2.5 | **0.12 to 0.30,** in five runs | |

The worst rates are at twice capacity with 16,000 clients, while the job is still opening 14,000 connections. A full router stays 12% slower after that, which we put down to cold sockets and the line's own work.
On a `quick` build, the lane for new kinds and a ceiling of 128 took the conflicts from 5,484 to 237, and the wounds from 1,009 to 18. That run was so slow that 3,220 moves were aborted, probably at their lifetime of a minute.

**After every group has paused for 3 s,** moves took 9 s to be back on target, for a target of 5. That is one run of the drill's new stage `pause`, at 1,500 writes a second on a `quick` build and eight cores,
where the usual p99 was already 85 ms. Other items' p99 beside a crowded item was not measured again, and nor was the gain from the slower reviews.

## What failed, and wrong guesses

- **A ceiling of 128 changed nothing for the costly writes.** We had forgotten that an idle router deals new clients among four threads. Each write took 8 ms, and 640 were in within 0.3 s.
- **Nor was a ceiling of 8 enough,** while places that lapsed after 200 ms made room under it. At 20 ms a write, 240 were in before the threads had a reading.
- **Only answers raised the ceiling at first,** so commands that fail at once passed 16 a turn. A test of a flood showed it, and an end now counts too.
- **A new kind's lane at first stood in for a full group's,** so such transactions passed that group's line. A test of the line's ten seconds showed it.
- **Boxing a command's future could not have cured the stalled router.** Its 15 KB are needed once it has begun, and the cure was not to begin it.
- **Not built: holding first attempts for the document that their kind nearly always needs.** It would keep thousands of waiters out of the primary. But the few of that kind that need another document would wait as long as the crowd.
- **Not built: calling a document contended once many open transactions have read it.** A setting that every transaction only reads would then be locked by each in turn, until the predictor had learnt better.
