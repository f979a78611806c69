# The last drills, on the release build of 481c09dc

*2027-01-09 · operations · record*

The server has not changed since. They ran two or three at a time beside `make test`, at loads of 10 to 50 on 32 cores. `make test` passed, in 37 minutes.

| Run | Result |
|---|---|
| `promises`, seed 90401: ten minutes; 35 faults, with storms, swapped groups and a rolling restart | Holds, over 2,559,704 acknowledged operations. The longest outage from a single fault was 1.4 s |
| `promises`, seed 90402: six minutes; 30 faults; names, births, batches, streams, reports, expiry, queues and archives | **Inconclusive.** No violation in 249,543, but an archive was compared only 13 times of the 50 that it wants |
| `prepared-failover` | Passes: with 3,002 prepared, a write after 770 ms; 2.8 s with a hot document |
| `coordinator-loss` | Passes: 10,000 settled in 1.1 s |
| `long-partition` | Passes: 10,801 operations rolled back; then 2.36 GB resynced in 37 s with 99% of the rate kept |
| `upgrade`, from e52a04ea | Passes, with no error in the main job |
| `point-in-time` | Passes: the archive was at most 9 s behind |
| `migrate` | Passes: the cut-over took 30 s, and the way back 7 s |
| `power-cut` on ext4 and xfs, seeds 90403 and 90404 | 12,049 and 11,304 acknowledged writes survived four rounds |
| `waybill demo` | Passes: no gap over 102 ms, and a clean audit |
| `bugs`, all 702 scripts, with 0.3.0 for those that need it | **Fails.** 674 are gone, and the 26 open ones show. Two that were listed as fixed are not gone, as below |

- `backlog_from_many_clients_never_drains` showed, and again with the machine to itself. It is open again.
- `another_groups_store_is_trusted` could not tell. The member rightly refuses the store, and `cluster start` now reports that, which the script did not expect. It now accepts that one refusal, and is gone. Nobody else has checked that change.

The arguments of the two records were:

```text
--seed 90401 --seconds 600 --routers 3 --set cache_mib=64 --faults all,storm,storm-cuts,late-router,swap-group,swap-group-kills,replace-dead,rolling-restart
--workloads all,escrow,skew,lookup,pages,indexed,order,advance,unique,many,cursors,twins,rerun,split,move,build

--seed 90402 --seconds 360 --routers 3 --set cache_mib=64 --faults all
--workloads append,bank,status,availability,names,births,batches,streams,reports,expiry,queue,archive
```
