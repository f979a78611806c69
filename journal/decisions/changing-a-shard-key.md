# Changing a shard key

*2027-01-04 · sharding · current*

An update that gave a document another shard key was refused, since the document might then belong to another group.
Only the group knows that an update does so: it depends on the document.

We could have run every update that might touch the key as a transaction. But a replacement always might, and object
mappers send the whole document, so common writes would have paid for a rare one. Instead the group finds out, and the
usual path costs nothing more.

- In a transaction, the group deletes the document and hands the new version back. The router inserts it at its owner
  before the statement returns (`write/rekey.rs`).
- Outside one, the group does nothing and leaves no receipt. The router then runs the write as it does
  [one without its shard key](writes-without-the-shard-key.md): in a transaction of its own that also stores the
  receipt, where a repeat will look for it. So retries needed nothing new.
- `updateMany` does that for each document. MongoDB refuses it; it costs a commit each, one after another. At first
  these commits left no receipt. Reading the code again showed that a late copy of the direct request could then have
  updated a document twice. No test had caught it; one does now.

A transaction's batch goes to all its groups at once, so a later statement could have run before the document arrived.
A write that may change the key now ends its round. That was only half of it: see [the order of a batch](order-of-a-batch.md).

A key that changes within one group takes the same path. A shortcut there would need the group to be sure of its ranges,
and we have not measured what it would save.

## `updateMany` lost documents that moved

We had thought only of an `updateMany` that changes keys, and not of one that runs while others do. It reads its matches
at one time, and later sends each a statement in the group where it was. A document that had left by then matched
nothing, which looks just like one that was deleted. An independent check saw up to 239 of 3,000 skipped with `ok: 1`, and
the test that we then wrote saw 58.

- **One transaction for the whole command** would be exact, but limits it to 32 MiB a group and holds every lock to the end.
- **Scanning again until nothing is left** suits a delete. An update cannot tell what it has already done.
- **Sending each statement to every group** costs a statement for each group, and can meet one document in two of them.
- **Chosen: follow only the misses.** After each round, one read at one time looks for the `_id`s that matched nothing,
  with the same filter. What it finds gets a new statement. The old one has a receipt that says "no match", so no late
  copy of it can apply as well. A command that meets no rival sends nothing more than before.

A document keeps nothing but its `_id` when it travels, so if two matches share one, the follower could update one of
them twice. It checks for that, now and at the time of the scan, and fails rather than guess. A delete need not care.
That left one case: if one of the two took the very shard key that the other had just left, no statement missed.
[A later check](../reviews/second-hunt.md) closed it.
