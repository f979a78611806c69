# Geospatial, text and wildcard indexes

*2027-01-08 · indexes · current*

**Problem.** One such index stopped a Spring service from starting. They had to work with pages that resume on any primary, transactions' own writes and merges in routers.

Each is an ordinary multikey index whose keys end in a *tail*: a cell, a term, or a path and its value. The filter alone decides a match, so prepared writes, retests and moves needed no change.

## Who tells a filter about its index

`$text` needs its index's weights and language. The first version had the router write them in from its route. It failed the first test with two routers:
a read that meets a later version is resent as it is. Now the group does it. Only what lasts as long as the collection may come from a route.

## Scores and distances

A channel for metadata beside each document would have touched every stage, the sorter and the spill files. Instead a group adds a hidden field to each match, and `$meta` is rewritten
as a path to it. Nothing is measured again in the router, and a sort by score with a limit is pushed down like any other.

## `$near`

| Option | |
|---|---|
| Sort every match | Right, and the fallback. It reads the whole collection for the nearest ten |
| Rings driven by the router | A round trip to every group for each ring. Not built |
| **Rings in the group**, with the ring in the bookmark | The router merges ordered pages as usual |

A ring's radius is found by halving, counting entries and reading no document. From far outside three clusters of 2,000 points, the nearest five took 2,503 documents on five groups;
MongoDB read all 6,000. A bookmark holds 128 KiB of waiting matches, so very many documents at one distance are read again for each such batch.

## Geometry

`s2` 0.2 has no polygons, and `geo` is planar, so it is `s2rst`. Its tests of two polygons overlook some crossings. One case in 1,000 random commands showed it, and we blamed holes,
wrongly. A denser comparison had 33 differences from MongoDB beside its 9,508 matches, with and without holes. `geo/outline.rs` now uses only its exact tests of edges and points: none differs.
On a grid, where shapes touch, we match everything that MongoDB does, and more of those that only touch.
Sines come from `libm`, since a stored cell must not depend on the machine.

## Text

Keys hold no score, so an edit rewrites only the terms that it changes. The price is that ranking reads each match. A word is stemmed only if its first letter is that of a term sought.
Two things that we remembered of MongoDB's scoring were wrong, and the differential test said so. It also tests negated words against stop words.

## Timings

Median ms, from `python -m benchmarks.special_indexes`, on a shared and busy machine, with the `quick` build. MongoDB 8.3 is one unreplicated process with no router; Waybill is a router and a group of three.

| | 2,000 documents: MongoDB | Waybill | 200,000: MongoDB | Waybill |
|---|--:|--:|--:|--:|
| build a collated index | 36.44 | 41.44 | 515.20 | 2,933.83 |
| build a 2dsphere index | 29.99 | 41.25 | 815.95 | 2,932.11 |
| build a text index | 142.19 | 188.52 | 13,739.32 | 15,655.28 |
| build a wildcard index | 47.31 | 75.65 | 4,729.85 | 6,289.46 |
| one by a collated index | 0.44 | 0.47 | 0.53 | 0.61 |
| first 10 by a collation, no index | 3.33 | 5.40 | 174.71 | 421.96 |
| nearest 10 | 1.78 | 2.08 | 1.78 | 2.08 |
| nearest 1,000 by $geoNear | 15.86 | 28.02 | 29.13 | 31.43 |
| count within a polygon | 1.61 | 1.32 | 7.69 | 9.13 |
| a rare word | 0.53 | 0.56 | 1.78 | 1.71 |
| count a common word | 1.61 | 1.83 | 76.18 | 107.93 |
| best 10 for two common words | 3.43 | 5.65 | 250.99 | 320.60 |
| a wildcard path | 0.38 | 0.53 | 0.84 | 0.93 |

`breadth/features.go` later timed 36 kinds of work with these features, reports, capped collections and time series, on 40,000 documents. The machine was busy: between two runs MongoDB's own times moved by up to four times.

| Time over MongoDB's | One group and a replica set: first run | Second | Two groups and two shards |
|---|--:|--:|--:|
| Geometric mean | 0.86 | 1.18 | 0.61 |
| A sorted page by a wildcard path | 5.02 (10.3 ms) | 1.34 (0.76 ms) | 0.49 |
| A scan of a capped collection | 1.70 (5.6 ms) | 6.41 (6.2 ms) | 1.12 |
| The nearest ten | 1.96 | 2.59 | 0.79 |
| A sort by a collation | 1.84 | 2.50 | 1.41 |

Between those runs a wildcard index began to give a sort. Tracking which paths have had arrays would be state without a bound, so a first page seeks the path's array entries, and is ordered if there are none.
The profiles of the other three are flat. A capped scan fetches each document through the index of positions.

So it is near the hard peer, and mostly behind it. The profiles are flat. What is left: counting a word from its entries alone, and building an index from sorted runs.
