# Recording that was always on stopped after a vouching

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of clients, 2027-01-09. There was no history until somebody opened a stream.

**Cause.** A vouching ends a group's history, and only a stream or a change of settings began another.

**Fix.** So does [the reconciliation](../../decisions/reconciling-after-a-vouching.md), which has the costs and what failed.

**Tests.** `tests/bugs/always_on_recording_stops_after_vouching.py`, and `recording_that_is_always_on_begins_again_after_a_vouching` in `crates/router/tests/router/streams.rs`.
