# Two hours of faults, after moves learnt to keep their progress

*2027-01-08 · testing · record*

Seeds 70100 and 70113 had each stopped at a removal that did not end. Both now ran their whole hour, once each, on the `quick` build of `fe1dea2a`. That has the fixes to drains, two rounds and epochs,
but not the restructuring or the later fixes for lost groups. The two shared 32 cores with builds and other tests, at a load of 45 to 125.

| Seed | Faults | Acknowledged | Removals | Result |
|---|--:|--:|---|---|
| 70100 | 153 | 4,400,058 | 8, in 26 to 127 s | **fails**: `availability/untouched-stalled`, twice in one fault. Nothing was lost, and no answer was wrong |
| 70113 | 154 | 4,259,853 | 8, in 35 to 99 s | holds |

**The failure.** At 958 s, g0's primary was cut from its peers. Then g2, which was not touched, took no plain probe for 3.2 s and no transaction for 6.8 s, against a limit of 3 s.
The machine's load was about 115 in those minutes. The cluster was making about 180 operations a second, against 1,200 over the hour, and in the three seconds before the cut, transactions on g0, g2 and g4
already took up to 2.3 s. So starvation is the likely cause, but that run alone does not show it.

**A test of that cause.** Seed 70100 was run once more, unchanged, on the release build of `c3f80d03`, with the scheduler favouring it over the machine's other work. The load was 20 to 90, and the disk was within 2 GB of full for a quarter of an hour.
**It holds:** 166 faults, and ten removals in 29 to 90 s. That supports starvation, but does not prove it, since a seed does not fix the processes' timing.

The first runs' command was not recorded. This one was rebuilt from their table, so the schedules may differ:

```sh
make drill NAME=promises ARGS="--seed 70100 --seconds 3600 --routers 3 --set cache_mib=128 \
  --faketime /usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1 \
  --workloads all,escrow,skew,lookup,pages,indexed,order,advance,unique,many,cursors,twins,rerun,split,move,build \
  --faults all,cut-90s,nasty-old-mark,storm,storm-cuts,late-router,full-primary,full-group,swap-group,swap-group-kills,replace-live,replace-dead,replace-paused,rolling-restart"
```

**Another failure on the crowded machine.** `test_a_queue_of_costly_writers_leaves_the_primary_time_to_lead` once saw an election, on a `quick` build at a load of 60 to 90. It was not traced, and has passed in each full run since.
