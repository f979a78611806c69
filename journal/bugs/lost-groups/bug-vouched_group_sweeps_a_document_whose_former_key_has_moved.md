# A vouched group sweeps a document whose former key has moved (open)

*2027-01-10 · lost-groups · open*

**Found by** [an independent check](../../reviews/last-changes-of-format-32.md), 2027-01-10. Release 0.4.0 does the same.

**How it shows.** A document gets a new shard key within its group, and the range of its former key moves away. The group is then vouched for on a disk from before both. It loses the change of key, as an operator expects, but also the document.

**Cause.** The old version lies in a range that has left, so the sweep deletes it as an orphan. The group cannot tell it from one that moved, and has been deleted since.

**Fix.** None yet. Serving it could bring back a deleted document. A vouched group could set such orphans aside for an operator, as it does the writes that it gives up; that was not tried.

**Test.** The script, as an expected failure.
