# Failures that were seen once

Each of these had been seen once or twice, or only suspected, and then left. A test that fails without a known cause may be hiding a bug.

| What was seen | Cause | How we know |
|---|---|---|
| A drain timed out in the randomised backup test, seed 3 | The balancer chose a shard key nested nearly 180 deep as a range's bound, and the catalog refused the entry each time. `f79a716` had since mended that. | On `36d9608`, the build of that day, it failed in 1 of 12 runs, with that refusal in the router's log. On later code seed 3 passed 8 of 8, and seeds 4 to 45 passed once each. |
| A move finished without reaching `holdMoveRecorded` | Only the router that records a handover passed that point. Another may record it or take the move over. | By reading. An earlier fix had covered one of those paths. `moveRange` now also passes it just before it returns. |
| The simulator's `check_tidy` could find two copies of a document | While it waited for a dropped collection's copies to expire, the balancer could begin a move. | By reading. It now waits for that move too, under the same limit. |
| `test_containment`'s expiry test failed for two people | Probably neither was a race. A new limit on work refused the test's indexes until `aaf8f9e` rewrote it, and its next form used a test fault that older binaries lack. | From the history only: no log was kept. Both tests passed 8 of 8 runs on one core of a crowded machine. |

A hinted query was also suspected, from reading, of returning a document that its own transaction had taken out of a partial or
sparse unique index. It did: the shortcut to a unique key's holder tested the committed document and returned the edited one. The
simulator had never asked for a unique key. It does now, and catches a guess that goes unchecked.

Two complaints were left as they are, on purpose. `RequestStoppedPrimary` has no retry label because a driver would hand the request to
the next primary. An `updateMany` on twins fails with 175 because [the alternative is to update one twice](second-hunt.md#two-documents-with-one-_id-in-an-updatemany).
