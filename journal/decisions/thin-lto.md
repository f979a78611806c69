# Thin LTO for release builds

*2027-01-10 · operations · current*

**The problem.** `make demo` took 19 minutes on a new machine of 32 cores, 13 of them on one core, and so did every measurement of a change.
The release profile had fat LTO and one codegen unit, which [had gained about 5%](cpu-per-write.md) before there was a profile of branches.

**Method.** The source of 6f5f76c9, on a quiet machine with 32 EPYC cores. Each build had a profile of branches recorded for it, since a profile fits only the settings
that it was recorded with. Five groups on tmpfs ran `waybill bench` flat out with 256 clients for 12 s, seven times each, alternately.

| | Fat, one unit | Thin, 16 units |
|---|--:|--:|
| A release build from nothing, after RocksDB's 122 s | 781 s | 199 s |
| After one edit to `router`; to `document` | not timed | 130 s; 149 s |
| Recording a profile | 801 s | 213 s |
| Writes per CPU-second, in order | 1,266; 1,531; 1,624; 1,619; 1,612; 1,668; 1,573 | 1,361; 1,535; 1,629; 1,581; 1,599; 1,557; 1,516 |
| Their median | 1,612 | 1,557 |

A later build from nothing, with RocksDB and beside the installing of other tools, took 401 s. So `make demo` is still over the six minutes that we wanted.

**Chosen: thin.** The medians differ by 3.4%, and the median of the seven pairs by 0.8%. Both are inside the spread of either build, so these runs do not show
that the cost is under the 2% that we allowed ourselves. In the first pair the host took time from both.

**Not tried.** Packages could be linked with fat LTO from the same 16 units, by a flag to the last crate alone. That should keep the functions' names, and so the one profile.
A second Cargo profile would need a second recording, and the tests would then run another binary than users do.

**What we had missed.** The profile that 0.4.0 was built with was 544 commits old, and raising the crates' version makes all of one useless. `llvm-profdata` now comes from conda-forge, in the compiler's own version of LLVM.
