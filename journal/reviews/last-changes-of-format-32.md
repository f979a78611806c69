# A check of the last changes to format 32

*2027-01-10 · testing · record*

An independent check read each change named below, and ran throwaway scripts against real processes, with a model of what was acknowledged.
There were three builds: A is `quick`, from before reading ahead and the shorter drain; B is `quick`, of c570b6f6; and C is the release of 652b414f. The load average was 20 to 80, so no time here is a measurement.

## Found

No change lost data or gave a wrong answer.

| Find | Outcome |
|---|---|
| A document gets a new shard key, the range of its former key moves away, and its group is vouched for on a disk from before both. The group deletes the only copy as an orphan. So it does with an array in a refined key, if the customer's lowest part has moved | Not fixed, and 0.4.0 has it too. The group cannot tell that document from one that was deleted after the move. No promise covers an old disk, and [the runbook](../../docs/operate/disasters.md#after-a-vouching) now says it |
| [The shorter drain](../decisions/slow-machines.md) came late with 60 and with 300 clients on two routers. The longest wait was 1.3 to 2.4 s in nine rounds and 0.14 s in one, against 2.8 to 2.9 s before, and 0.33 s in the simulator | It costs only time. The routers' gates may keep the primary from turning away 400 requests in one drain, but that was not confirmed |
| The argument that [a vouched group must wait for every other](../decisions/unavoidable.md#a-vouched-group-waits-for-every-other-after-a-vouched-catalog) proves less than it said | It holds for two groups, and whenever too few sound groups answer. With more, a quorum of witnesses could narrow the wait. The text is corrected |

## Run

Faults were drawn at random from killed and paused primaries and routers, and routers cut off from a group. Streams also met whole groups paused, and routers cut off from all nodes.

| Change | Runs | Result |
|---|---|---|
| Watching a new name, d956fb89 | A collection is made in one of seven ways, some racing on two routers. It is dropped, renamed, replaced or moved, then emptied and sharded, and every write is sent again. On A without faults, and with them on A and C | 849 collections and 7,676 retries. Each got its first answer, and none applied again |
| Reading ahead, 940c50e9 | A backlog of over 7,000 events, read with and without lookups and filters, through faults, resumptions, `killCursors` and invalidation. Twice on B, once with 48 MiB of query memory, and on C. A trial on A | 1,035,887 events on B and C, each once and in order |
| | Four streams that fall behind live writes and catch up, through faults and seven moves. B | All had the 11,667 updates, and no lookup was older than its event |
| | A revoked role, a dropped user, `killSessions` and `killCursors`, straight after a batch and 2 s later. A and B | The next `getMore` was refused, 8 times of 8 on each |
| | Sixty abandoned streams in 128 MiB. A and B | They held 46 and 50 MB, other queries ran, and all was freed. One stream held 0.9 and 4.4 MB, which shows that B read ahead |
| | `migrate` through three backlogs, with faults. B | The target equalled the model |
| The shorter drain, 186736eb | Transactions across two groups and one that stays open, while a primary runs for a fifth of the time. B with 60, 300, 300 and 500 clients, C with 300, and A with 300. A secondary was killed in four of the fourteen rounds on B and C | Every count equalled the model. With 500 clients the lead left in about 5 s in three rounds of four, against about 9 s with 60 |
| | The same without `--zones`. A | Inconclusive, since members that share a machine are never outpaced |
| A stopped source, ccc0d13e | Two copies of each searched write race the stop, while a primary is killed or paused. Four runs on A | Of 1,057 writes, 507 applied once and always answered so. The others always got 371, and did not apply |
| | 24 kinds of request after the stop | None hung. An `updateMany` that matches nothing, and an update of a missing collection, answer that they matched nothing |
| Standbys, 46a06173 | In those four runs, the source is emptied through two routers, and a standby with a backlog of drops, renames, views, time series and `$out` is promoted | It equalled the stopped source in all 12 collections |
| Node, 6c752f81 | 40 workers on six connections, through eight cuts and pauses of 2 to 7 s. A | 15,713 succeeded and applied once, and no transaction gave up. One plain insert failed with `RetryableWriteError`, and had applied |
| `validate`, 2986cd53 | Unique keys hop between groups, with faults, and in one of two runs with 44 moves. A | No false duplicate in 2,847 calls |
| The limit, b0c91c6e | The missing group's loss is accepted, after the catalog and g0 were vouched for. A | The wait ends, as the guarantees say |
| An array in a refined key, cc2df63a | Its script; two runs in which part of the customer moves before the vouching; and sixteen collections with odd keys, time series among them. C | The script passes. The two runs gave the first find, and the twin that its page describes. No false error from `validate`, and no refused move |
| | The first find without a refinement, on 0.4.0 and C | Both lose the document |

## Only read

c77bd644, 6d19ecb6, 46c0b3d1, eda1988d and d3f6b3d7 were read, and no fault was aimed at them. Reading ahead was not tried across a lost group or a vouching.

The changed tests are as strict as before. `promoting_a_second_standby_drains_its_sources_drops` now wants the whole backlog. The array's script allows only the refusal that names its cause, and also wants `validate` to fail and the move to succeed after the mend.
