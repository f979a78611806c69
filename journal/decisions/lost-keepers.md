# Writes whose keepers are all down

*2027-01-04 · indexes · current*

**Problem.** An entry of a [global index](global-indexes.md) had two keepers. If both lacked a primary, writes of its value
waited, even in a healthy group. Before there were global indexes such a write needed only its own group, so
[promise 5](../../docs/reference/guarantees.md) had grown weaker. With two of eight groups stopped, inserts in the other six timed out.

**We gave each value a third keeper.** No two groups can now hold up a write in a third. Three neighbours still can, and
no design that spares groups can do away with that case. The options below were reasoned about, and only the last was built.

## Why some case must remain

Say that a query hears only from the groups in a set *Q*, and that a write in a group *G*, outside *Q*, is acknowledged while
every group in *Q* is silent. Silent groups may be dead. They may also be well, and cut off from the writer but not from the
reader's router. In that case nothing that the reader hears is any different for the write having happened. Its query begins
after the acknowledgement and misses the document, which breaks promise 3.

So if writes are to outlast any *f* silent groups, each query must hear from at least *f* + 1. For writes to need nothing
but their own group, each query must ask every group, which is what the index is there to avoid.

## What else we considered

- *The document's own group records that the index is incomplete.* A query does not ask that group, since no entry leads there.
- *Take the index out of service in the catalog.* A router with the old route learns of that only from a group that has been told,
  and the keepers could not be told. Asking the catalog on each query makes it a third keeper, and the same one for every value.
  It would also send the queries for every other value to every group, the dead ones included.
- *Give keepers leases, and write once they have run out.* A lease in cluster time protects snapshots but not fresh reads: keepers
  and a reader whose clocks are behind still think it good. A lease in real time would do, but a paused machine's clock may stop. No
  right answer depends on a clock today, and we would not trade promise 3 for promise 5.
- *Tell every router instead.* A dead router cannot be told from one that is cut off along with the keepers.
- *Mark every other group, since a query nearly always goes on to one.* That costs a query nothing. But any third silent group,
  wherever it is, stops the marking; and the marks need a repair of their own.
- *A third keeper.* It adds no state and no new step, and only three particular groups together can stop a write.

## The price

A query asks three keepers where it asked two: 26 requests at most for a page of 20 where there were 25, and 4 for a single
document where there were 3. It also waits for an election in any of the three. A write still posts once, and an entry is stored once.

The script `lost_keepers` tells the story, and the simulator catches a query that leaves out the third keeper.
