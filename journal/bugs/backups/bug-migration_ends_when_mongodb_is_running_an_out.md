# A migration ended while MongoDB was running a `$out`

*2027-01-09 · backups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** It exited 1, since the target refused the option `temp`.

**Cause.** It took MongoDB's temporary collection for one to carry.

**Fix.** Temporary collections are left out. The rename that ends a `$out` has its target copied again, as before.

**Test.** The script, which `make test` runs.
