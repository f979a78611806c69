# Rolling upgrades: one cluster version, and gates

*2027-01-08 · operations · current*

**Problem.** A link needed the same format at both ends, and a new build marked a directory as it opened it. So each release meant stopping the cluster, with no way back but a restore.

**Options.** Only the last of each pair was built; the others were rejected on paper.

| Question | Option | Verdict |
|---|---|---|
| Encoding | Tagged fields | An older build would skip a field whose meaning it must obey, so it needs the gate anyway. |
| | Postcard, with additions only, each behind a gate | Chosen. Nothing is added to a request's path. |
| When a member marks its directory | As it meets the version's entry | Backups store entries unread, so each would have to be searched, and each checkpoint opened. An entry that rolls back leaves a mark anyway. |
| | Before the entry exists: all members first, and peers tell each other | Chosen. The log, the resync and the replica do not change. It needs every member up, which the check of their builds does too. |
| "Finalising" | A state in the catalog's document | One more state to resume from. |
| | The catalog's group logs the version first | Chosen. A joining group reads that once it is listed, and finalising lists the groups once it is logged, so one of them raises it. |
| The drill's second build | A setting that lowers the version | One binary can always decode its own messages, so a leak would not show. |
| | The feature `next-format` | Chosen. It adds a request and a row that the plain build lacks. It is off because it is no release; only the drill turns it on. |

**A wrong first design** had only the router tell members to mark themselves. One that then lost its disk would take a checkpoint unmarked, and an older build could open it.
Putting the version in the greeting is not enough either, since a link may be older than the mark. So it is a message, sent at each new link and each rise, which nothing later can pass.

**Checked** by `make drill NAME=upgrade`, with two groups and 300 writes/s on a busy, shared machine. 30 prepared transactions and a half-copied move are held through each of five changes:
the new build takes the lead, the old takes it back, all nodes are upgraded, all go back, and the upgrade is finalised. A router and two primaries are killed at each of finalising's three steps.
The old build is then refused on a finalised directory, on an old disk, as a router and as a new group. A member on an old or empty disk marks it as it catches up.
All 150 held transactions committed, and the job had no failure and no wrong answer. Its longest pause was 186 ms, and 261 ms in an earlier run that added no group.
A build whose router ignored its gate failed the drill at the first change. On a copy of the source with format 30 released, `waybill-formats` refused a new variant until it had a gate, and refused a changed type.

An independent check (`journal/reviews/check-of-rolling-upgrades.md`) closed three gaps, and put upgrades into the simulator.

**Not done.**

- A router reads the cluster's version from the catalog when asked, in `ddl`. The first gate on a hot path will need it cached in a lower layer.
- A new cluster of format 31 will begin at version 30, until it is finalised.
