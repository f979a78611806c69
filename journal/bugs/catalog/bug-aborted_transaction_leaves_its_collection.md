# An aborted transaction left its collection behind

*2027-01-05 · catalog · fixed*

**How it showed.** A transaction inserted into a collection that did not exist, and aborted. The collection stayed. It was listed, and
`create` with options, a view or a rename could not take its name.

**Cause.** The catalog takes no part in transactions, and made the collection at once. To drop it on an abort could destroy another
client's acknowledged insert.

**Fix.** The entry starts as *provisional* (`router/src/ddl/provisional.rs`). It is served like any other, but exists only if its group
has committed a write to it, by whatever client. The group knows, since it keeps a size for a collection from its first write on. Whoever
lists or describes the collection asks the group, which first waits for any prepared transaction that wrote there. Whoever wants the name has
the group drop the collection if it is still unused, which aborts the open transactions that wrote to it. The balancer confirms a used one
within a round, and drops one that is unused after two minutes, or whose group is leaving.

**Test.** `an_aborted_transaction_leaves_no_collection` and the five after it, in `crates/router/tests/router/changes.rs`.

**Cost.** A new stage and a new request, `Probe`, which change the format. Writes and commits cost nothing more. While a collection is
provisional, a listing that covers it needs its group. A snapshot from before an unused collection was dropped can no longer read that name.
A backup [at first listed some that did not exist](../backups/bug-backup-holds-an-uncommitted-collection.md).

**Independent check.** No way was found to evict a collection that holds an acknowledged write. Its size is a stored row, which outlasts its documents and its primary,
and nothing moves, indexes or renames a provisional collection. Two tests were added, for a deletion of everything and for a commit that is only prepared when its router
and both primaries die. The tests fail if the entry starts as ready, or if the probe does not wait for prepared writes. On real processes, 100 s of transactions that
raced `create` for new names, through 26 failovers and pauses, lost none of 1,135 commits or 263 creations.
