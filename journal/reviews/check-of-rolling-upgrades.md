# An independent check of rolling upgrades, and of `old-statuses`

*2027-01-08 · testing · record*

All four faults were found by reading. Their tests were written with the fixes, and not run on the code before them.

| Fault | Fix | Test |
|---|---|---|
| **A router two builds ahead opened gates that the cluster had not.** A build takes the version before its own as finalised, and a router has no directory to refuse it. A member on an empty disk likewise marked its peers, which ended the way back | A node links with nothing that is two ahead of what it requires. A joining group may not be ahead of the catalog | The greeting's table. The second half has none |
| A lost group's successor was listed, and so took routers' requests, before its build was checked | Its members are marked first | `sim/upgrade.rs` |
| A primary logged the version on a router's word that it was marked. All three disks may have been replaced since | It logs only a version that it requires itself, and so has told its peers | `shard/definitions.rs` |
| `old-statuses load` refused the right files if a view had taken the name of a collection whose documents lingered | Views give no evidence | `test_old_formats.py` |

## The simulator

`UPGRADE_SEEDS` restart each process into a next build under the usual workload and faults, while an operator keeps trying to finalise. Faults are aimed at the marking of members, and wipe and restore disks.
Even seeds add and remove groups; odd ones replace members, by nodes of the old build. Some twins follow a change stream throughout.
Marks, greetings and reports belong to the server, so the simulator has its own, and only the drill tries the real ones.

| Rule switched off | Caught by seed |
|---|--:|
| `CheckBuilds`: nothing is marked until every member speaks the version | 70000000 |
| `PassOnVersion`: a group that joins is raised | 70000019 |
| `ReplicateVersion`: the version's entry cannot roll back once it is reported | 70000226 |

Of the first 600 seeds, 70000513 failed: `addShard` called a silent member `IllegalOperation`, which tells a client not to try again. It is now `HostUnreachable`.
Of the next, 70001212 failed: finalising gave `NoSuchTransaction` if a group was removed meanwhile. The catalog now answers for that group.
The drill passed with all but that last fix: 150 held commits, no failure, no wrong answer, and a longest pause of 229 ms.

## Only read

- An old router can get a request to a marked primary through a wiped backup, in the one turn before that hears of the mark. No reply gets back, and the request is of a form that the primary must take anyway.
- After vouching for disks from before finalising, that group is back at the old version while routers' gates are open. Nothing notices; the manual now says to finalise again.
- Resume tokens are encoded by hand, so `waybill-formats` would not see a change. The drill now passes one from router to router, and holds a cursor, through each step.
- The changed test of another cluster's files is stricter than the expected failure that it replaced: it mends the checksums, which would now refuse by themselves, and asserts the message.
- A cluster of format 20 with no document and no user is always refused. The manual says what to do.
