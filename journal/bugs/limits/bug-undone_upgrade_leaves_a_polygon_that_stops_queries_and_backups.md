# An undone upgrade left a polygon that 0.3.0 could not read

*2027-01-09 · limits · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** A polygon of 30,000 vertices was indexed before `finalize`. Back on 0.3.0, queries for places got error 146 and every backup exited 1.

**Cause.** Large polygons had become cheaper, and nobody had thought of a price as part of the format.

**Fix.** Listing a document's keys also counts [what format 30 would have charged](../../decisions/risen-prices.md). If that passes its limit, a write or an index build is refused until the gate `LARGE_SHAPES` opens.
By bisection, both builds take a ring of at most 10,722 vertices, and one kind of line of at most 4,503. A plain limit on vertices would have refused shapes that 0.3.0 takes.

**Test.** `shapes_that_format_30_indexed_are_still_indexed_and_larger_ones_are_told_apart` in `crates/document/tests/cost.rs`, and the script.
