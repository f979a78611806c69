# Every retryable write claims its number

*2027-01-09 · transactions · current*

**Problem.** [Reservations](reservations.md) let a write skip its claim. Four scripts showed the price: [a number that took effect twice](../bugs/retries/bug-reserved_number_takes_effect_twice.md) with no fault,
a false `aborted` after a loss, and sessions that could not write after one, whether their router had died or stopped.

| Option | Verdict |
|---|---|
| A transaction's claim respects another router's reservation | Drivers pick a router for each command, so nearly every transaction would meet one. Only its router can say what it used, so a dead or paused router would stop the session's transactions, or every group would have to refuse the block. A dead router's sessions would still fail after a loss. Reasoned, not built. |
| **Every write claims** | Chosen. It is the path that `claims_always=true` had, and it deletes the routers' table, its renewals and its endings. |
| Every commit claims too, with no anchors | Not needed. A write's claim that meets an anchor is refused, and a transaction's that meets a write's is too. So `claims_always` stays, and now only makes each commit claim. |

**What stays.** Routers of format 30 reserve during a rolling upgrade, and their reservations outlive them. Claim replicas still store and carry those, and a loss still counts every number in one as used.
So the old faults can show until the last such router has stopped, and its sessions have ended or passed their blocks.

**Cost.** A retryable write takes two replicated rounds again, [except in a cluster of one group](claiming-writes.md). When reservations were added, they took the median write from 4.13 to 2.00 ms, and gave 17% more writes for each CPU-second. That is given back.
