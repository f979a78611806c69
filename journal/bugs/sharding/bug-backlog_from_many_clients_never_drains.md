# A backlog from many clients never drained

*2027-01-09 · sharding · open*

**Found by** the independent check of overload, 2027-01-09. The script (`journal/bugs/tests/bugs/backlog_from_many_clients_never_drains.py`) doubles a group's load for ten seconds, from 11,800 clients.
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

**Fix.** [The queue waits in the routers](../../decisions/backpressure.md), whose page has the results and the costs.

**Beside a resync.** The drill `long-partition` ran on one group, with `--cut-s 8 --burst 1000 --ballast-mib 768 --log-retention-mib 128`, and a load average of about 60. Each row is one run. The last two ran at the same time, on the same cores.

| Build | Cores | Writes a second | Throughput kept in the resync | A move's p99 before it; during it |
|---|---|--:|--:|---|
| After | 2 | 1,167 | 98% | 0.09 s; 0.14 s |
| After | 2 | 1,900 | 113% | 2.5 s; 8.2 s. It was behind before the resync began, and caught up |
| Before | 2 | 1,900 | 100% | 0.13 s; 0.35 s |
| After | 4, shared | 1,700 | 100% | 0.27 s; 0.69 s. Over the whole run it was 22 s, and nothing failed |
| Before | 4, shared | 1,700 | The drill failed, with 1,539 errors | It fell over 150 s behind, and gained only once it had the cores to itself |

So the resync did not starve live traffic in any run that gave figures, and the new build recovered where the old did not. The second and third rows ran minutes apart on a noisy machine, and do not compare the builds.
A resync still copies at a fixed pace, and does not slow down for a group that is behind.

**Tests.** `crates/router/tests/router/backlogs.rs` counts what waits in the primary, and who passes whom.

**Reopened,** 2027-01-09. On the release build of 481c09dc the script showed twice: beside other runs, and then alone. Alone, the group could serve 22,072 writes a second. 26 s after the burst it was serving 14,167 of the 14,788 sent, and owed 178,890. That was not traced.

**With [the gate](../../decisions/the-gate.md),** 2027-01-10, the script passed four times of four, on a `quick` build and ten cores of a crowded machine. It stays open until ten runs in a row end owing under two seconds' writes.

| Capacity, writes a second | Served in the burst | Seconds' writes owed at the end |
|--:|--:|--:|
| 9,317 (the first version) | 93% | 0.2 |
| 10,797 | 75% | 2.3 |
| 9,109 | 84% | 0.2 |
| 9,516 | 83% | 2.1 |

**With [the ramp, and more delay for a long line](../../decisions/a-gate-for-rushes-and-jitter.md),** on a `quick` build and eight cores, it passed four times of seven, so it stays open. The first two rows are of an earlier ramp.
Compilers and tests shared those cores during the last three runs, so those may say nothing of the gate. They were not repeated.

| Capacity, writes a second | Served in the burst | Seconds' writes owed at the end |
|--:|--:|--:|
| 7,747 | 82% | 2.9 |
| 9,118 | 87% | 0.2 |
| 8,635 | 88% | 0.2 |
| 8,300 | 83% | 0.2 |
| About 7,800 | It could not tell: a third was unserved before the burst | |
| 4,704 | 50% | 20 |
| About 5,000 | It could not tell: a tenth was unserved before the burst | |

**On 32 quiet cores,** [the release build of 85e5569d](../../decisions/five-trials-for-a-full-primary.md) passed three times of three. It served 91 to 95% in the burst, and ended owing 2.9, 0.4 and 0.1 seconds' writes. Ten runs have not been made, so it stays open.
