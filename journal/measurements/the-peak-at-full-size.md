# The peak at full size

*2027-01-09 · speed · record*

## The questions

One machine carries about a tenth of the peak, and [the trial](trial-at-full-size.md) on 84 machines of four cores ran out of processors.

1. Do both schemas hold 70,000 writes a second for ten minutes through the stock driver, with the busiest item at its true rate, and with what p99?
2. What binds first when the rate is raised?
3. What do a silent primary, a paused zone and a loss of power cost at the peak?
4. How fast do six groups fill at the peak, and what does that add to the p99?
5. Does a write cost more with 300 groups?

The trial's routers and busiest primaries waited for processors. So this takes 92 machines of six cores, chosen from 112 by round trips and stolen time.

## What happened

**None of the questions has a measured answer.** One run began, on the release build of `e218b7b7`: the usual schema, ten million documents, the Go driver, and the busiest item at its true rate.
The machines were then left unattended for half an hour and taken back, before any report or audit had been fetched.

What had been seen by then was bad. After 131 s, the one generator that was looked at had moves that timed out, so **the peak was not held cleanly**.
After four minutes, four nodes were reached by some routers only through a backup. The hosts were crowded again: before the run, the chosen machines' median round trips were about 1.8 to 3 ms.

Next time, begin with a minute at half the rate, and fetch after each run.
