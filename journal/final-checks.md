# The last checks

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
