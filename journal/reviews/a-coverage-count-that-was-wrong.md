# A coverage count that was wrong

*2027-01-05 · testing · record*

**How it showed.** The chaos drill with `--reshape` failed `enough-exercised`, with `commits_across_groups` at 0, where 50 are needed.

**Cause.** The test was wrong, not the system. It judged every commit by where its lists were at the *end* of the run. Random moves had
left them all in g0, which says nothing of where they were before.

**The first replacement** noted the placement before each round, and judged a commit by the nearest note.

**An independent check** agreed that the old count was wrong, and that the limit, the seed, the faults and runs without `--reshape` were
unchanged. But it found the replacement less strict. The first note is taken just after the lists have been spread over the groups, so it
always has them apart, and it stood for half of a round, some six seconds. A run whose lists came together in its first second, and stayed so,
could have passed. The old count would rightly have failed it.

**Now** the placement is noted about once a second, by a thread of its own, so the rounds are timed as they were at first
(`drills/chaos/reshaping/placements.py`). A commit counts only if its lists were apart in the last note before it, the first after it, and any between.
`test_a_commit_crossed_groups_only_if_its_lists_were_apart_before_and_after` failed with the first replacement. The run that `make test` makes was
made three times on a crowded machine. All passed, with 256, 190 and 162 such commits.

**What is left.** Ranges that meet and part again between two notes go unseen. Each note makes one router read that collection's catalog entry
again. This second replacement has been [checked too](changed-tests.md).
