# `cluster start` exited 0 for a process that could not start

*2027-01-09 · operations · fixed*

**Found by** the independent check of operators' commands and files, 2027-01-09.

**How it showed.** A node whose store had an unknown format exited at once, and the command said nothing.

**Cause.** It returned as soon as the process had been spawned.

**Fix.** The pipe on which a process awaits its pid file is now a socket. The process answers on it once it has opened its ports and its disk, or is waiting for space.
If the socket closes first, the command fails with the end of the log. Polling `/status` was rejected, since a firewall that parts the node from the launcher would hold up the command.

**Cost.** The command takes as long as the start, up to 15 s, after which it says that the process is still starting.
Two scripts that start a node on a disk which fails, and expect it to stop, no longer demand that the command succeeds.

**Test.** `test_starting_a_process_that_exits_at_once_fails_and_says_why`.
