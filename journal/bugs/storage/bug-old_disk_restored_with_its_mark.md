# An old disk that came back with its old mark voted at once

*2027-01-05 · storage · fixed*

**How it showed.** A backup's data directory and mark were both put back to earlier copies, while the primary was down and the
third member lagged. The two elected each other without acknowledged writes.

**The cause.** The mark was an ordinary file, and whatever can restore a data directory can restore a file.

**The fix** is in `crates/storage/src/fs/mark.rs`. Each mark names its file's inode, and the time at which the kernel last saw that
inode change. Any way of putting a file back sets that time to the present, and no call sets it back. The node stores marks
through a mapping, which leaves it alone. Only equality is tested, so the clock need not be right. A mark that does not match its
file counts as none, and the member waits for both of its peers, as after a reboot.

Keeping the mark somewhere else, such as in System V memory, would only hide it from the tools that we thought of. Trusting no
mark would stop a group whenever one process was killed while another member was away, and would not cure [a machine restored with its memory](../limits/bug-machine_restored_with_its_memory.md).

**Test.** `a_mark_that_has_been_put_back_is_no_mark`, and the case `restored` of
`test_an_old_disk_and_a_laggard_wait_for_the_member_that_has_the_write`. Under load, the promises drill's fault `nasty-old-mark` now holds with the seed that showed it, 9237.

**The cost.** The mark's format is 3. An `fstat` after each sync takes the place of a `pwrite`, and a start without a mark takes 20 ms
more. Changing the file's owner, mode or name costs what a reboot does, and truncating it kills a running node. Speed was not measured.

**An independent check** moved a mark aside with its whole directory, and brought it back with an old disk. The seal survives that. But the member can only have run
in between by passing the gate, so both peers knew of a later [admission](../replication/bug-old_machine_returns_after_its_name_was_taken.md), and turned the old disk away. The test is
`test_nor_is_an_old_disk_heeded_if_its_mark_comes_back_with_its_whole_directory`. It read [the argument for what remains](../limits/bug-machine_restored_with_its_memory.md) and found it sound.
