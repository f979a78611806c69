# A token from a lost history skipped writes after a vouching

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of clients, 2027-01-09. With cluster time ahead of the wall clock, old disks took it back. A later token got no error, and its stream missed new writes.

**Cause.** Only its time told that a token was from before the new history.

**Fix.** A token's cluster number now names the history, and changes before a vouched group records again (`router/src/changes/eras.rs`). Refusing tokens from the future would have worked only until time caught up. Opening a stream costs one more read of the catalog. It waits for format 31, and a bare `startAtOperationTime` still cannot tell.

**Tests.** `tests/bugs/token_from_lost_history_skips_writes_after_vouching.py`, and `even_if_cluster_time_has_gone_back_with_it` in `crates/router/tests/router/streams.rs`.
