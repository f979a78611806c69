# An error among many requests waited for an election

*2027-01-09 · transactions · fixed*

**Found by** an independent check of the listed bugs before 0.3.0, by reading.

**How it showed.** A write to more than 30 groups heard of one's failure only when every earlier group had answered.

**Cause.** Beyond 30 futures, the library's `try_join_all` reports errors in order.

**Fix.** The router uses its own throughout, and Clippy forbids the library's. It missed 0.3.0, and costs nothing that was measured.

**Test.** The unit test in `router/src/runtime/join.rs`.
