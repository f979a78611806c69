# A tailable cursor that was opened empty skipped documents

*2027-01-09 · queries · fixed*

Found by the independent check of streams, 2027-01-09.

**How it showed.** Twenty documents went into an empty collection that holds five. A cursor that had been open all along gave the last five, and no error.

**Cause.** A cursor knows that it has missed nothing by meeting its last document again. One that had read none assumed so.

**Fix.** A position is now odd only if its document found the collection empty, and such a cursor fails with 136 unless its first is odd. Any position is valid to the last release, so groups need no gate; routers trust the bit from `FIRST_POSITIONS` on.
A cursor also fails if its name has become another collection's. Reading the collection at the time of the first position was rejected: it would fail sound cursors after five minutes.

**A sibling.** Restored positions may be ahead of the clock, and the next was then the last plus one. If the last had been deleted, a new document got its position, and a cursor took it for the one that it had read.
Such a position is now the clock's reading plus whole seconds, so it repeats only if the nanoseconds do.

**Tests.** `test_a_cursor_that_was_opened_empty_skips_nothing` and the one after it, in `tests/test_capped.py`.
