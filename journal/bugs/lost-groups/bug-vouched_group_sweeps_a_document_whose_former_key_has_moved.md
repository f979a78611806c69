# A vouched group sweeps a document whose former key has moved

*2027-01-10 · lost-groups · fixed*

**Found by** [an independent check](../../reviews/last-changes-of-format-32.md), 2027-01-10.

**How it showed.** A document gets a new shard key within its group, and the range of its former key moves away. The group is then vouched for on a disk from before both. No query finds the document, and the manual said to look for it in a backup.

**Cause.** The old version lies in a range that has left. The group cannot tell it from one that moved and has been deleted since, so serving it could undo a deletion that a healthy group acknowledged.

**Fix.** Only to the manual and the script. This page proposed setting such documents aside, and release 0.5.0 does so already: before it sweeps a range whose departure it has forgotten, a primary keeps a copy of its store and raises an alert. `waybill given-up` prints the document. Nobody had looked there.

**What was not built.** The recipient could prove that the document never arrived, by a read at the time of the move, and the group could then serve it. But that history lasts minutes, and an old disk is rarely so young.

**Test.** The script, which asked that the document be served, and now asks that it be served or set aside. Release 0.5.0 passes it too.
