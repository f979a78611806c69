# An independent review

*2027-01-04 · testing · record*

Someone who wrote none of the code read the shard, router, replica and log, and the main paths of the store and the
wire protocol, against a list of known hazards for commits, elections, rollback, restarts and drivers' retries. Shared
increments were checked separately. Reading found no way to a wrong answer beyond the edges now in
[docs/guarantees.md](../../docs/reference/guarantees.md). It did find ways to stop a group.

## One request could take a group down

A turn on a node's one thread was counted in rows, whatever their size or the query's cost. And a router resends a
request to the next primary, so one that harms a primary harms each in turn. Each suspicion was tried once before and
once after the fix, on one group of real processes limited to 6 GiB each, on a busy 32-core machine.

| Request | Before | After |
|---|---|---|
| a projection of an 8 MiB literal, over 1,000 documents | two nodes died | answered |
| a 60 KB `_id` with 200,000 indexed array items | two nodes died | refused |
| `updateMany` over 125 documents of 10 MiB | two nodes died | no election |
| a forged recovery token that names one group 8 million times | the router died | answered |
| 900 scans at once | 19 elections, no answer in 60 s | none, 6.6 s |
| `createIndexes` over 250 documents of 8 MiB | 7 elections | none |
| `$in` with a million absent values | 5 elections | none |
| a range over one indexed array of 30,000 items | 5 elections, no answer in 25 s | none, 3.7 s |
| an `$expr` of 100,000 steps, over 1,000 documents | 4 elections, no answer in 25 s | none, 16 s |
| a transaction of 900,000 tiny inserts | 1 election, aborted | refused |

The fix is `crates/shard/src/effort.rs`. Bytes, empty ranges, index keys and an expression's steps all count towards a
turn, and after sixteen turns' worth, requests wait until the node has sent its heartbeats. Rows count towards the
limits on a transaction and on one document's index entries. Slicing alone left `updateMany` with two elections, so a
batch now also waits for replication. Each has a test that counts work rather than time, except the array scan and the
tiny inserts. Time inside regular expressions is still not counted.

## Loose ends

- **The restart gate's stall** was staged in a test, which waited for ever, and [fixed](../decisions/restart-gate.md).
- **An abort without a token, at another router,** left locks for a minute. That router now sends every group a hint,
  which logs nothing. Seed 259 then failed on a sibling: an abort that overtook its first statement. The simulator's
  own runs found that at the same time. The router and the groups now both remember such an abort.
- **A failed sync, an old disk beside a laggard, and vouching for that disk** now run on real processes, in
  `tests/test_bad_disks.py`. All behaved as designed.

## Changes to fault tests

| Change | Verdict |
|---|---|
| Replica: the harness flushes after a direct call | Sound. A real driver must too. |
| Replica: two sabotage tests accept either "lost writes" assertion | Sound. Both are a loss, and a stall is not accepted. A third accepted any panic: **tightened**. |
| Replica: when a disk may be lost | Stricter. It allows every loss that it did, and more. |
| Chaos: only a snapshot session's first read must be fresh | Looser, and as strict as the promise: later reads name a past time. It adds a rule on the driver's cluster time, and hastier commits. |
| Chaos: stock moves, write skew, a small cache | Stricter. No rule or limit was relaxed. |
| Long partition: blob files count as resynced bytes | Sound. The store keeps large documents there now. |
| Model: a primary holds what was acknowledged in earlier terms | Sound. The old property was false of Raft itself, and holding an entry implies holding those before it. |
| Shard: a writer is not overtaken by a *younger* one | Sound. Order of arrival was never promised, and only so many are older. |
| Simulator: clients start from the set-up's time; an index client's timeout; `IndexBuildAborted`; a stray insert after a drop | Sound. Each follows a documented edge, or had blamed a correct system. |
| Simulator: other clients clear up abandoned transactions | Sound, with the 10 s unchanged. It hides locks kept by a silent client, which is a documented edge. |
| Simulator: the scripts, `deposed_primary`'s slow clocks, and the wider workloads | Stricter. |
| Simulator: 60 s to come level, up from 10, with larger resync chunks | Too loose. **Now** 10 s unless a resync is under way, and the 512-byte chunks are back. |
| Simulator: any `getMore` may time out | Too loose: none has a time limit. **Removed.** |
| Simulator: bytes that survive a tear count as synced | No longer needed, since a start syncs them. **Removed.** |
| Simulator: a session forgets a transaction whose commit is unknown | Needed only if it could have shared a counter. **Narrowed** to that. |

With these, 12,000 seeds of the main workload and 2,000 of the counters' passed.

**One test failed for a reason that the promises allow.** `test_a_commit_settles_when_its_router_and_a_primary_both_die`
failed before its fault: its transaction found one of five accounts. It sent no `$clusterTime`, and the test before it
had caused an election, which puts a group's clock ahead. The test was first made to send the time. That was undone, and
the system changed instead; see [clocks-after-an-election.md](../decisions/clocks-after-an-election.md).

## Where the later parts meet

Range moves, renames, expiry, shard key updates and the retiring of sessions were written side by side, and each was
tested mostly alone. A second reader went through the places where they meet. Each suspicion became a test on the
router's in-process cluster, and each of these failed before its fix.

| What was wrong | How | Fix |
|---|---|---|
| **A document was missing from an index**, for good | A build skips orphans, and beside live traffic it overtakes the sweep. A document then written over an orphan with the same `_id` and indexed value was taken to have its entry already. A new shard key that sends a document back to its old group does just that. | An edit over an orphan writes all its entries. |
| **A retry was applied twice** | A retired session's late copies are stopped by their age, against a time from the group's clock. An idle group's clock stands still or runs at half speed, so the bound was below the time that a retry carried. It needs a copy delayed for an hour, and a move. | The group ticks before it notes that time. |
| **Expiry outlived its index** | A pass went by the index as it was at the start. It deleted 2,936 documents after `dropIndexes` had returned. | Its deletes fail on any change of definition. |
| **A group could never be removed** | A rename, and so `$out`, replaced a collection whose range had just been handed over. The recipient came to own a collection that no entry named. | The rename ends the target's move first. |
| A plain update failed with `WriteConflict` | Its new shard key took the document to the group that a move had already copied it to. | It waits for the move to end. |
| A move failed with a false duplicate `_id` | One document was seen in both groups as it changed its shard key: 27 times in 30 runs of the test below. | The recipient waits for a prepared write, and `moveChunk` starts again unless the same `_id` clashes twice running. |

`router/tests/router/medley.rs` then ran them all at once: key changes sent twice, transfers, and reads by index, union,
count, partial group and join, fresh and at a past time, while ranges moved, an index came and went, the collection was
renamed and back, primaries changed, old requests arrived again and a group was drained. It found the last row above and
no wrong answer.

**Left as it is.** An update that waits for a move waits for the whole copy. Starting a move again did not end the false
11000, which the black-box check met afterwards. The recipient now leaves such a copy out and notes it, and the move fails only
if the donor has not withdrawn the copy by the time of the handover.

**Suspected, and found sound by reading alone:** a closed group's ledger, where an idle row could have overwritten a live
one; sharding a collection that has moved, which could have shown its orphans; the balancer's tidying during a rename;
shared increments and pins at a handover; sightings under a stale route; the catalog's forgetting of dropped names; rows
that are logged but not yet applied; trimming the log or installing a checkpoint during a background write; and a
replacement's way through the restart gate.

## Authorisation, and the features as an outsider meets them

Another reader looked for ways round the table of privileges, above all through what was added after it, and then used a
cluster with `auth` and `tls` on through stock pymongo and the command line, as users with one role each.

**No way was found to read or write another user's documents, or to gain a role.** These were tried and refused: joins
hidden in `$merge`'s and updates' pipelines, behind `$collStats`, in views, or named by a variable; `$out` and `$merge` into
`config`; a database called `catalog`; renaming, viewing or snapshotting a `system.` collection; forged bookmarks for
`readSnapshot`; and a router's HTTP pages with no login, too weak a login, or only `monitor.pem`. The user commands, the slow
log and the console's code were read. The links between processes were not examined again.

| Found | Now |
|---|---|
| `bypassDocumentValidation` was checked on the command's database, so its owner could `$merge` or `$out` past a validator in another | it is checked where the pipeline writes |
| A stranger's `ping`, kept waiting by a forged time, was listed by `currentOp`, and so written to the catalog | nothing is recorded before a login |
| Data directories, with users' verifiers and the signing key, were open to the machine's other users | a node makes its own with mode 700 |
| `killSessions` acted on one router, and interrupted no command | it does both, through the bulletins that `killOp` uses |
| With logins, a session could not be killed by the `lsid` that `currentOp` showed for its command | it can, by `hostManager` |
| With logins, users could not see or kill their own idle transactions | they can |
| `export` failed for `read` if the database had a `system.` collection, and for `readAnyDatabase` always | it leaves out what the documentation says |
| The runbook's `curl` for vouching did not work with TLS | it gives the flags |

Each but the last has a test, and each test but `hostManager`'s was seen to fail on the build before.

`killSessions` waits 1.2 s for other routers to post what they have begun. Having every router poll for orders to kill
would reach cursors too, but an order that arrives after its command has answered can hit a session's next transaction.
Killing by `opid` cannot.

Left as they are: another router's cursors outlive `killSessions`; a stranger can tell by timing whether a router has seen a
user; `clusterMonitor` sees the text of running commands, as in MongoDB. There is no `mergeChunks`, `$listSessions` or
`distinct` on `config`, which also lists no collections.
