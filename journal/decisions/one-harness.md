# One harness, and still two checkers

*2027-01-08 · testing · current*

**Problem.** `tests/harness.py`, `tests/bugs/_cluster.py` and `drills/cluster.py` each ran `waybill cluster`, read its status, found a primary and waited. They had drifted:
of two members that both claimed to lead, the scripts of bugs took the first, and the others the higher term.

**Chosen.** `drills/launcher.py` has each of those once. The three keep a small class each, since their checks differ on purpose. A test fails if a process dies, or if a signal finds nobody.
A drill expects both. A script of a bug has no time limit but its runner's.

**Not done: one type for a process.** Drills use a dataclass, and tests and scripts the status's own entries. Changing that means editing several hundred lines of fault tests, for no new check.
A few benchmarks still start their own clusters.

**Checked** with the release build of `8b7286f6`, once each:

| Run | Result |
|---|---|
| 25 pytest files | 360 of 361 passed. `test_a_page_of_a_common_value_asks_few_groups` met a router that explained by a stale route, which `2a68f7b1` fixes |
| The 211 scripts of bugs that need no 24 GiB | The four open bugs showed, and 206 were gone. One could not tell in a copy of the tree without Node's driver, and was gone with it |
| The drills `coordinator-loss`, `chaos` and `power-cut`, shortened | Passed |

## What only the chaos drill checks

It was to be folded into `drills/promises`. This compares their lists of faults and rules; nothing was run for it. All of these would have to move first.

| | Only in `drills/chaos` |
|---|---|
| Disks | Losing unsynced writes at a reboot; disks that stall, or fail every call; garbage, zeros, truncation and deleted files. The other has flipped bytes, and full, old and empty disks |
| Network | Delay with reordering; links that lose some packets |
| Grey failures | Members that are slow or starved |
| Reshaping | `no-orphans`, by the groups' own counts and indexes; `unnoticed`, that planned changes give a default driver no error |
| The last audit | It follows a power loss of everything |
| The driver | pymongo, where the other uses Go's |

They were also written apart, so a mistake in one's graph of dependencies is unlikely to be in the other's.
