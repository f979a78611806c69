# An open stream skipped writes after a vouching

*2027-01-09 · lost-groups · fixed*

**Found by** an independent check, 2027-01-09.

**How it showed.** Cluster time went back with old disks while the stream's router was paused. The stream went on with no error, and missed 20 new writes.

**Cause.** Only the opening of a stream compared its token with the history's name.

**Fix.** A router counts the vouchings that the terms of recording groups have shown it, before it uses their pages. At each, its streams compare the name again before they show anything, and its tail begins afresh, since that may hold lost events.
Ending only the merge that saw the new term was weighed: an idle stream has no merge.

**Cost.** One read of the catalog for each stream, after a vouching. As the name does, it waits for format 31.

**Test.** `and_for_a_stream_that_stays_open_while_cluster_time_goes_back`.
