# An index misses shapes that are millimetres apart across a cell's edge

*2027-01-09 · indexes · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09. It is a regression of a fix since 0.3.0.

**How it showed.** Shapes 2 mm apart across a cell's edge (Greenwich, the equator) intersect in a scan, and not through a 2dsphere index.

**Cause.** Matching allows TOLERANCE (geo/path.rs), and the covering of the query's shape does not.

**Fix.** A query's lines and polygons are covered by cells that have a margin of a few centimetres (`geo/vicinity.rs`). Stored keys are unchanged.
Measuring each vertex's distance to each side was weighed, and would have doubled the price of a large shape. Moving the four corners outwards costs no more than before.

**Test.** `an_index_finds_whatever_touches_across_the_corner_of_a_cell`.
