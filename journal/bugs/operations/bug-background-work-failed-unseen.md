# Background work failed unseen

*2027-01-09 · operations · fixed*

**Found by** an independent reading of the router, 2027-01-09.

**How it showed.** A chore, a review of global indexes or a round of the balancer could fail for ever, and say so only with `WAYBILL_LOG=debug`.

**Cause.** Most such failures pass with the next election, so each of the three places had chosen silence.

**Fix.** All of them, and the balancer's jobs, go through `Runtime::note_background_failure`. It counts `waybill_background_failures_total`, and warns once a minute for each kind of work and code.
The warning leaves out the message, which can quote a key, since `clusterMonitor` may read the log. `WaybillBackgroundWorkFailing` fires after an hour of failures.

The first thing that it showed was a review of global indexes that failed in every cluster which had no groups yet. That is no longer a failure.

**Cost.** An election that outlasts a chore now leaves a few warnings.

**Test.** `background_work_that_fails_is_counted`.
