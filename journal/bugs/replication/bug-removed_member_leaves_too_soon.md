# A removed member left while one lost disk could still undo its removal

*2027-01-09 · replication · fixed*

**Found by** the replica's walks, 2027-01-09. It was not staged on real processes.

**How it showed.** A group was shrinking. Only the primary and member 4 had heard that the last step was committed. Member 4 exited, and the primary lost its disk.
The other two still counted four voters, of which one was gone and one lost. So one fault stopped the group for good, in 2 walks of some 2,400.

**Cause.** A node that had been removed or replaced stopped as soon as one member had synced the news.

**Fix.** It waits for more members than may lose their disks: two, or three among five. One is enough if it has a later membership still. Meanwhile it repeats the news, and promises nothing.

**Cost.** While too few members are in its reach, such a node keeps running, and says why.

**Test.** `a_node_that_has_lost_its_place_stays_until_no_lost_disk_can_undo_that`.
