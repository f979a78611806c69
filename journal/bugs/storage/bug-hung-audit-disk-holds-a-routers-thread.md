# A hung disk under the audit log held a router's threads

*2027-01-09 · storage · fixed*

**Found by** the independent check of operations, by reading, and listed again on 2027-01-09.

**How it showed.** A record was written on the thread that served its client. If the file's disk hung, so did every client of that thread, and each other thread at its next login.

**Cause.** Only syncs had been moved off those threads. Opening and appending can hang too, as on a network file system.

**Fix.** Each category's files belong to a thread of their own. A command waits two seconds for it. After that, and at once until the disk answers, records go to standard error
and count as failures, as for a disk that is full. A queue with no wait was rejected, since a change's `began` must be written before it takes effect.

**Cost.** Five more threads in a router, and two wakes of one for each record. The record that timed out may end up in both places.
A standard error that hangs still holds the threads that log.

**Test.** `a_disk_that_hangs_holds_no_command_and_is_used_again_when_it_answers` puts a pipe with no reader in the file's place.
