# With a slow store, the archiver never looked for its base again

*2027-01-09 · backups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** At 100 ms a read, a lost chunk of the base brought no `GAP`.

**Cause.** A round ended only when it had passed the newest segment, and segments came faster than it looked.

**Fix.** A round ends at the segment that was newest when it began. With such a store each round is longer than the last, until the next base.

**Test.** The script, which `make test` runs.
