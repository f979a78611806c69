# Resync

*2027-01-04 · replication · current*

**The problem.** A member's store may be 50 GB, the copy takes minutes, and the log moves on meanwhile. Anything may
restart part-way.

**The member in need drives it**, outside raft-rs, whose snapshots come only from the primary and in one message.
A heartbeat says where the primary's log begins. A member that cannot get there asks a backup for a checkpoint, and
fetches 256 KiB chunks, eight at a time, at `resync_mib_per_s`. The same path replaces a damaged store.

**Keeping the log.** One option was to restart the member's log at the checkpoint and stream entries during the copy.
But it would then count towards majorities while it held none of the earlier data. Instead both other members keep their
logs from the checkpoint on, for as long as it keeps asking, unless [its disk is full or theirs nearly so](../bugs/storage/bug-one_full_disk_fills_the_other_two.md).

**Resuming by content.** Before it fetches a chunk, the member sends the checksum of what it has staged there, and gets
bytes only if they differ. A record of progress would need syncing, and would be void when the donor made a new
checkpoint, though most table files are the same in it.

**A store found damaged while running is not wiped** until a copy replaces it. If a bug made a row undecodable, each new
primary would meet it in turn, and wiping would destroy all three copies.

**Dropped operations are still counted.** Members remember where recent terms began, even in truncated log, and the donor
sends that along. So an old primary that resyncs reports the same `rolled_back_ops` as one that rolls back.

**Measured**, on a 32-core machine that was heavily loaded by other work: a backup was emptied under a flat-out run, with
a store of about 1 GB and 64 MiB of retention. It was a backup again 18.9 s later, after one resync from the other backup.
There was no election, and the longest pause in a probe's writes was 81 ms.

In another run, at 8 MiB a second, the member was killed 60 MiB into a copy and was back at that point 1.5 s after its
restart. The donor was then killed too, and the copy still finished.

**What it costs the main job.** On one 8-core virtual machine at 5,835 writes a second, a 2 GB resync took the mean of each second's move
p99 from 23 to 33 ms; a run whose calm p99 was already 116 is left out. Reading ahead on the donor and syncing the copy every 1 MiB in place
of 8 gave 16 to 25, and 23 to 33. That is no gain, so neither was kept. The donor's files were in the page cache.

The pace was at first fixed, and [now follows the time that commits take](copies-that-give-way.md). Damage that the donor had not noticed was
at first copied; it now [checks each file as it serves it](../bugs/storage/bug-resync_copies_the_same_rot_for_ever.md).
