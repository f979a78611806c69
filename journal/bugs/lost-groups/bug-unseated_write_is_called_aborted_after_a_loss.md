# A write that went on without its seats is called aborted after a loss

*2027-01-05 · lost-groups · fixed*

**How it shows.** A retryable write is acknowledged while every other group and the catalog are down. Its own group then loses all its disks, and that loss is accepted.
`transactionStatus` says `aborted`, where the guarantees say `OutcomeUnknown`. The write's document went with the group, so the answer agrees with the data, but not with what its client was told.
[The script](../../../tests/bugs/lost-groups/unseated_write_is_called_aborted_after_a_loss.py) showed it in 2 of 2 runs, one of them at c43cd52.

**Cause.** Promise 5 has the write [go on without its seats](../retries/bug-retryable_write_takes_a_transactions_number.md), so only the lost group knew of its number.

**An earlier attempt** was to make every unheard ID unknown, by treating every bucket as [blind](bug-only_groups_loss_calls_its_commits_aborted.md) after any loss. It is one condition in `record_old_numbers`. In the router's test cluster:

- The write's status became `OutcomeUnknown`, as wanted.
- So did the status and the commit of an ID that the cluster had never heard of, however long after the loss.
- So did the status of a transaction that was open at the loss, and had never asked to commit. `what_may_have_committed_only_in_a_lost_group_is_not_called_aborted` failed for these two.
- Worst, so did transactions that began and aborted *after* the loss, in a group that was never lost: in 1 of 40 sessions with three groups or five, and in 12 of 40 with seven, where none had.
  A seat that is left has a run from before the loss, which shows nothing to be new. Their drivers were told to repeat the commit, where they should run the transaction again.

The last could be mended with more in each seat's row. The second is the price of any fix, and every cluster that has ever lost a group would pay it. The bug takes two outages, the second a total loss,
and its answer agrees with the data. So the attempt was taken out.

## The router is a witness

That attempt, and the argument beside it, overlooked that in the script the router outlives the group. It now remembers each session's highest number that went on without three rulings, and reports those to the catalog as soon as
that answers (`router/src/transaction/unseated.rs`). The next acceptance of a loss makes them old, so the status is `OutcomeUnknown`, and a retry never runs again. The script passes.

- *Claiming again in the background* was the first idea. A late claim turns a transaction that holds the same number from begun into refused, which the tests in `numbers.rs` would notice, and it would go when writes stop claiming.
- *Storing them as old numbers at once* would make an earlier loss count against later writes. So they wait under another field, and the acceptance renames it.

It costs nothing while the seats answer. While they do not, a router stores at most four reports a second, with about 18 bytes for each session that has written, and they stay for good. It remembers a million sessions. Not measured.

## What that left, and why

The write is still called `aborted` if no report reaches the catalog before the loss is accepted: its router has died, or is paused or cut off for all that time.
`a_write_whose_router_died_too_is_as_unknown_as_a_transaction_that_never_ran`, in `crates/router/tests/router/evidence.rs`, stages two histories. In both, every group but G is electing, the catalog too, and router R is sent one command under ID N.
Then R dies, G loses all its disks, the others elect, and the loss is accepted.

| | The command | What is owed |
|---|---|---|
| A | A retryable write for G | An acknowledgement, by promise 5 and `a_retryable_write_needs_only_its_own_group`. So the status may not be `aborted`. |
| B | A transaction's first statement, which waits for its seats and never runs | A status that settles, by promise 4. It can only be `aborted`. |

Only R and G took any step that differs, and neither sent anything that arrived. So every survivor has the same state in both, whatever the protocol, and the question is the same: a session and a number. The answer is the same too.
`aborted` is false in A, and `OutcomeUnknown` breaks promise 4 in B. No answer serves both.

**Why not `OutcomeUnknown` in both?** The survivors cannot tell which ID R was sent either, so it would be the answer for every ID that they have not heard of, for good.
`what_may_have_committed_only_in_a_lost_group_is_not_called_aborted` forbids that: its number 5 is unheard of, and must be `aborted`. Its history is A's for the survivors, if R is a router that they do not know to exist.

That last condition is the one opening. If every router were registered before it served, and an acceptance heard from each, unheard IDs could be `aborted` when all had answered, and unknown when one had not. That would pass the test, in which no router dies, and would
still break promise 4 in B. It was not built. A router that has ever died would have to be struck off, or it would spoil every later loss, and that takes a fence in every group, since it may only be paused.

## Closed

On 2027-01-09 [routers were registered](../../decisions/routers-as-witnesses.md), and that price was taken. Both histories now get `OutcomeUnknown`.
