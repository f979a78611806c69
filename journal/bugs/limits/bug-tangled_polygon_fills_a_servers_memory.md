# A tangled polygon filled a server's memory

*2027-01-09 · limits · fixed*

**Found by** the independent check of queries, 2027-01-09.

**How it showed.** A `find` of 70 KiB, whose polygon crossed itself everywhere, took up to 1.3 GiB before it was refused.

**Cause.** The library gathers every pair of edges that cross before it reports the first.

**Fix.** [Polygons are checked here now](bug-one_polygon_stops_every_primary.md), and the check ends at the first crossing. That page has the cost.

**Test.** `shapes_pay_for_their_worst_cases` in `crates/document/tests/cost.rs`, and the bug's script, which measures the memory.
