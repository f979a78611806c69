# An independent check after the restructuring

*2027-01-08 · testing · record*

The last check on real processes came before `shard` and `router` were split into parts, before requests were typed, and before several fixes for lost groups.
This one was made by someone who had written none of that. **It found no lost write, wrong answer or panic.** One run was inconclusive, and one known issue claimed too much.

## The runs

Each ran once, one at a time but for the sixth and seventh, beside other work on 32 cores. The load is the machine's average at the start and the end.

| Run | Seed | Build | Load | Result |
|---|---|---|---|---|
| promises: survive and availability, under the four ways to lose a group; 4 groups, 3 routers, 180 s | 81001 | 752810d2, quick | 61, 108 | **Inconclusive**, [explained below](#the-inconclusive-run). No violation in 82,961 operations and 14 losses |
| promises: all, escrow, lookup, indexed, advance, unique, many, batches, rerun, split, backup, move and build, under each usual fault, both storms and swap-group-kills | 81002 | 752810d2, quick | 108, 56 | Holds. 835,618 operations, 27 faults; the longest outage of one fault was 1.3 s |
| chaos `--reshape`, 90 s | 81003 | 752810d2, quick | 54, 52 | No violation. 94,279 operations, 26 faults |
| power-cut, on ext4 | 81004 | 752810d2, quick | 52, 63 | 19,754 acknowledged writes survived 6 rounds |
| prepared-failover, then coordinator-loss | | f7b29eea, release | 63, 25 | Both pass. 3,001 prepared transactions settled in 0.5 s, a hot document's in 3.8 s, and large ones in 6.3 s. 10,000 of a dead router's settled in 1.4 s |
| long-partition | | f7b29eea, release | 25, 46 | Passes. 9,143 operations rolled back; 2.4 GB resynced in 41 s |
| promises: as the first | 81005 | f7b29eea, release | 27, 46 | Holds. 106,810 operations, 16 losses. It adds to the first run, and does not replace it |
| promises: all, pages, order, queue, names, cursors, births, twins, bulky, move and build, under nine faults, with storms, late-router and replace-live | 81006 | c3f80d03, quick | 41, 15 | Holds. 731,958 operations |
| chaos `--pipelines --global-indexes --groups 5`, 90 s | 81007 | c3f80d03, quick | 15, 9 | No violation. 61,135 operations, 19 faults |
| The simulator's plain seeds | 81001 to 81400 | 3684b5f6 | 59, 56 | 400 pass |
| The simulator's 21 other ranges of seeds | 60 of each, from its first plus 81001 | c3f80d03 | 35, 32 | 1,260 pass |
| `wrecks` | 81001 to 81100 | c3f80d03 | 26, 15 | 100 pass |

No run of promises listed an unprompted exit. It and chaos search the servers' logs for panics. The other four drills do not, so a panic that broke none of their checks would have gone unseen.
Under lose-group-ahead every group shows a gap of about 10 s. The fault silences the probes on purpose, so that says nothing of availability.

**Not run:** an hour of faults, jumping clocks, full disks, logins, and the restore, expiry and skew workloads. No workload is aimed at joins of views (b75f4614).

### The inconclusive run

The checker said that nothing had succeeded in the last quarter of the load, which looked like a cluster that had hung. The record shows otherwise. Every kind of operation succeeded
until the clients were stopped, at about 188 s. But one probe had committed in a group that was lost at 158 s. Its commit got `OutcomeUnknown`, with the label for an unknown commit, so the Go driver's
`WithTransaction` repeated it for its full 120 s, past the probe's own deadline. The checker takes the load to end when its last client returns, at 278 s.

The answer is right, and promise 4 asks for the label: without it, a program could take the error for an abort. The two minutes were in no document, and are now in the guarantees.
The checker was left as it is. It would be more exact to take the time at which it stops its clients.

## The new assertions

One that input can reach would stop a node or a router. By reading, none can be reached, so none was staged.

| Assertion | Why it holds |
|---|---|
| `Transactions::accept`: one vote for an ID | `vote_cast` has just answered for any prepare of that ID, whatever its attempt, and nothing prepares in between. |
| `Transactions::decide`: no write is dropped, and the outcome is logged | A repeat returns before them, and a commit that has begun overrides any later decision. |
| `Log::tick` | The time that it compares with is of this term alone, and only `read_at` raises it, together with the clock. The end of time is excused. |
| `Block::change` | Nothing clears a `committed` or `refused` bit. It compares one call's before and after, so an old or vouched store cannot matter. |
| `store_entry`'s revision | Only a claim on a forgotten name has revision 0. Loaded routes leave claims out, the walks that store skip them, and a new entry follows at 1 or more. |
| The pin in `Scan::fetch_for` | A stream can gain a place to resume only from a page that it resumed for, so `begin` has seen it. The pin is dropped only once every stream has ended. |
| `check_in`'s number | `move_on` aborts a running attempt before it changes the number, under the same lock. |
| A request is parked once | A repeat of a parked request is dropped on arrival. |
| `votes_first`, `Tally::checked`, the claim's majority, `unbound`, a handover's version, a listed build, an owner's tag | Each is settled by the code just before it, or by every place that makes the value. |
| The summary of restores | The count only rises, and one thread at a time stores a summary. |

Each stand-in for a removed group, in `runtime/removed.rs`, gives a reply of the kind that `pairs!` names for its request, or an error. No fault was found in 9cba51f9:
a report that is copied is seen by both of its readers, and a later acceptance passes over it.

## The tests that changed

| Change | Verdict |
|---|---|
| 7abaf56b: the counters' `begin` also reads every group | **As strict.** It only adds a read, outside the transaction, and no assertion changed. The file passes. |
| 9cba51f9: the late report's story became a helper. 2fde86ad: the cursors' `open` names its router | **As strict.** The steps and assertions are the same. |
| 9cba51f9: the expected failure restarts the router that refused | **Weaker, and mended.** The story without the restart still fails, and a fix for it exists, but it was left with no test, and the known issue said that none does. It is an expected failure again, beside the other. |

**[The argument that no fix exists](check-of-two-rounds-and-epochs.md#why-a-refused-id-can-still-commit) is sound, for a router that restarts and a client that may send anything.**
The two histories leave the same state, so they can be told apart only by storing each refusal in the catalog before it is said, which promise 5 rules out.

One step is too strong: that no ID is ever known to be new. An ID is not, but a message can be. A first statement that was merely *delayed* would carry a `$clusterTime` from before the epoch,
and the rerun of a refused one a later time. Refusing such starts would leave only a client that sends its first statement after its second, on purpose. That narrows the case and does not close it. It was not tried.
