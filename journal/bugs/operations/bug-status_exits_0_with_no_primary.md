# `cluster status` exited 0 while a group had no primary

*2027-01-10 · operations · fixed*

**Found by** an independent check. A script that ran it as a health check saw nothing wrong.

**Fix.** It exits 3 if some group has no primary, has no room for writes, or is refused by routers. 1 still means that it could not ask. With `--json` it exits 0 whatever it finds, since scripts read that when processes are dead, and judge for themselves.

**Test.** `Cluster.verdict`, in the harness, holds the code to the words wherever a test reads them.
