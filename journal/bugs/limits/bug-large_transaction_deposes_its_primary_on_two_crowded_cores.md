# On two crowded cores a large transaction deposes its primary

*2027-01-09 · limits · open*

**Found by** an independent check of the fixes to replication, 2027-01-09.

**How it showed.** A cluster shared two cores with ten busy loops. Three transactions of 62 MB raised the term by 4 to 9 in four runs of four, against one run of three on 9fbb3a5f.

**Tried first.** Counting a primary as starved only if each of its waits is also sixteen times its backups'. In one run each, on a machine that was busy besides, the term rose by 3 without that and by 6 with it, so it was not kept.
No election followed a handover or an early suspicion: the backups timed out. So the weighting of late echoes is not the cause.

**Undone.** Without e685683a's rule that the watchdog does not speak for starved threads, the term rose by 1, 2 and 4 at a load of 80, against 3 to 9 in five runs with it. So it may have made this worse, and is gone, but it was not the cause.

**The trace.** A build logged each long turn by its phases, each gap between the watchdog's looks, and each time that it declined to speak.
The kernel shares processors out by session, and the whole cluster is one. So a node's thread ran for 1 to 4% of the time, not the fifth that we had assumed, and a commit's 60 ms of work took seconds.

| Cause | Fix |
|---|---|
| The watchdog spoke only for a thread that had gained 10 ms in the last 0.3 s. One that is waiting for a processor looked like one that hangs | It also speaks for a thread that the kernel calls runnable, unless the backups' machines are uncrowded |
| To send a heartbeat, the watchdog flushed 4 MiB of the entry to each link. That used up its own share, and one look took 0.6 s | It flushes one piece |
| A sync was timed from the start of the turn that issued it. After a turn of 3.4 s, a sync that was within its allowance looked like a hung disk, and the primary handed over | The event loop says when it really began |

**Wrong guesses.** We took it for a regression of e685683a, by its weighting of echoes, or of b0171531. The one handover that we traced was not for late answers, and no transaction failed as a suspect.
What varies is whatever else runs in the cluster's session or on its cores: the old build passed two runs of four alone, and none of four beside a second cluster.

**Measured**, at a load of 70 to 110 on 32 cores. Before, two runs of four had elections. After, the first seven had none, and we called it fixed; four of the next seven had one or two.
So few runs do not show that the rate fell.

**What remains.** Of six elections since, three were traced, and none of those had the causes above.

| Elections | Cause | What it would take |
|--:|---|---|
| 2 | A turn of 6 to 7 s, which is 0.15 to 0.25 s of work. It is borne for five, so that a primary which hangs is replaced within ten | Applying and logging a large entry over several turns. Or bearing a runnable thread for longer where all are crowded, which gives up the ten seconds there |
| 1 | The watchdog waited 2 s for the links. The node's thread seems to have waited too, which points to the links' thread | `Busy` should not wait for the lent links, that thread should count as progress, and reading should be bounded by time |

In a fourth, two members were waiting for the disk. The router also tried a slow 15 MB insert again up to twelve times, which may add to the load. None of this was built: too little time was left to test it.

**Cost.** Where all members are crowded, a primary that gets next to no processor keeps the lead for up to five seconds a turn. No format changes.

**Tests.** `a_thread_that_waits_for_a_processor_is_spoken_for_if_its_backups_are_crowded_too`, `a_blind_flush_copies_little_of_a_large_message`,
and [the script](../../../tests/bugs/limits/large_transaction_deposes_its_primary_on_two_crowded_cores.py), as an expected failure. The timing of a sync has no test of its own.
