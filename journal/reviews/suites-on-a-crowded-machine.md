# The suites on a crowded machine, after groups of five

*2027-01-08 · testing · record*

The tests on real processes ran three times, beside builds and drills on 32 cores.

| Build | Load | Failure | Cause |
|---|--:|---|---|
| `4749362c`, release | 110 | A spinning update was met twice | A second worker drafted the router's copy. Fixed |
| | | Large commits changed the primary | Long turns were taken for a slow disk. Fixed |
| | | Two expected `create` to be refused in a transaction | Outdated |
| `1e1100c6`, quick | 90 to 200 | Clients that had not logged in were closed early | The budget was split evenly among threads, though clients gather on the first. Found by reading, and fixed |
| | | A member's term read 0; a primary with workers changed | Not traced. Both passed in the next run |
| `8b7286f6`, quick | up to 900 | Five, from elections, an overloaded catalog and errors in a rolling restart | Not traced. Four passed when run again at a load of 45 |

**The fifth is a weakness that is still there.** `test_a_queue_of_costly_writers_leaves_the_primary_time_to_lead` failed again at 45. With ten copies on eight cores it failed in two of five runs,
and in one of five on a build from before these changes. The primary's thread ran for over a second without turning, while 40 writes queued for one document. Our guess is that a filter's cost is not charged when its write then waits. [That was wrong](../decisions/one-budget-a-turn.md).

**The sabotage test failed once.** With `ConfirmByPresentBackup` off, the script `replaced_backup` gives its wrong answer at only 6 of 12 nearby timings, and a change elsewhere had moved it to the other half.
The script is unchanged. The test now tries up to twenty starts, and demands that the one which catches the rule passes with it on. An independent check found that as strict.

**Claiming from three replicas gave a wrong answer.** With three groups of five lost, 12 of 60 committed transactions were called aborted. With all five asked, none is.

**Afterwards**, at a load of 30 to 45, the release build of `8b7286f6` passed all 1,363 tests. Two new seeds of the promises held on it, each for five minutes of kills, pauses, reboots, and old and empty disks:
81220 on groups of three with 17 faults, and 81221 on groups of five with 46. They do not replace [the three seeds that failed](promises-with-archives-folds-and-five.md).
