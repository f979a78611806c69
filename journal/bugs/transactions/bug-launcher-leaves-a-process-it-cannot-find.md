# An interrupted launcher left a process that it could not find

*2027-01-05 · transactions · fixed*

**How it showed.** `cluster up`, `replace`, `add-group`, `remove-group` and `restart` were killed at random moments under load, and repeated. Each of five runs left a node running with
no pid file. `status` called it unreachable, `up` failed on its locked directory, its group's other members could not be replaced, and `down` reported success while it ran on. No write was lost.

**The cause.** The pid file was written after the process had been started, and on a busy machine that is not soon.

**The fix.** A process that the launcher starts waits for a byte on its standard input, which is sent once the file is written. If the launcher dies first, the pipe closes and the process exits, having touched nothing.

**Test.** `test_a_launcher_that_dies_before_it_writes_a_pid_file_leaves_no_process` failed without the fix. Four more random runs, of 267 commands in all, left none.

**The cost.** None.

## Independent check

By reading: no other child inherits the pipe, and a launcher that dies after it has written the file leaves only the pid of a process that has exited. The fix holds.

Two commands that started one process at once could both succeed, and the file could be left naming the one that lost the directory. They now take turns at the file, and the second fails with "already running".
`test_only_one_of_two_commands_that_start_a_process_at_once_does_so` failed without that.

Another check found that this lock is sound. It is taken after the process has been made, and after the cluster's lock, so no node inherits it and no two commands wait for each other. A launcher was killed while it held it,
which freed it. In 40 rounds, three or four commands raced for one node while one was killed: no lock stayed, and each running node was in its pid file. A launcher that is *paused* there holds up other starts until it goes on.
