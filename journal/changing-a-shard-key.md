# Changing a shard key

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
A write that may change the key now ends its round.

A key that changes within one group takes the same path. A shortcut there would need the group to be sure of its ranges,
and we have not measured what it would save.
