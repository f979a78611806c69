# `long-partition` blamed the server for writes that a majority had stored

*2027-01-05 · testing · record*

**How it showed.** On c43cd52, one second into its first cut: "1040 writes that no majority stored are visible".

**The cause was the drill.** It sent its burst through a router that reached every member, with a limit of 450 ms, and assumed that an election takes longer.
But a backup [gives up on a silent primary](../decisions/silent-primaries.md) after 370 ms if routers are waiting, and in that run the stall was 386 ms. The router then sends the
unanswered writes to the successor, which stores them on a majority. Promise 1 says that a write which timed out may yet take effect.

**Staged** on c43cd52, with three groups under the main job, by starting the burst late. The old primary was killed while it was still cut off. Then its successor was killed
and restarted, and then the cut was mended. Once the old primary was dead, the reads went through another router.

| The burst began after, ms | Acknowledged | Visible | Without the old primary | After the successor's restart | After the cut |
|--:|--:|--:|--:|--:|--:|
| 0 | 0 | 0 | 0 | 0 | 0 |
| 100 | 0 | 1,872 | 1,872 | 1,872 | 1,872 |
| 300 | 0 | 2,000 | 2,000 | 2,000 | 2,000 |
| 550 | 0 | 72 | 72 | 72 | 72 |
| 650 | 0 | 1,432 | 1,432 | 1,432 | 1,432 |
| 750 | 0 | 2,468 | 2,468 | 2,468 | 2,468 |
| 850 | 3,000 | 3,000 | 3,000 | 3,000 | 3,000 |

They were the same documents each time. An earlier try, with five groups on a crowded machine and delays up to 300 ms, showed none. The first failure's own data was not kept,
so this shows how it can happen, and not that it did.

**Read:** a page waits in `Outbox` until every entry that it saw is majority-committed, as does a kept page, and a fresh one also until a majority confirms the lead.
A cut-off primary gets neither. We found no way round that in `shard/src/read.rs`.

**The change.** The burst goes through one more router, which the main job does not use. It is cut off with the primary, and killed before the cut ends. So the burst can
reach no other member, however short the election. While the primary still believes that it leads, that router also asks it for the burst. See [the changed tests](../reviews/changed-tests.md#long-partitions-burst).

| With three groups and cuts of 12 s | The old drill | The new |
|---|---|---|
| c43cd52 | not run | passes |
| c43cd52, with a limit of 3 s, which outlasts the election | fails: the successor acknowledges | passes |
| A build whose pages wait for nothing | fails: 3,000 visible | fails: 144 visible |

**The one run at full size failed, on the main job's errors.** The machine's load average was from 71 to 218, on 28 cores. Every check of the burst held: 7,792 operations were rolled back, the other primary resynced, and nothing of the
burst was ever visible. The main job's audit passed too, but it had 4,922 timeouts and 1,686 other errors, and never started 2.3 million writes. Its commands were slow before the first cut.
The old drill [failed so](../reviews/checks-of-the-last-round.md) on crowded machines too. That is no pass: the drill still needs a run on a quiet machine.

**On a fleet** the drill is as it was, since no router there can be cut off alone. A quick election can still fail it falsely. It cannot make it pass falsely.
