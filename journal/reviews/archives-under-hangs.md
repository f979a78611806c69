# Archives under hung routers, and what the last check had left

*2027-01-09 · testing · record*

An independent check, on `quick` builds and a shared machine of 32 cores. The fixes are the checker's own, and have had no second reader.

## Fixed

| What happened | Fix |
|---|---|
| **The wrong second**, in three ways | See [dating a commit](../decisions/dating-a-commit.md) |
| An overtaken restore renewed its permit and closed names, so killing it left them closed | It renews only while its parts are staged. Its rival revokes the permit after the renames, and opens what is closed |
| A restore failed with 117 beside a drain. By the code, that takes nine tries of one rename that are called off | A tool's rename does not wait for a drain |
| `createIndexes` refused a clustered index as listed | Accepted, as no change |
| **A hung router broke the 15 s**, even when idle: 15.3 s passed between two segments | The archiver gives up on it after 4 s, not 10, which left 9.3 s. A failed segment is also tried again at once, which was not timed |
| Shared renderings were outside the tail's 32 MiB | Room is left for them while any stream filters. Counting them as they are made would have let slow streams squeeze the tail. Only a debug assertion checks the estimate |

## Drills

`point-in-time` required the 15 s only in calm. It now requires them throughout, and also pauses each router for 13 s, once the job has stopped. These are the worst ages of the last restorable second.

| Build | Load | Calm | Kills | Hangs | Result |
|---|--:|--:|--:|--:|---|
| `4c5d3130`, the old drill | 50 | 5.9 | 6.1 | | Passes |
| Without the fix for hangs | about 80 | 9.9 | 18.0 | 25.2 | **Fails** |
| With it, at the same time | about 80 | 9.1 | 14.9 | 21.2 | **Fails** |
| `6f90d696`, with no further fix | 10 to 30 | 5.3 | 5.6 | 8.6 | Passes |

All four restored the right data. The two that failed ran beside each other, three suites and a build, and their restores took five times as long as the last's. Their lag was not traced further.
So **a starved machine still misses the 15 s**, which probably also explains the earlier 25 and 37 s.

`migrate` passed on `6f90d696`: 13,662 writes, a clean audit, and 62,688 documents the same on both sides. The cut-over took 39 s, and the way back 6.8 s.

## Speed

| On 16 cores | Runs |
|---|---|
| Acknowledgement to event, p99, beside 4,000 writes/s, with the machine quiet | 17 and 19 ms |
| The same with 1,000 streams | 20 and 25 ms |
| Loading 476 MiB into two groups, beside builds | 3.3 s twice, or 72 MiB/s for each |
| That whole restore, from a base | 7.2 and 6.8 s |

Nothing was done to make either faster, so the earlier, worse figures were probably the machine's. **Loading still misses 100 MB/s for each group.** A primary's thread spends 2.7 to 2.9 s on its 238 MiB:
21% on fresh pages, 9% on copying, and under 4% on anything else.

## Tests that had failed once

| Test | Finding |
|---|---|
| The paused backup's | Its helper checked one listing of members and returned another, in which one that took a second to answer has term 0. Fixed. That is only the likely cause: 18 runs on one core all passed before the fix |
| The archive's lost group | No other cause than [the one that was mended](../decisions/restoring-at-scale.md). It passed 20 runs, five at a time on two cores |
| The half-written `$out` | It had not failed, but its signal raced the `$out`'s end. It now makes sure of that stage first |

## Left

- **A lawful insert of 16 MiB got `RequestStoppedPrimary`**, once, in `test_a_wrong_delete_is_undone_beside_the_live_collection` at a load of about 80. Its logs were not kept.
  While recording, such an insert takes 380 ms of a fresh primary's thread and 220 MiB, against 110 and 110 without. The watchdog suspects a job at 200 ms or 128 MiB, and an election then fails it.
- A router that is paused between checking a permit and closing a name can still close it after a rival restore has finished. That was only read.
