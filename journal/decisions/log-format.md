# The log's files

*2027-01-04 · replication · current*

**The problem.** Every commit waits for a sync on two members, so the sync's cost is the floor for latency and a large
part of the CPU. The same files must tell a torn write from damage, and 183 idle nodes must fit on one machine.

**What a sync costs.** A 2,000-byte write and `fdatasync` on ext4, 1,500 of each kind, interleaved, on a busy 32-core
virtual machine:

| The bytes go | Median | CPU |
|---|---|---|
| at the end of a growing file | 340 µs | 121 µs |
| into space from `fallocate` | 271 µs | 87 µs |
| over zeros written earlier | 192 µs | 67 µs |

So frames overwrite. Old segments are reused, and a new file is zeroed a stretch ahead: 64 KiB at first, 1 MiB at most.
An idle cluster of 183 nodes took 25 MB of disk in all.

**One frame for each sync.** A frame holds the new entries and, when they change, the term, vote, floor and truncation
point. It counts whole or not at all, so the log after a crash is always a state that it really had. Frames are
numbered; the number orders segments, exposes stale frames in a reused file, and is the count in the mark. Files
need no renaming, which leaves five calls for a simulated disk to provide.

**Torn or damaged.** Only one frame is in flight, so a bad frame with a later one after it is damage. Recovery finds
later frames by searching for the log's secret salt; with a fixed magic number, a document could pose as a frame and
condemn all three disks at once. Damage that lies wholly behind the store costs only that part of the log. Any other
damage makes the disk count as lost. Damage to the last frame looks like a torn write, and is left to the restart gate.
The tests cut 69 successive frames at every byte, from both ends, and flip every byte of a log.

**How much is kept.** `log_retention_mib` is a limit for a member that is away, not an amount that is always kept. While
all three are level, a member keeps 32 MiB and whatever its store has not flushed. Always keeping the default 1 GiB
would take 183 GiB for sixty groups on one machine, and every start reads the whole log.

**Rot.** The log is [read back daily, and no write stays in it alone](../bugs/storage/bug-rot_gathers_unseen_in_quiet_logs.md) for more than some minutes.
