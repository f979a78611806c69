# Replacing a silent primary in half a second

*2027-01-04 · replication · current*

**Problem.** A primary that froze or lost power cost its group 1.2 s, since backups waited for 1.0 to 1.4 s of silence. At
peak that is long enough for the queues behind its prepared transactions to reach every other group.

**Options.**

- *Lower the timeout.* The limits on handovers and disks scale with it, idle groups would elect for nobody's sake, and the
  test suite's crowded machine would elect all day. Not built.
- **Chosen: elect on evidence.** A router whose requests have had no word for 250 ms tells the backups, every 50 ms. A
  backup that has been told so for 100 ms, and has itself heard nothing for 370, stands. The pre-vote makes the other agree.
  Heartbeats and the timeout are as they were, and a group that nobody is waiting for keeps the timeout.

**No detector can tell a pause from a death**, so two things keep it from firing needlessly.

- *A process that is running says so.* If a node's thread has not turned for 200 ms, its watchdog tells the routers, and they
  do not complain. So a costly request, a slow read or a thread that is short of a processor is left to the timeout, and
  only a whole process or machine that stops is replaced early.
- *Backups learn.* After any silence of under a second that ended by itself, a member waits a quarter longer than that for
  five minutes. It counts its own stalls too, and a primary that returns just after being replaced. So one needless election
  prevents the next. We had meant to allow one quick election a minute; that would slow the second of two real failures, and
  still allow ten needless ones in ten minutes.

**Measured** on six groups over eight four-core virtual machines, at 7,000 writes a second with the busiest item at its 189
moves a second, and round trips of 1.0 ms. One run each; the faults were `SIGSTOP`.

| | Before | After |
|---|--:|--:|
| A zone stops for 3 s: its two groups' longest gaps | 1,334 and 1,277 ms | 425 and 444 ms |
| The worst second's move p99 | 2,424 ms | 487 ms |
| Seconds until the move p99 was under 100 ms again | 6 | 3 |

Ten minutes flat out on those machines, at 23,800 writes a second, had no election, and no group went over 250 ms without a write.

`make drill NAME=failover` shows the learning, and what it costs. Eight trials each, on a crowded 32-core machine:

| The primary comes back | Paused: median, worst | Cut off |
|---|--:|--:|
| a second after its successor's first write (`--hold-s 1`) | 452, 523 ms | 425, 448 ms |
| at once, so that every election was needless | 1,061, 1,235 ms | 1,091, 1,203 ms |

**Moves that avoid the group have not been shown to keep a p99 of 50 ms.** Over the 30 s from one primary's freeze theirs was 67 ms, against 345
before, but that stretch also held the stall described below. Calm seconds on these machines had 30 to 60.

**What went wrong.** At first a backup took any message from a former primary as the end of a pause. A primary that had
restarted, and spoke 400 ms later, then made it more patient, and 4 of 100 simulated failovers took 490 to 640 ms. Now only
the present primary counts, and one that was given up on.

**The price of the watchdog's word.** In that run one group wrote nothing for 1.0 s with no fault of ours, no slow sync and no
election, like two gaps at sixty groups. Its reads stopped too, and no backup stood, which fits a
thread that was held up in a process that was not. Nothing recorded why, so the watchdog now logs the thread's state after
half a second, and a stalled sync is logged too. **Those three gaps are still unexplained**, though
[longer runs at the full peak](../measurements/failures-at-the-peak.md#gaps-with-no-fault) had none.
