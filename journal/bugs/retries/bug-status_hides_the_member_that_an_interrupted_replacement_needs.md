# The status hid the member that an interrupted replacement needed

*2027-01-09 · retries · fixed*

**Found by** the third independent check of the core, 2027-01-09.

**How it showed.** A group's nodes rebooted just after `cluster replace` began. The operator started every node that the status listed, and repeated the command, which waited for ever.

**Cause.** The old node was still a member, and rebooted members must hear from every other. The launcher lists only the latest holder of each place. `cluster up` knew to start the old one, and `cluster replace` did not.

**Fix.** The command starts the old node once, if it has a directory and all the others have been running and waiting for five seconds. The status names it until the replacement has finished.
Starting it at every repeat was rejected, since it is often being replaced for a failing disk.

**Cost.** None. A node that has been replaced after all is not heeded, and stops by itself.

**Test.** The script, which `make test` keeps.
