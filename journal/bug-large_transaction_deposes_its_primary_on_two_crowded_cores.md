# On two crowded cores, a large transaction deposed its primary

*2027-01-09 · replication · fixed*

**Found by** the independent check of the fixes to long turns, 2027-01-09.

**How it showed.** With the cluster and ten busy neighbours on two cores, three transactions of 62 MB raised the term by up to ten, and often failed.

**The trace.** A build logged each long turn by its phases, each gap between the watchdog's looks, and each time that it declined to speak.
The kernel shares processors out by session, and the whole cluster is one. So a node's thread ran for 1 to 4% of the time, not the fifth that we had assumed, and a commit's 60 ms of work took seconds.

| Cause | Fix |
|---|---|
| The watchdog spoke only for a thread that had gained 10 ms in the last 0.3 s. One that is waiting for a processor looked like one that hangs | It also speaks for a thread that the kernel calls runnable, unless the backups' machines are uncrowded |
| To send a heartbeat, the watchdog flushed 4 MiB of the entry to each link. That used up its own share, and one look took 0.6 s | It flushes one piece |
| A sync was timed from the start of the turn that issued it. After a turn of 3.4 s, a sync that was within its allowance looked like a hung disk, and the primary handed over | The event loop says when it really began |

**Wrong guesses.** We took it for a regression of e685683a, by its weighting of echoes, or of b0171531. The one handover that we traced was not for late answers, and no transaction failed as a suspect.
What varies is whatever else runs in the cluster's session or on its cores: the old build passed two runs of four alone, and none of four beside a second cluster.

**Measured**, at a load of 70 to 100 on 32 cores. Before, two runs of four had elections. After, none of seven had.

**What remains.** A turn is still borne for only five seconds, so that a primary which hangs is replaced within ten. One turn here took 6.4 s, at a fiftieth of a processor, and came within a second of an election.
The thread also holds the links while it reads 4 MiB from each, which kept a backup's watchdog waiting for over a second; no election was traced to that.

**Cost.** Where all members are crowded, a primary that gets next to no processor keeps the lead for up to five seconds a turn. No format changes.

**Tests.** `a_thread_that_waits_for_a_processor_is_spoken_for_if_its_backups_are_crowded_too`, `a_blind_flush_copies_little_of_a_large_message`,
and [the script](../tests/bugs/large_transaction_deposes_its_primary_on_two_crowded_cores.py). The timing of a sync has no test of its own.
