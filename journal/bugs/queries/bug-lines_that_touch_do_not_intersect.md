# A line that ended on another did not intersect it

*2027-01-09 · queries · fixed*

**Found by** the independent check of queries, 2027-01-09.

**How it showed.** A main road's `$geoIntersects` found about half of the side roads that end on it.

**Cause.** Two lines were tested exactly, so the last bit of a sine decided. Every other pair of shapes gets a centimetre.

**Fix.** Lines that do not cross also meet if a vertex of either is within that centimetre of the other. That is up to three times the work for lines that do not meet. Stored keys are unchanged.

**Test.** `test_a_line_that_ends_on_another_intersects_it`, from both sides, with and without an index, and on the edges of cells.
