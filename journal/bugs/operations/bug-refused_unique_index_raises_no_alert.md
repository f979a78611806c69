# A refused unique index raised no alert

*2027-01-10 · operations · fixed*

**Found by** an independent check, 2027-01-10.

**How it showed.** A unique index without the shard key was refused with MongoDB's code, 67. Only code 238 counted as a refused feature, though this is the runbook's own example.

**Fix.** It keeps its code, and counts as `a unique index across shards`.

**Test.** The test of refused features in `tests/test_watching.py`.
