# `cluster replace` deleted the directory of a live member

**How it showed.** A newcomer was refused, and the command waited for the cluster's lock in order to forget it. Whoever had the lock, such as `cluster up`, started the
newcomer again, and this time it was accepted. The first command then deleted its directory, and said that nothing had been replaced. The other two members had every write.

**The cause.** It decided before it had the lock.

**The fix.** It looks at the process and its log under the lock. If the newcomer is running, it goes on watching.

**Test.** `test_a_refused_newcomer_is_not_deleted_once_another_command_has_started_it_again` failed without the fix.

**The cost.** None. An independent check read the change, staged nothing, and found no fault.
A second reader agrees. `cluster start` takes no lock, so one that is run in the milliseconds between that look and the deletion is still not seen.
