# A plain write is never sent back

*2027-01-10 · transactions · current*

**Problem.** [In a full pool](full-pools.md), a retryable write that waited for a lock was sent back with error 462, for its driver to repeat. [Two scripts](../bugs/transactions/bug-crowded_write_is_sent_back_by_each_group_that_it_moves_to.md) showed that error
reaching applications, sometimes for a write that had been applied. Sending a write back spends one of its driver's retries, and a server cannot know how many are left.

| Option | Verdict |
|---|---|
| Learn that a pool repeats after an overload, from its transactions | Not built. It cures `maxAdaptiveRetries=0` alone |
| Have the claim replicas say whether a number has been seen before | Not built. A copy that was lost on its way still cost a retry, unseen. And after one error 462, Go's driver allows two retries where it would have gone on until its deadline |
| An error that drivers repeat without counting | We know of none that gives up its connection |
| **Leave the write waiting, and abort the holder** | Chosen. A transaction may always be aborted, and its driver reruns it for two minutes |

**What it costs.** A driver's queue for connections is first come, first served. If more plain writes for the holder's document are ahead of its commit than the pool has connections, they must be sent back or go first, and the second aborts it.
So while such writes keep coming, that client's transactions on that document do not commit. In 0.4.0 both kinds stood still until the transaction expired.

## Telling a deadlock from a slow holder

With no write to send back there may be no probe, so the abort is one. Each figure is one run of a `quick` build, with a load average of 50 to 120.

| Rule | Plain writes in 8 s, with 40 writers and 40 transactions on a pool of 8 |
|---|--:|
| Sending them back, from the bug's page | 9,838 |
| Abort after 0.2 s if the last probe was taken within 10 ms, or else 5 s; each probe or abort in vain doubles that | 104 |
| **Abort after 0.2 s if the pool has filled again since any probe. Only an abort doubles that, and only if a connection is spare when its holder comes** | 1,837 |

With the gate, on a quieter machine, the last row became 10,331. The second row was never committed. On a crowded machine Python took its connections too slowly for any probe to count, so the doublings turned a real deadlock into one of minutes.

| | Sending back | Now |
|---|--:|--:|
| 300 transactions on one document, PyMongo's default pool, three runs on quiet cores, s | 2.1, 2.3, 2.0 | 2.1, 2.2, 2.1 |
| 30 transactions among 270 plain writes, likewise | 4.1, 0.9, 0.9 | 1.2, 1.5, 4.1 |
| The `pools` workload for 40 s under eight kills: plain writes; transactions that append | 3,653; 2,181 | 2,997; 659 |

The second row took 5.4 s until a probe on any of an address's connections counted, since a new pool's connections look like many pools.

**A pool that is still growing.** The older script `batches_waiting_for_one_lock_stop_a_groups_other_writes` then failed: its holder was aborted, though 80 writes do not fill a pool of 100. The holder's connection had shared a session with no other,
so it seemed to be a full pool of one, which had stood still for 5 s while the rest were still being opened. Those 5 s now count from the address's latest new connection, and come to ten at most.
A holder that is idle for longer than that, behind eight of its own client's plain writes, was still aborted in a pool that has room. [It now gets 30 s](../bugs/transactions/bug-slow_holder_is_aborted_though_its_pool_has_room.md) if its client shows any sign of room.
