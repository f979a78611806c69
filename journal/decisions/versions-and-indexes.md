# Versions as deltas, and index entries without versions

*2027-01-04 · storage · current*

**Problem.** Two writes in three change a few bytes of a 3.3 KB document. Stored whole, 70,000 writes a second are
about 200 MB/s of new versions, before three copies, the log, flushes and compactions multiply it.

**Options for documents.**

1. *The latest version in place, history in memory.* Reads are a plain `Get`. But history would die with the primary,
   and with it every cursor and snapshot, and long reads would be bounded by memory.
2. *Whole versions under `(key, time)`.* Simple, and the cost above.
3. *Deltas under `(key, time)`, with a whole version after every 16.* The primary has the old document in hand, so it
   computes the delta; backups store it without reading anything.

**Chosen: 3**, with a cache of latest versions on the primary so that a busy document is never rebuilt. Setting
`deltas_max` to 0 gives option 2, which [was measured](whole-or-deltas.md) and lost.
A delta is found field by field and into nested documents, because a common prefix
and suffix miss the usual case: a status near the start and an array at the end, with the bulk in between.

**Clean-up** is a compaction filter: beneath a whole version at or below the horizon, everything goes. It costs no log
entries. A filter sees only some of a key's files, so it cannot drop a deletion marker without older versions
reappearing; the primary logs those removals from a queue, and a store [leaves a long past to the filter](long-pasts.md). The first plan was to log a delete for each version. That
is wrong, since members compact at different times and the primary's list would be short for a backup.

**Index entries** with versions would need a marker for every key that a document loses, and scans change an indexed
field. So an entry has no versions: it is "live" or "dead since t", it only says that the document *may* have the key,
and the reader checks the document, which it must fetch anyway. Gaining or losing a key is one blind write, and the
filter drops dead entries with no state. The price is that no query is answered from an index alone.

**Found by the test against a plain map.** Deletions at exactly the horizon were never removed; and an outcome that
nobody had told the group to forget held the horizon back, though only a prepare needs to.
