# The last list of bugs, and the waits that remain

*2027-01-08 · testing · record*

An independent check, on `quick` builds and a shared machine at a load of 15 to 50. It made three fixes, and **none of them is in this release**: they were ready too late for its last checks.

## The list's 31 scripts

Each ran once, on 249e130e with the two fixes to the router below. **30 passed, and one showed:** the original of `runbook_for_a_lost_group_erases_the_healthy_groups_writes` kept 0 of 190 writes.
It repairs with `--drop`, as the runbook used to. The copy in `tests/bugs` follows today's runbook, kept all 190, and [was judged as strict](scripts-after-the-restructuring.md).

Of the bugs without a script, only the records were looked for. [The 22 s of hot documents](../measurements/slow-to-clear-after-a-replacement.md) are still not explained.

## `relay_drops_large_messages` is a regression

| Build | Longest wait in each run, s | After the first ten seconds |
|---|---|---|
| f7cc7526, the last release | 7, 5, 7\* | 1.6 to 3.1 s |
| 4c5d3130 | **12, which fails**; 10, 9\* | 0.0 to 6.8 s |
| With the fix | 5\*, 5\* | 0.2 to 3.5 s |

The runs with a star, and the last column, are of a copy that also counted each link's bytes. A round took 2.0 to 2.7 s in all.

The first guesses were admission, the node's link thread, and requests that were sent twice. But as many were answered as were sent, and the waits were only uneven.
**A node reads each link at the same rate, and each of a router's threads has its own.** Since [threads follow the load](../decisions/threads-follow-the-load.md), clients gather on the first threads, and so wait several rounds while those of the last wait for none.
That change was not bisected. By reading, the same happens without a relay, whenever large requests come faster than a group takes them.

**The fix.** A thread that has just sent a large request tells the others the age of its next. They hold back any that is over a second younger. The word lapses after a second, so a stuck link holds nobody up for longer.
Spreading clients evenly again was not tried, since it would give up the processor time that gathering saves.

## Errors among more than 30 requests

Given more than 30 futures, or an unknown number, `try_join_all` reports errors in order. So a write to that many groups hears of one's failure only when every earlier group has answered, which can take an election.
That delays an error, and changes no answer. Scans already have a function of their own. The fix uses it throughout the router, and has Clippy forbid the library's.

## `insert_many` on three groups

| 5,000 small documents, hashed `_id` | One group | Three |
|---|--:|--:|
| Ordered, as drivers default to | 0.05 to 0.07 s | 3.7 to 3.9 s |
| Unordered | 0.05 s | 0.05 s |

An ordered batch stops at its first failure, and nothing after that may have been stored. So each change of group costs a replicated round: about 3,300 here, at 1.1 ms each. The manual now says so.
Running it in one transaction, and falling back if any insert fails, would avoid that. It needs a receipt for each statement in a prepare, and was not built.

## The waits

| Wait | Is there a small, safe fix? |
|---|---|
| A rename, when the catalog has no room at all | No. The rename may still go either way, and only a write to the catalog decides it. Groups would have to serve a suspended version, against the rule that a rename is decided only once none serves it. |
| A dropped name | No. [The fix that was built](../bugs/catalog/bug-dropped_name_waits_for_its_old_group.md) applied a retry twice after a loss, and helped no retryable write. |
| A pin that a new primary inherits | Yes: a new last variant of the prepare record's `Stage` holds the pinned keys, with no further row. Its expected failure then passes, as do the router's and the shard's suites. Its cost in bytes was not measured. |
| A successor's first use of an older collection | No. It needs a pass that tells the successor all the catalog knows, and fences changes under way. A mistake there loses writes. |
| A view in a group that was vouched for | No. The catalog would have to record which tokens were drawn since. A mistake there answers by an old definition. |

## The arguments that no fix exists

These were read, and not staged again.

| Known issue | Verdict |
|---|---|
| A machine restored with its memory | Sound |
| Format 29's lost refusal | Sound |
| A write that takes a transaction's number | Sound, given promise 5 |
| A refused ID that commits | Sound, given promise 5 |
| A write that is called aborted; a commit that is called aborted | **They show a choice, and not that no fix exists.** No answer keeps every promise. But both pages grant that registering routers would allow a true `OutcomeUnknown` and pass the fault tests. Its price is statuses that never settle after such a loss. |
