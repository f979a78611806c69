# One polygon stopped every primary

*2027-01-09 · limits · fixed*

**Found by** the independent check of queries, 2027-01-09.

**How it showed.** A valid polygon of 6,003 vertices had long edges that lay very close together. Indexing it held a primary for minutes, and then each successor, also after a restart.

**Cause.** The library's check of a polygon cannot be interrupted, so it was paid for beforehand, at a nanosecond for each pair of edges. A pair that is nearly in line needs exact arithmetic, at about 10 µs.
Reading the library showed more of the kind: building its index, nesting holes, and testing a cell, which was charged 1 ns a vertex and makes four tests of each edge.

**Options.**

| Option | Result |
|---|---|
| Charge every pair at its worst | A polygon could have about 250 vertices |
| Run the library on another thread | A core has none, and the thread would still be lost for minutes |
| Estimate the doubtful pairs, and then call the library | It takes the same search as the check itself, and bounds only that one call |
| **Keep the loops here, and ask the library only about two edges at a time** | Chosen |

**Fix.** `document/src/geo/path.rs` and `polygon.rs` replace the library's loops and polygons. Each step charges for itself, so the budget stops any of them, in a filter, a validator, a partial index or a build.
Edges are passed over 32 at a time by a ball around them, and then by the side of a plane that their ends are on. The bound on that test's rounding is taken term by term, so it decides this polygon without exact arithmetic,
and the polygon is simply indexed. What remains in doubt goes to the library, at 1.5 µs for each three points.

A first version still asked the library to confirm each crossing, and ran out of budget on this polygon: each test of a point crossed 6,000 edges that were nearly in line with it.

Stored keys rest on which cells a polygon touches. `polygons_answer_as_the_librarys_do` compares that, and validity, with the library on 60,000 polygons drawn on coarse grids.

**Cost.** A test of a point looks at every 32nd edge, where the library had an index. Parsing is cheaper: a ring of 10,000 vertices takes 17 million units, where it was charged 130 million. So the limit rose from under 15,000 vertices to about 50,000.

**Test.** `shapes_pay_for_their_worst_cases` in `crates/document/tests/cost.rs`.
