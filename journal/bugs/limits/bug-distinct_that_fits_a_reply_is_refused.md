# A `distinct` that fitted a reply was refused

*2027-01-09 · limits · fixed*

**Found by** the independent check of the second fixes, 2027-01-09.

**How it showed.** One of just under 16 MiB got error 17217.

**Cause.** Each item was counted as if its place had seven digits.

**Fix.** It is counted by its own place.

**Test.** The script, which `make test` runs.
