# A status query failed the retry of a miss that a group slept through

*2027-01-05 · retries · fixed*

**How it showed.** A retryable update in a missing collection matched nothing while one group elected. After the election its status was `committed`, and a retry then got `TransactionTooOld`.
Nothing was written, and the status never changed. [The script](../../../tests/bugs/retries/status_fails_the_retry_of_a_miss_that_a_group_slept_through.py) shows it.

**Cause.** That group has no record of the miss, so the query makes it refuse the number. A write to a missing collection needed every group that answers.

**Fix.** If a group refuses, and one that the name's entry lists has stored the miss, the router goes on as it does when a group is silent (`spread`, in `router/src/write/missing.rs`).
That way is safe whatever the other groups would have said, and a listed group's refusal still stops it. The stored miss shows that the number is committed already, so a copy that was only forestalled is refused as before.

**Tests.** In `router/receipts.rs`, `a_miss_that_a_group_slept_through_is_repeated_after_a_status_query` fails without the fix. `a_miss_that_is_no_commit_does_not_go_round_a_group_that_refuses_it` guards its bounds.

**Cost.** Such a refusal takes one more read of the catalog, and a request to the listed groups. The retry then revises the entry in each round, which takes 0.2 seconds each time.

**What that left.** If the first copy's router dies in its second round, the entry may list no group that has the miss. The status is then `committed`, and the retry is still refused. No client has had another answer.
`a_miss_whose_router_died_in_its_second_round_is_repeated_after_a_status_query` shows it. Asking every group would not do: the one that the entry lists may be the one that refuses, and
only receipts that are passed on lift a refusal. So a fix would have to ask every group for the miss, and pass that session's receipts on to the listed groups, as a move does, before it went on.
That is a new way for receipts to travel, which would have to be checked against moves, expiry and lost groups. It was not tried.

**The rest of the fix.** Nothing has to travel. A miss is stored only after the first round has stopped every copy, and one stored miss makes the number committed, so the second round has nothing left to do. A copy that is refused now asks every group, and
reports a miss that any has stored (`recall_misses`). A miss yields to a real receipt, which a later number drops, so every group that could have had one must still hold some receipt (`a_write_that_was_applied_is_not_told_that_it_missed`).
The retry is still refused if some group is silent just then, or if the name has by then been given a collection in a group that the query made refuse.

## Independent check

**It holds.** Its test fails with the fix taken out. By reading, it cannot undo `aborted`: it needs a stored miss, whose group answers a status query with `committed`, and a group that has refused the number stores none.
It runs nothing, and does only what a copy could already do while the refusing group was silent.

The router cannot tell a status query's refusal from that of a later write. So a copy may now be told "no match" again though a higher number has reached a group that the entry does not list. That is the answer that it had,
and a listed group still refuses it. `a_miss_that_a_later_write_has_passed_never_runs`, which this check added, then makes the collection in each group: the copy never applies, and stays `committed`.
The script passes. Not tried: batches, a lost group, or real processes under load.
