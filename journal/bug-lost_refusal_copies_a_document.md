# A change of shard key that a lost group had refused leaves a second copy of its document (open)

**How it shows.** A write takes a document from one group to another. The recipient prepares it, and the document's own group aborts it. Before the recipient has heard of that, which usually takes a second or less,
the document is written again in its own group, and that group loses all its disks. Once the loss is accepted the first write commits in the recipient, with the document as it was.
If the second write took it to a third group, it is now in two. If not, the document that is left lacks an acknowledged write, whose own group is the one that was lost.
[The script](../tests/bugs/lost_refusal_copies_a_document.py) shows the first, and is expected to fail. [Random runs](fourth-hunt.md) met each once, among some thousands that lost a group.

**Cause.** The groups that are left [cannot tell a lost refusal from a lost prepare](bug-lost_group_aborts_an_acknowledged_transaction.md), and commit. That looks like a commit whose other part
went with the disks, unless what that part would have changed has left the group. [A move says so](bug-lost_refusal_commits_half_of_a_transaction.md), and a change of shard key does not.

**No fix has been tried.** There are two candidates, and each changes the commit protocol.

- The group that a document leaves could vote before the one that it goes to. That costs a round of replication. A receipt's group already votes first, so it needs three stages, and no order suits a transaction that swaps two documents.
- A change of shard key could carry its donor's muster to its recipient, as a move does.
