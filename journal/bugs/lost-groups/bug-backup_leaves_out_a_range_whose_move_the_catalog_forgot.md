# A backup left out a range whose move the catalog had forgotten

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09. Every backup exited 0 with 150 of 200 documents.

**Cause.** A backup keeps of each group's documents those that the catalog gives it, and checks no version.

**Fix.** The catalog takes the move back, by [the reconciliation](../../decisions/reconciling-after-a-vouching.md), which has the costs and what failed. A backup picks its time only after that, and fails if its time is earlier.

**Tests.** `tests/bugs/backup_leaves_out_a_range_whose_move_the_catalog_forgot.py`, and `a_catalog_takes_back_a_move_that_it_forgot` in `crates/router/tests/router/vouching.rs`.
