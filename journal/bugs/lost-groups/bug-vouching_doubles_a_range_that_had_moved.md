# A vouching doubled a range that had moved

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09. A query gave 150 of 100 documents, and deleted ones came back with a move.

**Cause.** A donor began a sweep only in a handover, and this one had forgotten its handover.

**Fix.** Any definition that takes keys from a vouched group begins one. Counts scan meanwhile. See [the reconciliation](../../decisions/reconciling-after-a-vouching.md), which has the costs and what failed.

**Tests.** `tests/bugs/vouching_doubles_a_range_that_had_moved.py`, and `a_range_whose_donor_forgot_the_move_is_seen_once` in `crates/router/tests/router/vouching.rs`.
