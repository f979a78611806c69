# How long `make test` takes

*2027-01-10 · testing · current*

**Problem.** It took 35 minutes on a new 32-core machine, and the target is 25: installing 2, RocksDB 3, lints and Rust tests beside the release build 9 to 12,
pytest 13, pymongo's suite 1.5, and the scripts of bugs 6. One test that fails by chance refuses a whole change, so no step may add load beside a test that times something.

**The target is missed.** The steps below should leave it at about 34 minutes. That is a sum of estimates, since the whole has not been timed on a quiet machine.

The durations come from one run of pytest on a `quick` build of 875b67bd, with five workers, while other work kept the machine at a load of 40 to 50.
All 2,093 tests that ran passed, in 1,110 s. They added up to 5,118 s in 120 files, of which the longest took 247 s.

| Option | Gain | Taken |
|---|---|---|
| Install the test tools while RocksDB compiles | Up to 2 minutes on a new machine; not timed | Yes |
| Begin with the twenty longest files. By default those with the most tests begin, and `test_chaos.py` has two | Replaying those durations gave 1,059 s for 1,108 s. Sorting every file would give 1,024 s, but needs a table of durations | Yes |
| Run 15 tests `alone`: those that [failed when starved](../reviews/unexplained-failures.md), and their variants | It costs about 90 s: they take 110 s, of which a fifth was spent anyway | Yes |
| Split the longest files | None. The longest is a quarter of one worker's share | No |
| Run Cargo's test binaries at once | Not measured. The simulator's tests already take up to eight threads each, and those of the server, RocksDB and costs read a real clock | No |
| Run pymongo's suite beside another stage | At most 1.5 minutes. It runs ten clusters at once, and every stage that it could join has tests that time something | No |
| Ten workers for pytest | About 6 minutes, by division; not tried | No |

We had guessed that idle workers at the end were most of the waste, but they are 8%. **The stage is long because its tests wait.** Over two minutes of a later run, five workers and their clusters
used 2.5 to 4.8 cores. So more workers are the next thing to try, after the tests that bound a failover in `test_failover.py` and `test_grey_failures.py` have been marked `alone`, and with several whole runs on a quiet machine.
