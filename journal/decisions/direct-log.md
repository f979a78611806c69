# A direct log on io_uring

*2027-01-08 · storage · current*

**Problem.** Each sync went to the log's thread and back, and slept several times on the way. With five groups at 2,000 writes a second, those threads
took 400 µs of a write's 2,000, and 13 of its 28 context switches.

**What we built.** A job that only adds a frame to the current segment is one write of whole pages, to a file opened with `O_DIRECT` and `O_DSYNC`. The node's
own thread submits it on io_uring, and hears of its end in the same poll as its sockets. The thread keeps new segments, removals and writes over 512 KiB.
It retries a write that met a full disk, and takes everything if the system refuses the ring or direct I/O, or with `log_writes=buffered`. The format is unchanged.

Five groups, a build without LTO, two alternating runs of 4 s each. Writes still made their claims. The machine was shared and heavily overloaded.

| | Buffered | Direct |
|---|--:|--:|
| 2,000 writes/s: writes per CPU-second | 492; 526 | 607; 625 |
| Move p50, ms | 26.8; 24.7 | 31.0; 26.5 |
| Move p99, ms | 50; 48 | 61; 62 |
| 5,835 writes/s: writes per CPU-second | 1,089; 1,230 | 1,314; 1,291 |
| Move p50, ms | 69; 56 | 65; 65 |
| Move p99, ms | 197; 109 | 257; 286 |

So it gained 21% and 12%. That overstates it, since the flush ends in a kernel worker that no process is charged for.
**Latency was worse in these runs.** We cannot tell that from the machine's load, and have not measured it on a quiet one. Do that before trusting the default.

**A hazard.** A write on io_uring can outlive a killed process, and could land after its successor had read the log. So the file is locked, the write keeps
that lock until it ends, and a start waits for it. We found this by reasoning. The test shows only that a start waits for the lock.

**Power cuts.** `make drill NAME=power-cut ARGS="--file-system xfs --log-writes direct"` and its three siblings ran once each, for six rounds, and lost nothing.

| Acknowledged writes that survived | Direct | Buffered |
|---|--:|--:|
| ext4 | 6,354 | 5,082 |
| xfs | 6,023 | 5,543 |

Scripts that inject faults by replacing `pwrite` in the C library no longer reach the usual write of the log. One does: `store_never_resumes_after_a_quota.py`.

## Looked at, and not shipped

- **A least gap between a busy group's entries.** A trial was written, and never compiled or measured. By arithmetic, at 1,167 writes a second a group has about a thousand
  rounds of transactions a second, so a gap that exempts them can gain little. And a gap that goes by rate alone would hold eight clients that wait for their replies
  to eight writes a gap, so it must back off when the rate falls.
- **Routers.** Flat out, a profile put 30% of their threads in the kernel's switches and wake-ups, and no function of ours above 3%. At a fixed rate copies took 10%.
  The futures of a read or a write have 3 to 6 KB, and are moved at several levels.
