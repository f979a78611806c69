# An independent check of two rounds, epochs and the outcomes that are unknown

*2027-01-08 · lost-groups · record*

The check read the three changes, judged the fault tests that they changed, and staged stories in the router's test cluster, where a round trip is a millisecond and a group's entries commit at once.
Nothing here but the backup's date ran on real processes. The stories are in `crates/router/tests/router/compound_losses.rs`. Each fix's test was seen to fail without it.

## What broke

| | Story | What happened | Fix |
|---|---|---|---|
| 1 | G1 and G2 are formed again, and only G2's loss is accepted. G1 is not told, and then comes back on its own disks. | It took the successor's refusal for the lost vote, and **aborted an acknowledged commit**. | A successor's refusal is settled as a loss is, so a ratification outweighs it. |
| 2 | Only G0 has ratified. G2 is lost, a router learns of that ratification, and G0 is lost before G1 has it. | G1 aborted, and the router **acknowledged the commit**. It had ignored the votes that answered its own `Ratify`. | It decides again from those votes. |
| 3 | G2 has the only write, and G0 a pin. The status is `committed`. G2 is lost, and G0 abstains before the successor is listed. | The router that had sealed it **called it aborted**, and told the driver to run it again. An abort was confirmed only once a successor was known. | An abort that comes of a loss is always confirmed. |
| 4 | A stray statement is refused, two groups with seats are lost, and the first statement arrives late. | The ID committed after it had been called aborted. The page on epochs had this as a limit, and as needing a claim that spans the acceptance. It does not need one. | Numbers that were begun or refused are stored with the old ones, and never begin again. |
| 5 | A write goes on without its seats, and its router is paused until the loss has been accepted. | Its report reached the catalog, and its status was still `aborted`. | A report names its epoch, and a status heeds those of earlier ones. |
| 6 | A group is added after an acceptance has listed the groups. | It was not told the epoch. The test shows only that; the half that a snapshot hours ahead could then see was reasoned, not staged. | The groups are listed again once the epoch is chosen. |
| 7 | A backup is taken soon after an acceptance. | It said that it was "as of" an hour in the future, and so would its restore. | The manifest has a wall clock too. |

The model `loss` could find none of the first three. It has one loss, no abstention, and tells every group. It also demands ratified votes before a commit, which the code did not.

For the first, the simplest rule is that a group which has ratified takes no plain abort. But a shard's test sends it one, and the router would still have to work out who was lost.
Polling first and aborting what is not ratified races with a late `Ratify`. So the router bereaves the other groups, which fixes their votes. **The price:** when a successor refuses a transaction that is in doubt,
its locks now stay until all its groups answer, so they can wait for an election. A refusal of the router's own seal is not affected, unless that successor is newer than the seal.
The first version was not under `Rule::DoubtSuccessor`, and `switching_off_any_rule_for_losses_is_caught` failed, since the fix masked that rule. It is the same rule, and is now under it.

The fifth adds a read of the catalog to a status that is not `committed`, in a cluster that has had a loss. Not measured.

**Still open.** The fourth remains if every seat that had heard of the ID is lost. What is left is then as if the ID were new, and [a new one must run](#why-a-refused-id-can-still-commit). It takes a client that commits though one of its statements failed.

## What held

| Tried | How |
|---|---|
| Two losses at each step of a commit and of its repeat, with paused routers and a deaf group | 168 cases, after the second fix |
| A commit that only pinned in what is left, asked about at each step of the acceptance by another router | 60 cases |
| A loss while another of the commit's groups drains | 25 moments |
| A vouched catalog that forgets an epoch | The next begins above it, since the groups that are left give their clocks first. A named time hours ahead that the catalog forgets is not covered, as nothing is after vouching for an old disk. |
| A join's cursor across a loss | It goes on at its snapshot, or fails if that is hours ahead. |
| The leap of an hour, against a plain cursor, a receipt, an index that expires, and `$currentDate` | Staged for 90 s after the loss. All go by monotonic or wall clocks. |
| Leases, the horizon, retiring sessions, forgetting dropped names, causal sessions, choosing a backup for a lost group | Read only. Each goes by a stopwatch, or compares two cluster times. |
| Shared increments, and format 29's prepares | Read, with their existing tests. An acknowledged prepare of format 29 cannot abort, except as in the first story, whose fix leaves such prepares out. A refused one can commit only as the changelog warns. |

The leap does show in BSON timestamps (`$currentDate` with that type, an empty timestamp, `$$CLUSTER_TIME`), which are cluster times in MongoDB too. By reading, it also ages the catalog's bulletins: `currentOp` can miss another router's
operations until their next renewal, and one `refreshSessions` can be dropped if a third router first lists its cursors within a minute of the leap. Both were [fixed afterwards](#a-second-check-of-those-fixes).

## The tests that changed

| Test | Was the old one wrong? | Verdict |
|---|---|---|
| `a_late_abort_does_not_reach_…` | Yes. It expected a commit of what the lost group had refused. | **Stricter.** It keeps the late abort, now against an acknowledged commit, which survives, and adds a late commit. |
| `a_read_that_a_lost_group_has_answered_sees_no_half_…` | Yes. It expected a commit that the lost group had never prepared. | **Stricter.** The read may no longer fail. `…_misses_all_of_a_later_commit` has the acknowledged case. |
| `a_refusal_is_not_reported_while_…`, `an_abort_that_an_early_token_finds_…` | They asserted a wait, which was the means, and is no longer needed. | **As strict.** Their replacements lose the group after the answer, which is the end that the wait served. The wait is still checked for format 29. But they have only true refusals: see story 3. |
| `nor_is_it_because_some_other_group_…`, `nor_does_a_commit_during_which_…` | Their way of holding the commit up is gone. | **Slightly weaker,** as the router no longer holds the refusal when the group is lost. `a_commit_that_was_refused_for_a_write_stays_refused_…` restores that order. |
| `the_groups_that_are_left_commit_at_one_time` | It expected failures that are no longer needed. | **Stricter, but it left a hole.** Format 29's commits are still guessed, and with `is_uncertain` switched off no older test of losses, ratification, epochs or wrecks failed. `a_read_between_a_true_commit_time_and_a_guessed_one_fails` does. |
| `a_commit_is_answered_after_its_claim_…` | It pinned one round. | **As strict** for two. Nothing else may come before the reply. |
| `a_commit_outlasts_a_failover_…` | Its request is gone. | **As strict.** It loses the request that took that place, with the same assertions. |
| `a_late_request_to_ratify_…`, and those in `shard/bounds.rs` | No. | **As strict.** Only fields were filled. The first still fails if a bereft group takes a late ratification. |
| The model `loss` | Yes. It presumed a commit. | **As strict.** The three properties of safety stay, one refusal now counts as reported, and a fourth is added. `WriteOffAbortsOpen` is rightly no longer needed for an outcome. By reading. |
| `sabotage.rs` | No. | **As strict.** With no variable set it tries every rule, and it fails if none is chosen. By reading. |
| Four that lost `should_panic`, and three scripts now listed as fixed | | **Stricter.** Their bodies are unchanged. |
| `a_verdict_is_not_taken_for_another_users_session_…`, and the console's two | No. | **As strict.** The first fills new arguments. The others also check that looking aborts nothing. |
| `test_an_id_that_is_called_aborted_before_its_session_is_heard_of_…` | Yes. It let one user spend another's number. | **As strict** with several users. A cluster's only user still fences an ID for everyone, and no test of that was found. |

`an_acknowledged_commit_outlives_any_of_its_groups` shows that an acknowledged commit survives the loss of any one or two of three groups, after failovers.

## The arguments that no fix exists

- **A write without its seats, called `aborted`.** It holds for a router that dies, or stays silent until the status has been asked. It did not hold for one that was only late, which is story 5.
  It shows that no answer keeps both promises, not that a false one is forced: with a registry of routers, `OutcomeUnknown` could be kept for clusters in which a router did not answer an acceptance. That trades promise 4 for honesty, and is a choice.
- **An ID used again after three seats are lost.** It holds. The two histories leave the same state, and the client sends the same bytes. It could be narrowed, for a client that brings its first token, if tokens named their epoch. That was not built.
- **A write that takes a transaction's number without its seats.** It holds, as three earlier checks found. The group and the router that must serve the write have heard nothing of the transaction.

## A second check, of those fixes

Someone who had not written the six fixes carried them over to the restructured router, and tried to break them. `wrecks` passed on 300 new seeds (7000 to 7299).

| Fix | Tried | Verdict |
|---|---|---|
| 1: a successor's refusal | Long after a loss, the successor refuses a transaction whose router has died, while a third group has no primary for 5 s or 70 s. That group then elects, or is lost, or is lost with the successor. | **Holds.** Other documents are served throughout, and the locks go in all three endings. They stay only while one of the transaction's own groups has no primary, which promise 5 allows. An acceptance does not wait for them, so there is no cycle. Format 29's prepares are still left out: a successor of that time may truly have refused one. |
| 5: a late report | The extra read comes just before the fence, which needs the catalog anyway, so nothing new waits. It scans the pages of watermarks; that was not measured. Then a second acceptance was abandoned at each step, and that group came back on its own disks. | **Broke.** The second acceptance renamed the report, and routers read renamed ones only when a successor is listed. So `OutcomeUnknown` became `aborted`. A late report is now copied, and not renamed. Statuses go on reading it for good. |
| 2, 3, 4 and 6 | Read again, with routers that know of different losses. | **Hold.** The sets of lost groups only grow, and a decision is taken only with the whole set. |

The leap did hide another router's operations and drop a refresh, once staged. Bulletins now leave the leap out of their age. Wall clocks would have been simpler, but routers' may disagree by more than a bulletin's five seconds.
Only the latest epoch is left out, so two acceptances within those seconds can still hide an operation until its next renewal.

### Why a refused ID can still commit

Take a cluster of one group, and two histories.

- **A.** While the catalog elects, a later statement of X reaches a router, which says `NoSuchTransaction`. That router restarts. The group is lost, and that is accepted. Then X's first statement and its commit arrive.
- **B.** The same, without that later statement.

The refusal was stored in the lost group alone, so from the loss on every disk, process and message is the same in both. Promise 4 wants X refused in A, and in B it is an ordinary transaction.

**Refusing every ID that is not known to be new does not help.** None is ever known to be new. If the first number is refused and the rerun is let through, A is staged with the rerun's number. For any B in which
anything commits after the loss, there is an A with that ID. So the rule must refuse every transaction for good, and the cluster is of no further use.

**The only other way is to say no more than the catalog has stored.** It is the one group whose loss cannot be accepted. But a router also says `TransientTransactionError` of its own write conflicts, and a second copy of the
first statement revives such an ID in the same way. So every abort would wait for the catalog, or close its connection while that elects. Promise 5 says that the catalog's election holds up no transaction, and promise 4 that three claim replicas are enough for a refusal.
`one_group_needs_no_catalog_for_its_claims` asks for an answer to a second run while the catalog is down.

Routers could tell the catalog of refusals afterwards, as they do of writes that went on without their claim replicas. That would narrow this to a router that dies first, for a write to the catalog on each refusal. It was [built later](../bugs/lost-groups/bug-refused_id_begins_again_after_a_loss.md).
The expected failure now restarts the router, so that it shows the case that is forced.
The argument overlooks the statement's `$clusterTime`, which does tell a late first statement from a rerun. It holds only for a client that sends the ID again after the loss.

### Three small changes, and the guarantees

| Change | Verdict |
|---|---|
| The gate excuses only as many lost disks as a majority needs | **Holds.** Its test loses writes without it. If the excused member restarts before it has passed the gate, the operator must vouch again, which errs on the safe side. |
| `tests/commotion.py` takes a permit | **As strict.** It draws the same random numbers, and reaches `system.odd` and a shard key without its index again. It no longer sends a `dropIndexes` without a permit. |
| `test_a_reader_leaves_records_slowly` names its user | **As strict.** |
| The counters' `begin` reads the first counter's group | **Slightly weaker, and mended.** It had stopped raising the other groups' clocks, where `share_all` may keep its counters. A rival that locks them, and does not share, is too large as well. It now does both. |
| The rearranged `docs/guarantees.md` | It promised less in two places: a new view's copies seemed to take 30 s, and a drop or sharding seemed to spare transactions that had written. Its table of waits lacked statuses. All are mended. |
