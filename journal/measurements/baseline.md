# The baseline

*2027-01-04 · speed · record*

Later versions are measured against the commit whose subject starts with `Baseline:`, which is `33904f0`.

These figures are from `8816067`, a few fixes earlier, on a quiet 32-core machine (AMD EPYC; a log sync takes 0.25 ms).
`waybill bench` ran on five groups and on MongoDB 6.0.5 alternately, for 5 to 8 seconds on 30,000 documents, with every
server process counted. MongoDB is one replica set, so it never runs two-phase commit. No run had a failure or a wrong
answer.

| | Waybill | MongoDB |
|---|---|---|
| Flat out, 128 clients: writes/s | 25,355; 28,301; 26,484 | 8,382; 6,266; 7,526 |
| Writes per CPU-second | 2,137; 2,319; 2,156 | 390; 351; 377 |
| Move p99 | 20.3; 14.9; 15.1 ms | 50.7; 66.0; 58.5 ms |
| Move p99 at 3,000 writes/s (one run) | 7.0 ms | 17.0 ms |
| `hot`, 64 clients (one run) | 9,622/s, p99 13 ms | 236/s, p99 3.8 s |
| `contended`, 64 clients (one run) | 440/s, p99 160 ms, 63 retries | 216/s, p99 3.6 s, 5,924 retries |

**What limits it.** Each primary's one thread was 88 to 99% busy with half the machine idle. At a fixed 20,000 writes a
second the move p99 was 86 to 197 ms, far worse than flat out, though the generator was also short of threads there.

The main job also runs through pymongo (`examples/peak_hour.py`). `tests/test_failover.py` and `tests/test_bench.py`
run both on five groups with a primary, and then a router, killed part-way.
