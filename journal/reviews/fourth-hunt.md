# A fourth hunt: renames and accepted losses

*2027-01-05 · testing · record*

It looked at the fixes up to c43cd52 that had been checked only by reading. It found nothing in renames, and five wrong answers that each take the loss of all of a group's disks.

## Renames

These were **read**, and held.

- Who else writes an entry that is leaving or yielding. None raises its version: a group's removal, the fence of a restore, index builds, the steward and an accepted loss all wait, pass it over, or only revise it.
- A stale or paused router at each step, two renames to one name, and a target whose entry is forgotten meanwhile.
- The times of a snapshot, a transaction and a backup against the decision, and `$out`, `dropDatabase` and listings across two databases.
- Open transactions, shared increments, pins, leases and deferred writes when a collection is suspended and then resumed.
- Groups that have given their ranges away, the keepers of global indexes, and the groups' copies of routes.

**Staged:** renames to an unused name and back, in half of the random runs below. Replacing a target, `$out`, views and backups were not staged again.

## Accepted losses

Nothing random had ever lost a group in a test, so a randomised test was written on the routers' test cluster. Five sessions send transactions, retryable and plain writes, `updateMany`s, increments of shared counters and
changes of shard key, and repeat them on other routers, while four kinds of read run. Ranges move, the collection is renamed, a group is drained, primaries fail, routers pause and die, and messages are delayed and repeated.
Up to two groups are lost. What is left must agree with every answer, status and read. There is no replication in it.

| Found | How |
|---|---|
| [A read that spanned a loss saw half of a transaction](../bugs/lost-groups/bug-read-sees-half-across-a-loss.md) | a random run |
| [A global index was copied from a successor, and lacked entries for good](../bugs/indexes/bug-global-index-copied-from-a-successor.md) | three random runs |
| [A scan that waited for the lost group missed a document that had left it](../bugs/transactions/bug-scan-joins-a-successor-to-older-pages.md) | a random run |
| [A write that was not retryable applied twice](../bugs/lost-groups/bug-plain-write-applies-twice-after-a-loss.md) | by reading, and then staged |
| [A change of shard key that the lost group had refused left a second copy](../bugs/lost-groups/bug-lost_refusal_copies_a_document.md) | two random runs |

No retryable write applied twice, no transaction had two fates, and no range that was outside the lost groups lost a document. With no group lost, no answer was wrong.

An independent check found the test deterministic: its code and the crates under it use no real clock, thread or random hasher, and six runs at once of its 24 seeds logged the same events. 600 other seeds passed.

**Seen, and not pursued.**

- With two groups lost, accepting one can wait or fail until the other is accepted too. One acceptance failed because a third group was removed meanwhile.
- With no balancer, a change of shard key retries for as long as a move that has lost its router stands in its way.
