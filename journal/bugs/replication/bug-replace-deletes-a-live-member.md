# `cluster replace` deleted the directory of a live member

*2027-01-05 · replication · fixed*

**How it showed.** A newcomer was refused, and the command waited for the cluster's lock in order to forget it. Whoever had the lock, such as `cluster up`, started the
newcomer again, and this time it was accepted. The first command then deleted its directory, and said that nothing had been replaced. The other two members had every write.

**The cause.** It decided before it had the lock.

**The fix.** It looks at the process and its log under the lock. If the newcomer is running, it goes on watching.

**Test.** `test_a_refused_newcomer_is_not_deleted_once_another_command_has_started_it_again` failed without the fix.

**The cost.** None. An independent check read the change, staged nothing, and found no fault.
A second reader agrees.

**Mended later.** `cluster start` does not take that lock, so one that ran between the look and the deletion was not seen. `replace` now also holds the lock on the pid files (`launch::hold_starts`), and a launcher that has that
lock checks that the cluster still lists its process. `test_a_refused_newcomer_cannot_be_started_while_it_is_being_deleted` failed before.
An independent check ran that test, and read for a launch before the layout is saved, the two locks taken in the other order, and a name that is given again to the same member or another. It found no fault, and staged nothing more.
