# An index misses shapes that are millimetres apart across a cell's edge

*2027-01-09 · indexes · open*

**Found by** the independent check of the fixes to queries, 2027-01-09. It is a regression of a fix since 0.3.0.

**How it showed.** Shapes 2 mm apart across a cell's edge (Greenwich, the equator) intersect in a scan, and not through a 2dsphere index.

**Cause.** Matching allows TOLERANCE (geo/path.rs), and the covering of the query's shape does not.

**Fix.** None has been tried yet.

**Test.** [The script](../../../tests/bugs/index_misses_lines_that_touch_across_a_cells_edge.py), as an expected failure.
