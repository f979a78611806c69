# Failures that were seen once

*2027-01-04 · testing · record*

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

## On an overloaded machine, in the round of fixes

`make test` ran at 480c09b beside other work, at a load of 150 to 200 on 32 cores. Three tests failed that passed at 9afcd05, at a load of up to 50. None was changed.

- `test_large_transactions_that_commit_at_once_leave_the_primary_time_to_lead`. Staged again at a load of 165, the primary handed over in two rounds of four, as
  59a52e3's did: a thread with under a third of a processor counts as starved. But the handover now costs more. Five or six of the twenty transactions had to run
  again, where none did before. They were probably still waiting for [room to prepare](../bugs/limits/bug-prepared_transactions_depose_every_successor.md), and a handover for slowness does not drain.
- `test_a_queue_of_costly_writers_leaves_the_primary_time_to_lead` saw one election. It was not traced.
- `test_a_request_that_stops_a_primary_is_not_given_to_the_next_and_others_are[find-spin]`: a second primary met the request. It failed once at a load of 60 too. Our guess is
  that a starved primary is deposed before the request has used the 200 ms of processor time that would make it a suspect.

`test_a_page_of_a_common_value_asks_few_groups` also failed once under load, when `explain` showed no global index. It was not traced.

### Traced since

The first three were staged on one core beside five busy loops, where all failed, on a200c8f and after the fixes below. The members' logs were kept from one run of the later build.

| What was seen | Cause |
|---|---|
| Handovers with no fault, in these tests and in the drills | The judgement misfired in two ways when all members were equally starved. [Both are fixed](../bugs/replication/bug-equally_starved_members_pass_the_lead_around.md). |
| The election among costly writers, and the one that is left among large transactions | No handover, but silence. The primary logged that its thread had not turned for half a second, was ready to run, and was in the middle of a write or a vote. With a seventh of a core, a turn of 150 ms outlasts the election timeout. |
| A second primary met the request that spins | As we guessed. Naming it takes 200 ms of processor time, which there came to over a second: in the run whose logs were kept it was named within a millisecond of the successor's election, and that run passed. |

The last two remain. A backup cannot tell such a primary from one that is paused, which it must replace within seconds; and to name a request by the clock would fail any that happened to be running. They cost retries, and no data.
The one election at a load of 80 [in the last round's check](checks-of-the-last-round.md) left no log. Either the misfire or such a silence would explain it, and we cannot say which.

## Beside the work on shared links

Each failed once at a load of over 60, and 35824320 shows the same weakness.

- `test_a_router_that_is_a_stranger_reads_nothing` demanded that the stranger's read run out of time. A second after its start, that router finds itself cut off, and refuses sooner. The test was wrong, and now takes either refusal.
- `test_ten_thousand_clients_are_served_at_once_in_little_memory` saw 223 MiB, against a limit of 200. The router usually grows by 110 MiB, of which 90 are the idle connections'. If it is stalled while the requests arrive,
  it spreads them over all its threads, and nearly all are under way at once while it loads the collection's route. Pausing it shows that every time. **This is not fixed,** and the test is unchanged.

  | Growth with the router paused, MiB, two runs each | Not paused | Paused |
  |---|--:|--:|
  | As it is | 109, 110 | 249, 215 |
  | With the route loaded first | 118, 120 | 184, 190 |
  | With at most 1,024 commands admitted in each thread | 111, 135 | 281, 263 |
  | With a command's state allocated when it begins, and not kept by the connection | 64, 71 | 288, 265 |

  We had guessed that a ceiling at the gate would do, but sixteen threads have room for the whole crowd. The last row saves 5 KB for each idle connection, and may be worth measuring for its speed. The cure is probably smaller state for a command, which is now about 20 KB.

`test_the_slow_log_says_who_ran_what_and_how` failed once in a whole run, at a load of 60 to 90: a count over three groups had not examined exactly 1,000 documents, and the failure did not say how many. **It is not explained.**
We guess that one group was read again. The same count gave 1,000 in 150 tries on a quiet machine, and in 65 on two cores beside six busy loops. The test now prints the line.
It failed again on the way to format 33, at a load of 130: two lines were inexact, though no page had been counted as read again. Pytest cut the printed list short, so the test now prints those lines as text. With random pauses of every process, 42 lines were all exact.

`test_a_queue_of_costly_writers_leaves_the_primary_time_to_lead` failed once, on a `quick` build at a load of about 50: its holder was aborted, as if its forty waiting writes had filled a pool of 100. It had passed twice on release builds.
That is [the cost of never sending a plain write back](../decisions/plain-writes-keep-waiting.md), when a holder is slow. **It is not fixed.** The client's other connections were being served meanwhile, which should count as proof that its pool has room.

## A snapshot's test that rested on an early probe

`test_a_transaction_reads_one_snapshot_in_every_group` failed once, on 42f1f78c, with a write conflict on a read. It wrote to groups that the transaction had not yet used, and expected their old values.
The guarantees allow a rerun there, as they did in 0.4.0. The test had passed only because an early freshness probe usually comes before the write. A router leaves that out for a kind of transaction that has not needed it, and kinds share 256 counters.
After 300 transactions that used one group, the same steps got the conflict eight times of eight. If they first used every group, they got the old values eight times of eight. We do not know whether the probe was late or left out in the failed run.

The test now uses every group first, and keeps all its assertions. A second test has the old steps, and allows only the old values or that conflict. Nobody else has checked this change.
