# Some shapes that 0.3.0 indexed are refused

*2027-01-09 · limits · fixed*

**Found by** the independent check of the fixes to security and geometry, 2027-01-09. It is a regression of [the fix for slow polygons](bug-one_polygon_stops_every_primary.md).

**How it showed.** 0.3.0 had indexed a polygon whose 100 holes share a vertex, and a line that runs to and fro along the equator 1,000 times. The new build gave error 146 to an update of either, a move, and a restore.

**Cause.** 0.3.0 did not count exact arithmetic. The fix counted it at four times its measured price, and charged for it at every shared vertex, needed or not.

**First fix.** Exact arithmetic costs 1.5 µs, and a shared vertex pays only for the turns that are in doubt. The polygon is indexed again, which `shapes_pay_for_their_worst_cases` tests.

**Second fix.** That left the line, each of whose edges lies along a side of every cell that its covering tries. A test of two edges now pays only for the turns that it needs, and points on the equator or the prime meridian
are decided by the library's tie-break with no long arithmetic. Other lines of the kind, as along 45° E, still cost more than 0.3.0 charged, and draw on [an allowance for risen prices](../../decisions/risen-prices.md).

**Tests.** `shapes_that_format_30_indexed_are_still_indexed_and_larger_ones_are_told_apart` in `crates/document/tests/cost.rs`. Stored keys rest on the tie-break, so `edges_in_line_cross_as_the_librarys_do` compares it with the library.
