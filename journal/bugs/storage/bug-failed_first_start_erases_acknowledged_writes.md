# A first start that failed erased acknowledged writes

*2027-01-05 · storage · fixed*

**How it showed.** An application wrote as soon as the first group had been added. A later group stalled, and `cluster up` failed and
deleted every data directory.

**The cause.** It erased a failed first start on the ground that nobody had been given the address, but the port is known in advance.

**The fix.** A first start now starts the routers only once every group has formed. It erases only if it fails before that, when no client can
have been answered. After that it stops what it started, keeps everything and says so, and the next `cluster up` finishes the job.

**Test.** `test_a_first_start_that_fails_keeps_what_was_acknowledged`.

**The cost.** A first start waits for its routers after its nodes, and not beside them. That was not measured.

**An independent check** ran the script and read the fix, and found nothing. It staged nothing else.

**A second** found that the `cluster up` which finishes a first start ran the routers while its file still called the groups new. If that one died too, after a client had written, emptied
members were later started as founders, and a group that had lost its data served as an empty one. It now waits for the groups first, as the first start does.
`test_emptied_members_count_as_lost_once_a_repeated_first_start_has_run_a_router` failed without that.
A third read that against a failure of the repeated start, which erases nothing, and an interrupted `add-group`, and found nothing.
