# Tools waited ten seconds for a first router that hung

*2027-01-10 · backups · fixed*

**Found by** [the check of the standby](../../reviews/check-of-the-standby.md), 2027-01-10: `promote` took 10.0 s in two of eight runs with a paused router.

**Cause.** At their first contact the tools tried a URI's hosts in order, for ten seconds each. With the standby's first router paused a promotion took 10.1 s, and with its second 0.1 s.
The source's first router was worse: `promote` gives a source 3 s to answer, so it went on as after a loss, with a warning, though the source could have been drained.

**Fix.** Each host has a second's head start, and then the next is tried beside it. To try all at once would log in to every router for nothing, and would not prefer the first.

**Test.** `test_a_source_whose_first_router_hangs_is_still_stopped_and_drained`, in `tests/test_standby.py`.
