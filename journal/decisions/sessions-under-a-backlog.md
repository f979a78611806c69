# Caching sessions under a backlog

*2027-01-08 · speed · current*

**Problem.** [A backlog halves a primary's capacity](../measurements/ten-minutes-and-bursts-on-one-group.md#twice-the-rate-for-10-s), so a burst from 16,000 clients never drains.

**We blamed the drafts, and they are the smaller part.** We meant to have a parked draft put its document back in the cache, if a counter for its key's hash showed no write since. But in a profile of the deciding thread,
fetching documents took 7%, and claims and sessions 31%.

A quiet client uses a few hundred sessions again and again. Under a backlog all 16,000 come round in turn, so a cache of fewer hardly ever hits. With `cache_mib=64` we reckon that there was room for the claims of about a thousand,
since a cluster's only group holds all five of a session's claim replicas, and gave each a slot. A new session's first two writes also claim their numbers, at up to ten reads each.

**Change.** A session's five rows share one slot. The caches of sessions and claims may grow to 24 MiB together, however small `cache_mib` is. At the default, their shares were already larger than that.

One group, with `cache_mib=64` and `--docs 82000 --threads 4 --seconds 24 --burst 3 --full-pool --rate 8000`. There was one run of each `quick` build, on 16 cores of a shared machine, some minutes apart.
The second had others' changes too, and the two parts of this one were not measured apart.

| While over 14,000 requests waited | Before | After |
|---|--:|--:|
| The deciding thread, µs a statement | 138 | 93 |
| Its share for reading single rows of the store | 24% | 9% |
| For ruling on claims, with those reads | 22% | 12% |
| For fetching documents | 7% | 11% |
| Statements that used a draft | 58% | 57% |
| Drained | No | No |

Before the burst a statement took 69 µs in the first run and 58 in the second, so part of that gain is the machine's. The shares suggest about a sixth.

**The gate is still missed,** and [the limits](../../docs/reference/limits.md#overload) say so. The rest of the profile is flat: loading documents that were evicted while their requests waited (8%), the first reads of each new session,
parking and reviewing requests (8%), and planning edits again (3%). Putting documents back would gain about a tenth, for one more rule that answers rest on, so it was not built.
The likely cure is to keep the queue in the routers, before a command has claimed a number or been drafted, since 1,024 clients keep up. That needs a window for each group, so that a dead one cannot use it all.

No throttle was deleted: none was measured without.
