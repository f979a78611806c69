# A cluster never started after a shrink by `--uri`

*2027-01-09 · operations · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** Every `cluster up` exited 1, and stopped all that it had started.

**Cause.** The launcher still listed the two removed members, and took their exit for the failure of the whole start.

**Fix.** It warns of a fourth or fifth member that exits, and goes on.

**Test.** The script, which `make test` runs.
