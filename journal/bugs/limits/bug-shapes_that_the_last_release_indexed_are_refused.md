# Some shapes that 0.3.0 indexed are refused

*2027-01-09 · limits · open*

**Found by** the independent check of the fixes to security and geometry, 2027-01-09. It is a regression of [the fix for slow polygons](bug-one_polygon_stops_every_primary.md).

**How it showed.** 0.3.0 had indexed a polygon whose 100 holes share a vertex, and a line that runs to and fro along the equator 1,000 times. The new build gave error 146 to an update of either, a move, and a restore.

**Cause.** 0.3.0 did not count exact arithmetic. The fix counted it at four times its measured price, and charged for it at every shared vertex, needed or not.

**Fixed so far.** Exact arithmetic costs 1.5 µs, and a shared vertex pays only for the turns that are in doubt. The polygon is indexed again, which `shapes_pay_for_their_worst_cases` tests.

**Still open.** Every edge of that line lies along a side of each cell that its covering tries, so the work is real, and it still passes the budget. Such a document can be deleted, and dropping the index frees it.
The fix stays, since the old bug stopped a group for good. Not tried: deciding exactly collinear edges by the library's tie-break without long arithmetic, and letting an update that leaves the shape alone keep its keys.
