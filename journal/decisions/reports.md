# Windows, percentiles and the other stages of reports

*2027-01-08 · operations · current*

Applications' reports failed with 238 on `$setWindowFields`, `$percentile`, `$bucketAuto`, `$densify`, `$fill` and `$redact`.
Their rules were learned by asking MongoDB 8.3 about 400 questions, and then by comparing 4,000 random pipelines.

## Sliding windows

| Option | Verdict |
|---|---|
| Summarise each window afresh | Quadratic. Not built |
| Add on entry and subtract on exit | Not built. It needs counts of NaNs, infinities and each type, and 1e300 leaves an error behind for good. 8.3 shows it: a covariance stays a decimal after the decimal has left |
| Two stacks of totals | Chosen. Three combinations a row, no subtraction, and one `then` serves sums, deviations, covariances and integrals. Its cost is one step that walks the whole window |

Extremes and sets use a B-tree. Percentiles use a sorted list in pieces of up to 2,048, since one list makes each insert move half
the window. `cost.rs` holds a window of 4,000 to less than twice the work of one of 3.

A window that reaches to its partition's end is the common "share of the total". Its documents wait in a `Sorter`, so that they can spill.

## Percentiles of groups

MongoDB keeps a t-digest. Keeping every number is exact, but would fail at the 100 MiB of one group. So numbers are kept whole up to
32,768, and then halved level by level, as Munro and Paterson do. That merges across groups and spills as any accumulator does,
and needs no randomness. On a million values the rank is within 0.02%.

## Rough timings

A machine with a load of 100 on 32 cores, so these show only large gaps. Waybill is the `quick` build on two groups; MongoDB is one
server with its classic engine. Small is 100 documents, in ms of the best of 30. Large is 200,000, in ms of CPU, once.

| | Small: MongoDB | Waybill | Large: MongoDB | Waybill's router, at first | Now | Its primaries |
|---|--:|--:|--:|--:|--:|--:|
| `$rank` | 0.7 | 1.2 | 2,730 | 990 | 820 | 370 |
| Running `$sum` | 1.3 | 1.5 | 2,140 | 940 | 880 | 380 |
| `$avg` of 1,000 | 0.8 | 0.9 | 2,240 | 870 | 980 | 400 |
| `$max` over a range | 0.8 | 1.7 | 2,960 | 1,290 | 1,210 | 380 |
| `$median` of 1,000 | 0.9 | 1.6 | 2,560 | 1,070 | 870 | 310 |
| `$sum` of the partition | 1.7 | 2.3 | 2,730 | 2,590 | 1,120 | 410 |
| `$fill`, linear | 0.9 | 1.5 | 840 | 1,190 | 580 | 310 |
| `$median` in `$group` | 0.5 | 1.0 | 340 | 50 | 40 | 350 |
| `$bucketAuto` | 0.5 | 1.2 | 1,150 | 2,340 | 810 | 400 |
| `$densify` | 1.0 | 1.3 | 1,100 | 760 | 630 | 280 |
| `$redact` | 0.5 | 0.8 | 320 | 20 | 20 | 490 |
| `$sampleRate` | 0.6 | 0.7 | 90 | 30 | 10 | 330 |

The worst gap in time was `$bucketAuto`. It and whole-partition windows use the `Sorter` as a queue that can spill, and its heap made them pay
log n cache misses a document for an order that they had already. Entries that arrive in order now bypass the heap.
The same build also kept 24 bytes of each key in its entry. By itself, on a sort of random keys, that gave 990 against 890 ms, which is noise here, so it was taken out.
`$sampleRate` costs little more than the scan, which is the gap that is left.

## Wrong guesses, and MongoDB's faults

- `$shift`'s default also stands for a missing value, not only for a row beyond the partition.
- A range's `current` leaves out ties. `$bucketAuto` feeds its accumulators in the order of arrival, not of value.
- Two filled fields came in the "wrong" order, and the guess was a hash table. It was the place that an earlier `$set` of a missing value had kept, so windows now fill holes.
- MongoDB's R40 lacks 335, and its R80 is the odd half of the standard's, with 575 for 580. Those are copied, since they decide a report's boundaries.
- Not copied: 8.3's `$densify` with partitions and `full` added a document that was there already, and its `$group` gives 2.2e-308 as the 100th percentile of negative numbers.

## Joins to views

A join opens its collection only when it first needs it, which may be in a later batch, when the pipeline can no longer start again. So
trying it as a collection first, as a direct read does, would not work. Rewriting the stage would not either: `$graphLookup` has no
pipeline to put the view's stages in. The router resolves each joined name before it starts, unless that is cached as a collection, and the
pipeline puts a view's stages in front wherever it opens that name. MongoDB refuses views that join each other in a cycle when
they are defined. Here reading one fails, at the limit on nesting.
