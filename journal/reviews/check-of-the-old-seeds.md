# The seeds that had failed, run again

*2027-01-09 · operations · record*

All ran on quick builds, with the scheduler favouring them over other work, at loads of about 55 and up to 110. So the machine was not quiet.

| Seed | Build | Faults | Acknowledged | Result |
|---|---|--:|--:|---|
| 81300, [unchanged](the-last-hour-of-faults.md) | 9fbb3a5f | 158 | 6,133,498 | **Fails** with `births/indexes`, 210 times, and nothing else. Its eight removals ended, in 38 to 98 s |
| 81300, unchanged | e60f73c3 | 160 | 6,669,301 | Holds. Eight removals, in 35 to 80 s |
| 81217: `--five`, 20 minutes, with archives | e60f73c3 | 113 | 1,712,952 | Holds. Its first command was not recorded, so the workloads and the schedule differ |
| 70100, unchanged | 2db754cf | 166 | 5,776,258 | **Fails** with three stalls of about 3 s, all in one `pause-router`. No other violation |
| 81103: lost groups and killed routers, four minutes | 5ff0dcd9 | 21 | | Holds, with no excuse for a dead router's writes |

Between the two runs of 81300, `aborted_index_stays_if_another_router_looked_first` was fixed, which gives that violation.

**70100's stalls** came at a load of about 100, when probes were taking 1.4 s before the fault. Other clients went on through the two live routers throughout. The probes' client waited on connections to the paused one,
and some of its requests through a live one then waited until the pause ended, which was not traced. So that seed has still not been shown to hold.
Two more runs of it have no verdict: one was stopped after ten minutes because the machine's disk had filled, and one on 481c09dc after eleven, to leave room for the last drills.

**Not run:** 81216 and 81219, whose commands were not recorded.

The arguments of 81217 were:

```text
--five --seconds 1200 --routers 3 --set cache_mib=64 --workloads all,escrow,lookup,pages,order,advance,unique,twins,archive
--faults kill-primary,kill-backup,kill-router,kill-router-and-primary,kill-group,kill-all,reboot-all,pause-primary,pause-backup,pause-router,cut-peers,cut-everyone,cut-outbound,cut-inbound,cut-from-routers,cut-router,empty-disk,old-disk,old-disk-no-mark,flip-bytes,storm,storm-cuts,late-router
```
