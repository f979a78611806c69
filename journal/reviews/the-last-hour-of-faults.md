# The last hour of faults, which failed

*2027-01-09 · testing · record*

Seed 81300 ran once, on the `quick` build of `e218b7b7`, beside the test suite for about half its time. **It failed with `recovery/stuck`, and ended after 53 minutes.**
A `swap-group` began at 2,895 s, and g7 had not been removed 300 s later. That was the only violation: none was of lost data or a wrong answer. **The cause was not traced.**
One guess is that `creates` leaves ever more collections to move. Earlier hours did not have that workload.

```sh
make drill NAME=promises ARGS="--seed 81300 --seconds 3600 --routers 3 --set cache_mib=128 \
  --faketime /usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1 \
  --workloads all,escrow,skew,lookup,pages,indexed,order,advance,unique,many,cursors,twins,rerun,split,move,build,batches,streams,reports,creates \
  --faults all,cut-90s,nasty-old-mark,storm,storm-cuts,late-router,full-primary,full-group,swap-group,swap-group-kills,replace-live,replace-dead,replace-paused,rolling-restart"
```

**`make test` failed twice.** On `612d16bc`, the script of an open bug, `dead_routers_sessions_cannot_write_after_a_loss`, did not show it. It is now marked `timing`, though the race was not traced.
On `e218b7b7`, beside this hour, pymongo's `test_transaction_starts_with_batched_write` met an election. That fits the known issue of large prepares. The test was not changed.
