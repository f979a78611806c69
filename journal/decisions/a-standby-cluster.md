# A standby applies each batch as one transaction

*2027-01-10 · backups · current*

If a region was lost, the only way back was to restore the archive. `migrate` could not stand in: it needs its source to cut over, and it was seen to hold half a transaction.
[A standby](../../docs/operate/standby.md) must show one time across all its groups, and be opened at that time within 10 s, without its source or its follower.

## What was chosen

The follower merges [the groups' feeds](change-feeds.md), cuts them between two of the source's times, and writes each batch as **one ordinary transaction** of the standby's. That transaction also moves a checkpoint in the catalog.
So readers, elections, moves of ranges and crashes need nothing new: the commit protocol already shows a transaction whole or not at all, and a batch is at most 32 MiB, whatever the cluster's size.

Only the chosen designs were built. The others were rejected by reasoning, and have no figures.

| Question | Choice | Rejected |
|---|---|---|
| One time for readers | A batch is a transaction | Writing to each group apart, reading at a frontier, and undoing what lies beyond it, as CockroachDB does. That scales past one router's thread, but changes every read, holds old versions, and needs an undo. Staging a batch and rolling it forward, which writes it twice |
| Refusing writes, and fencing | Each group stores a *mode* with a serial number. A request's first statement names its writer, and a change of mode aborts all open transactions | A setting that routers cache, which a stale one would miss. A lease, which rests on clocks |
| What `promote` does to a batch | It changes every group's mode, and then reads the checkpoint. An open batch has been aborted, and the read waits for one that is prepared | |
| Rules | `Change::Replicate` stores the source's very bytes. It asks no validator, cap or unique index, since a batch may give two documents one key for a while | Ordinary writes with the rules switched off and on, which a promotion could interrupt |
| Statuses | The [restored outcomes](what-a-lost-groups-restore-knows.md). Each batch writes one journal record, and those are merged every 4 s and by a promotion | A document for each session in each batch, which is thousands of writes to the catalog. The groups' own ledgers, which differ in number from the source's |
| A planned switch | The source's groups are stopped, and then refuse votes too. A time is picked after the last has stopped, and the standby is drained to it | |
| A fresh copy | The restore's loader fills parts in the staging database, which are closed and renamed once all are whole | Emptying the standby first |
| A source that has lost a group | The follower stops, since the standby may have the better data | Copying again unasked |

Two models check the fence and the switch, `standby` and `switch`, and each fails without any one of its rules.

## Figures

`python -m benchmarks.standby --groups 3 --seconds 15` ran a `quick` build of 986ef2d4 on a virtual machine of 32 cores: half for the source and the job, and half for the standby and its follower, with 81 ms between them.
The host took 9, 63 and 2 s of CPU from the three runs.

| | Target | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|
| Lag at the peak's rate, p99 | 3 s | 1.40 | 1.44 | 1.32 |
| Writes a second that the source took | | 8,508 | 5,585 | 9,298 |
| Writes a second applied, over that | 1.5 | 2.14 | 2.69 | 2.11 |
| From `promote` to the first write | 10 s | 0.32 | 0.34 | 0.27 |
| The source's move p99 with no standby, ms | | 15.0 | 20.7 | 17.2 |
| With one, over that | 1.1 | **1.57** | **1.62** | **1.20** |

**The last target was missed in every run,** and by 1.29 with one group on eight cores. No profile was taken. The source records every change, and a router renders each page of a feed without a pause; either may be the cause.
The followed run also has the standby's load on the same host. The standby applied at most 19,600 writes a second, which is far below the peak of sixty groups. The data was small.

The drill passed on seeds 1 to 5, each with ten faults. It lost at most 0.3 s of writes.

## What went wrong

- **A stopped group must refuse votes, and not only writes.** A transaction can need the vote of a group that it has sent nothing, and would otherwise commit after the time that was drained.
- **No other router could settle a batch.** The catalog had never voted in a transaction of several groups, and a router took it for a group that did not exist. A batch whose router hung after the votes stayed in doubt for ever, and `promote` with it.
  The drill had passed without meeting that, and the test that pauses the router found it. A standby's catalog is now also told of a lost group, as other voters are.
- **`promote` failed while a batch was in doubt.** Its first reading of the status had a limit of 5 s, which was meant for the console. The test that holds a batch after its votes found it.
- **`promote` stopped a healthy source before it had heard from the standby's groups.** With one of them down, neither cluster took writes. An independent check found that. It now asks them first, which leaves only a group that fails during the switch.
- **Going back brought dropped users back.** The emptied source kept all its users as its own, with their old passwords. The same check found that. A cluster that has served now keeps only the follower's login.
- **Sharding a collection that was being updated cost a whole copy,** every time that the check tried. For a moment its group records changes without the shard key, and the standby had spread it by then. The router now looks such a document up.
- **The manual's roles were too few.** The follower lists the standby's own users, which needs `backup` there. Nothing had been run with logins.
- **The first benchmark saturated its source,** with two groups on four cores, so the move's p99 of 70 ms said nothing about the follower.

## What is left

- One thread of one router carries each batch. Nothing was run at sixty groups, where that is the likely limit. Several routers would have to share one transaction, or the rejected frontier be built.
- A change of a definition is no part of a batch. A promotion that interrupts one names it.
- One run of the test that loses a group hung, on a build that could not yet settle a batch. Its cause was not seen, and it has not recurred.
- The simulator does not run a follower.
