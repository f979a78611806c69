# Choosing indexes, and figures that cost little

*2027-01-04 · indexes · current*

**Problem.** `{$or: [{b: 1}, {c: 2}]}` scanned the collection although both fields had indexes. MongoDB scans each and
remembers which documents it has given. A group keeps no cursor, so it has nowhere to remember them: the next page may be
served by another primary.

**Choice.** A document belongs to the first branch that it matches. Each branch's scan tests the earlier branches, and
skips the document if one holds. The bookmark gains only the number of the branch. The price is that a document which
matches two branches is read twice. On 150,000 documents that query now examines 344, where it examined 150,000. A test
compares random `$or`s with scans, inside a transaction that keeps changing the indexed fields.

**Two indexes that both fit.** With equalities on `status` and on `customer`, the older index won, however many documents had
that status. Statistics would need upkeep on every write, and MongoDB's trial runs need a cache to pay for them. A group now
counts each index's entries in rounds of 16, 64, 256 and 1,024, reading no document, and the bookmark names the winner for
later pages. A query that only one index fits pays nothing. In the test, a query examines 250 documents, of the 3,000
that the older index holds for it.

**`explain`** used to run every query to its end and guess the stages in the router. Groups now describe the plan that they
ran, and stop at the limit.

**Sizes.** Reading a collection gives exact figures, but a monitor that calls `dbStats` every few seconds would then read
the whole database for ever. The balancer's tallies are free, but at first [counted a moving range twice](../bugs/queries/bug-coll_stats_counts_a_moving_range_twice.md) and
[drifted in an election](same-answers.md#sizes). So collections of up to 100,000 documents and 128 MiB are read, and larger
ones are tallied: `collStats` on 150,000 documents took 2 ms. Storage sizes are RocksDB's estimates, but for a range of up
to 100 rows, which is added up.
