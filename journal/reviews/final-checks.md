# The last checks

*2027-01-04 · testing · record*

## After moves were made to yield to drains: `b44f1c1`

An independent check. **No answer was wrong, but 4004 and 4024 broke `recovers` again: a drain can still take over 150 s.**
Each seed ran once, set to 360 s, all at the same time on a 32-core machine that was also running the whole test suite.
4004 and 4024 had failed on `b26820a`, and were repeated to test the fixes. The others are new.

| Seed | Flags | Faults | Operations | Moves by hand | Gap, s | Drains, s | Violations |
|---|---|--:|--:|--:|--:|---|---|
| 4031 | `--backups` | 73 | 206,572 | | 1.34 | | none |
| 4032 | | 78 | 208,871 | | 1.36 | | none |
| 4004 | `--reshape` | 69 | 454,227 | 408 | 1.92 | 9, 19, 71, **216** | a drain was unfinished after a wait of 150 s |
| 4033 | `--reshape` | 63 | 256,533 | 371 | 1.34 | three, each within 150 | none |
| 4024 | `--reshape --backups` | 62 | 371,779 | 444 | 1.48 | 33, 104, **210** | the same |
| 4034 | `--reshape --groups 8` | 82 | 245,214 | 328 | 1.27 | four, each within 150 | none |

That is 427 faults, 1.7 million operations and 31 backups, and no kind of fault was skipped. A clean run deletes its record,
and its drains' times with it. The two slow drains ended by themselves, 5 and 13 s after the drill had stopped waiting; their
times come from the routers' logs.

- **Moves by hand no longer take a drain's turns.** While those two drains moved `lists`, every new move of it that finished
  was out of the draining group. No client waited long enough to be told of the new refusal, so that is not checked here.
- **The drain is too slow even so. This is the system's fault, and is not fixed.** It moves one range of `lists` at a time: 17
  in 194 s in 4004, and 23 in 188 s in 4024. Each took about 3 s, and the next often began 3 to 9 s later, so for half of
  the time or more none was moving. The balancer's rest after a long round may be why; that is not confirmed. Faults
  and the operators' interruptions added to it: 11 moves were called off in 4004, and 4 in 4024.
- **Each group then stood empty for 22 s** before it was removed. That matches the 20 s that an open cursor may hold a removal
  up, though the cursor was not identified. Both drains were over the limit without it.
- **No process exited unasked**, under libfaketime or otherwise. That happened only once before, so this is weak evidence
  for the fix.

The drill has not changed since `b26820a`. Its list has the brief's five promises, and the six of the README and the
guarantees; every test that the guarantees name exists. The gaps listed below, and in the drill's own list, still stand.

Also on `b44f1c1`, once each, beside the test suite: 20,000 new simulator seeds (4,000 of each of the five kinds) and four drills,
all clean.

| Drill | |
|---|---|
| `prepared-failover` | 3,002 prepared; the first write after 94 ms, and all settled after 1,036 |
| `coordinator-loss` | 10,000 in flight; all settled after 1,547 ms |
| `long-partition` | 3,787 operations rolled back, one resync, all throughput kept. The p99 went from 10 to 31 ms during the resync, over the aim of double; the machine was busy |
| `reshape` | 27 kills and 56 moves; no collection over 4% uneven; writes paused for 10 ms at most |

## After drains were made quicker: `b26820a`

An independent check. **No answer was wrong, but two of the four runs with `--reshape` still broke `recovers`: a drain can
be too slow while an operator keeps moving the same collection.** Each seed ran once, set to 360 s, all at the same time on
a 32-core machine. 4004 and 4006 had failed on `dfba2fe`, and were repeated to test the fix. The others are new.

| Seed | Flags | Faults | Operations | Moves by hand | Gap, s | Drains, s | Violations |
|---|---|--:|--:|--:|--:|---|---|
| 4021 | `--backups` | 75 | 308,745 | | 1.30 | | none |
| 4022 | | 79 | 290,773 | | 1.21 | | none |
| 4004 | `--reshape` | 63 | 444,304 | 394 | 1.31 | 11, 36, **184** | a drain took 181 s, of 150 allowed |
| 4023 | `--reshape` | 62 | 302,834 | 288 | 1.32 | 33, 33, 109 | none |
| 4024 | `--reshape --backups` | 59 | 488,634 | 429 | 1.58 | 33, 46, **unfinished** | 3 ranges left after a wait of 150 s; a router exited |
| 4006 | `--reshape --groups 8` | 79 | 276,519 | 337 | 1.30 | 59, 55, 71 | none |

The drains' column runs until the group's nodes were stopped, which is a few seconds more than the rule counts. No kind of
fault was skipped, and 27 backups were judged.

- **Small moves are mended.** Their median stayed at 0.2 s or less in every minute of 4004 and 4024, and some 110
  collections left a group in about 20 s.
- **Moves by hand still take a drain's turns, after a minute. This is the system's fault, and is not fixed.** The balancer
  takes one range of `lists` at a time, every 6 to 8 s at best. A `moveChunk` gives way for 60 s, but stays queued when its
  client hangs up, so a minute's worth then go ahead one after another. In the last 85 s of 4004's drain, 3 ranges left the
  group, while `lists` had over 20 other moves begun.
- **The router's exit is not explained.** It was being started under libfaketime, and was gone without having logged its
  first line. Started again without the library, it ran. In a trial, 60 of 2,467 starts with the library died in the
  library's own set-up, and none of 3,912 without it. So the drill is the likelier culprit; but each of those 60 left a
  message, and this one left none. The rule was left as it is.

Two drills begun on `dfba2fe` **did not finish, and give no result**. The last line of `long-partition` was "cutting g1-a
off for 90 s", and that of `reshape`, just after "shrinking", was "killed g2-a". Why they ended is not recorded.

| Read | Verdict |
|---|---|
| `e8af99a`: `no-orphans` counts index entries | Stricter than `13542cd`, whose conditions all stay. It can fail: its two tests pass, one with 150 real unseen copies. It was exact in all four runs, where the tallies were 9 to 13 short. Against the first rule, it covers more collections, and is as strict for any orphan that has an index entry. It is **weaker for one that has none**, in `lists`, the only collection of over 500 documents. No least count would notice if it counted no group. |
| `b26820a`: a move sends only the sessions that have changed | No way was found for a write to apply twice. Every change to a session's number or receipts is noted, adopted ones too. A recipient counts as up to date only at a handover, and only as of that move's start. An election, 50,000 notes or the half-hourly look for idle sessions forgets everything, and no group's name is used twice. `exactly-once` held over 54,933 repeats across a move. No test aims at `passed_on.rs` itself, and these runs are too short to reach the half hour. |

The promises were compared again with the brief and the README. The drill's list has all five of the one and all six of
the other, every test that the guarantees name exists, and the gaps listed below still stand. One is new: nothing checks
that a move by hand waits for a drain for a minute at most.

## With moves, drains and replacements: `dfba2fe`

An independent check. **No answer was wrong, but a drain can still be too slow: all five runs with `--reshape` broke
`recovers`.** Each seed ran once, all at the same time, on a 32-core machine with a load average of up to 155. They were
set to 360 s, and 4007, which was added to try a new count of orphans, to 150 s.

| Seed | Flags | Faults | Operations | Gap, s | Violations |
|---|---|--:|--:|--:|---|
| 4001 | `--backups` | 81 | 149,559 | 1.56 | none |
| 4002 | | 77 | 165,302 | 1.34 | none |
| 4003 | `--reshape` | 52 | 235,056 | 1.21 | a drain had 7 ranges left after 150 s |
| 4004 | `--reshape` | 57 | 301,884 | 1.33 | one took 169 s; another had 19 ranges and 42 collections left |
| 4005 | `--reshape --backups` | 63 | 262,393 | 1.79 | 7 ranges left |
| 4006 | `--reshape --groups 8` | 64 | 195,116 | 1.30 | one took 155 s |
| 4007 | `--reshape` | 32 | 154,611 | 1.18 | 1 range left |

The check before it, seeds 3001 to 3027 on `22e1dbe` to `a4bfe84`, had 1,094 faults, 6.2 million operations, 4,070 moves, 29
removed groups and 61 backups. It too found no wrong answer. In 14 runs a drain outlasted its 150 s, and moves failed with
a false `DuplicateKey`. That error did not come again, in 1,042 moves of ranges by hand. The slow drain has two causes,
both the system's:

- **Moves by hand still take every turn.** One gives way to a drain for 5 s, but counts them from its arrival, and so
  spends them queueing behind another move. In 4007 the drain's last range waited 100 s, and moved in 0.24 s once the
  operators had stopped.
- **Small moves still slow down as a run goes on**, from a median of 0.3 or 0.4 s in the first minute to 3.6 to 5.4 s in the
  seventh (4003, 4005 and 4006; few samples). The machine's load rose too, and the cause is not confirmed.

`prepared-failover` passed: 3,003 prepared, the first write in 476 ms, and all settled in 525 ms. So did
`coordinator-loss`: 10,000 in flight, settled in 1,448 ms.

| Change to a fault test | Verdict |
|---|---|
| `13542cd`: `no-orphans` allows for the drift of tallies | Weaker: with 60 faults it let 6% of `lists` be orphans. **Tightened**: `explain` counts an orphan's index entry, so each group's entries must now equal the documents that it shows. A test shows that the count sees 150 unseen copies. In 4007 it was exact, at 14,622, where the tallies were 2 short. It misses an orphan that has no entry. Like the first rule, it misses a group that owns none of the collection and says that it has swept. |
| `watch_acknowledged` counts a sync by a node that has since been replaced | Judged by reading. No lost write can hide there: the last audit looks for every acknowledged write, the members are compared, and switching off `ShutOutPredecessor` must be caught. What can hide is a near miss: a reply that rested on a replaced node's copy, in a run that then happened not to lose the write. |

The promises were listed again from the brief, the README and the guarantees. Every test that the guarantees name exists.
Nothing checks these while nodes fail under load:

- that `$out` is all or nothing, that a join reads one snapshot, and that a transaction's ID includes its user;
- that other groups keep serving a collection whose move is ending. The guarantees make this an exception to the
  brief's promise, and the probes have collections of their own;
- the limits of 30 minutes, an hour and 48 hours, and the brief's 3 TB.

The brief promises a majority in every group that a commit *touched*; the README, in every group that it *wrote to*.

## The first round

An independent check of commit `8b52de0`. Eight runs of the chaos drill were clean. One had a violation, whose likely
cause `766c207` fixed. The check was then [repeated](#after-the-fix), and found none.

## Changes to fault tests

| Change | Verdict |
|---|---|
| `28fd098`: tightenings in the simulator and the replica's tests | Sound. Each part is stricter, or restores what had been relaxed. |
| Counters: a fresh read need follow only commits to what it reads | Sound: that is the promise. But only transactions were owed, so a fresh read could miss an acknowledged plain write unnoticed. **Tightened**; 4,000 seeds passed. |
| `8528d7a`: a failover test sends `$clusterTime` | Undone by `08c03cc`, which changed the system instead. The test is as first written. |
| `fa9afcb`: the transaction behind a stuck increment sets, rather than increments | Right for the new design, in which increments join. The guarantees overstated who does not wait, and were corrected. |
| `8b52de0`: 500 counter seeds, up from 150 | As strict, since it keeps the 150. With those alone every promise holds, but no seed reaches `TiedIncrements`, which fails the test. The 500 reach it once, so a script for it would be sturdier. |

## The promises, listed afresh

The list was drawn from the brief, the README and the guarantees, and compared with the drill's. Three promises were
missing, and were added: unique indexes, that a write with `w: 3` stands, and that a snapshot includes what its driver
has *read*. These the drill still cannot see, or does not try:

- that a majority has synced a commit at the moment of its reply, other than by losing it later;
- the lesser time limits (2 s, 30 s, 60 s, five minutes), and that a status never expires;
- which requests wait behind a prepared transaction: its probes use only documents that no transaction holds;
- vouching, the refusal of a far-off cluster time, and dropping or moving a collection.

## The chaos drill

New seeds, each run once, three at a time on a busy 32-core machine: 42 minutes of faults under load. Each long run
dealt all 37 kinds of fault, and none was skipped. The gap is the longest time that a group, free to serve, took no
write through some router.

| Seed | Seconds | Faults | Operations | Resyncs | Gap, s | Violations |
|---|--:|--:|--:|--:|--:|--:|
| 1001 | 380 | 96 | 379,655 | 17 | 1.68 | 0 |
| 1002 | 380 | 88 | 407,182 | 0 | 1.74 | 0 |
| 1003 | 380 | 90 | 406,558 | 9 | 1.35 | 0 |
| 1004 | 380 | 95 | 422,592 | 8 | 1.72 | 0 |
| 1005 | 380 | 88 | 414,174 | 4 | 1.38 | **1** |
| 1006 | 380 | 98 | 420,916 | 6 | 1.75 | 0 |
| 1011 | 90 | 23 | 98,714 | 0 | 1.27 | 0 |
| 1012 | 90 | 22 | 106,648 | 0 | 1.35 | 0 |
| 1013 | 90 | 29 | 104,077 | 1 | 1.73 | 0 |

**Seed 1005 broke `sound-replies`.** A retryable `findAndModify` was told "no match" at about the moment when another
client's transaction was creating the collection. Its element then appeared in the list, once. The drill sends some
commands again on purpose, and the fourth promise warned that "no match" in a missing collection left no receipt, so
that a delayed copy could take effect. Staged without any fault, that is just what happened; if the collection existed,
the copy got "no match" again. This is the likely cause, but the record shows neither that a copy was sent nor when the
collection came to be. The rule was stricter than the documented promise. It was left so, and the server was fixed.

**A fault in the drill.** The record could not show the copy because replies to a repeated `findAndModify` were never
recorded: it has an `update` field, was taken for an `update` command, and the error was swallowed. So `exactly-once`
had compared the replies of plain updates only, though it would have seen any element applied twice. The three short
runs came after the fix, and compared 3,276 repeated writes of both kinds.

## After the fix

Another independent check, of `766c207`. "No match" in a missing collection now leaves a receipt in every group.
`test_no_match_in_a_missing_collection_is_final` guards it: its four cases fail on the build before and pass on this one.

| Change to a fault test | Verdict |
|---|---|
| `69f5bac`: fresh reads of counters, unique indexes, `w: 3`, what a driver has read | Stricter. Every old condition and least count stays, though the two new operations take a small share of the load. One gap: a `w: 3` write that wrongly got no error would pass the drill. |
| `4d44eb3`: replies to a repeated `findAndModify` | Stricter. They are now compared, and those of updates are compared as before. |

Three claims in the guarantees have changed since `8b52de0`, and none contradicts the drill's list. That "no match" is
final is held by `exactly-once` and `sound-replies`. The drill does not test the other two, which say who waits: those
behind a shared counter, and a retryable update or delete in a missing collection, which now needs every group.

Each seed ran once, for 320 s, six at a time on a 32-core machine. Each dealt all 37 kinds of fault, and skipped none.

| Seed | Faults | Operations | Resyncs | Gap, s | Violations |
|---|--:|--:|--:|--:|--:|
| 1005 | 79 | 288,577 | 2 | 1.36 | 0 |
| 2001 | 75 | 282,367 | 2 | 1.34 | 0 |
| 2002 | 73 | 269,088 | 1 | 1.18 | 0 |
| 2003 | 78 | 307,519 | 13 | 1.33 | 0 |
| 2004 | 77 | 283,720 | 4 | 1.23 | 0 |
| 2005 | 80 | 268,224 | 4 | 1.86 | 0 |

A seed does not fix how processes interleave, and the first violation came once in nine runs. So the clean run of 1005
says little about the fix; the evidence for it is the test.

## The simulator and the drills

Run on both commits, once each, on 8-core virtual machines. Every drill had the main job beside it, and a clean audit.

| | `8b52de0` | `766c207` |
|---|---|---|
| Simulator, new seeds | 180,000, none failed | 120,000, none failed |
| `prepared-failover` | 3,000 prepared; first write in 810 ms, settled in 936 ms | 3,001; 299 ms, 371 ms |
| `coordinator-loss` | 10,000 in flight, settled in 1,334 ms | 10,000; 1,371 ms |
| `long-partition`: rollback | 4,140 operations | 4,121 |
| `long-partition`: resync | 2.36 GB in 36.7 s, at the full rate; p99 from 9.9 to 16.7 ms | 2.36 GB in 36.9 s, at the full rate; p99 from 10.4 to 20.5 ms |

The last figure only just meets the aim of at most double.

On `766c207`, twenty trials of each fault gave these times to the group's next commit. No other group waited more than
12 ms, and a paused or cut-off router's locks were gone within 2.07 s.

| Fault | Median, ms | Worst, ms |
|---|--:|--:|
| Kill | 29 | 52 |
| SIGTERM | 6 | 9 |
| Pause | 1,131 | 1,339 |
| Cut | 1,128 | 1,333 |

Two checks ran on `8b52de0` alone, since the fix touches neither elections nor disks:

- Ten minutes flat out, at 13,964 writes a second, brought no election.
- One group on three virtual machines, taking 2,000 writes a second, lost power and with it every unsynced write: first
  one machine, then all three. It came back by itself both times, and the audit was clean.
