# A backlog from many clients never drained

**Found by** the independent check of overload, 2027-01-09. [The script](../tests/bugs/backlog_from_many_clients_never_drains.py) doubles a group's load for ten seconds, from 11,800 clients.
The group then served about half of what it can, which was less than still arrived.

**Cause.** Routers sent every waiting command to the primary at once. That was measured before anything was built, with the primary, the backups, the routers and the load each on one core of a shared machine:

| In and after the burst, one run each | 1,024 clients | 11,800 |
|---|--:|--:|
| Requests waiting in the primary | under 600 | about 11,000 |
| Open transactions | under 220 | 1,300 to 1,750 |
| The primary, µs a statement | 144 to 210 | 235 to 321 |
| The routers, likewise | 140 to 176 | 220 to 264 |
| Statements that used a draft | 96% | 72% |
| Requests shed a second, each after it had been decoded | 0 | up to 10,000 |

The profile was flat, with no function over 3%. So it is the length of the queue that costs, and no one step.

**Fix.** [The queue waits in the routers](decisions/backpressure.md), whose page has the results and the costs.

**Tests.** `crates/router/tests/router/backlogs.rs` counts what waits in the primary, and who passes whom.
