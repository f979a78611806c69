# A restart was refused once a mark had been deleted

*2027-01-09 · operations · fixed*

**Found by** the independent check of the fixes to the launcher, 2027-01-09. No release had it.

**How it showed.** After something had cleared `/dev/shm`, `cluster restart` said that a sound node would not come back.

**Cause.** The new `node --check` told a wrong `--member` by the mark of that name not being locked. A deleted mark looked the same, though a node starts well without one.

**Fix.** It reads the mark's name from the running node's open files, where a deleted one still shows.

**Cost.** A look at each process's open files.

**Test.** The end of `test_a_check_refuses_what_no_node_would_start_with`.
