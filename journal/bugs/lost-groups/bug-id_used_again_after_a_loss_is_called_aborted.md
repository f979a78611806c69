# An ID that is used again after a loss is called aborted

*2027-01-05 · lost-groups · fixed*

**How it shows.** A transaction commits, and three of its session's seats are then lost, as with a cluster's only group. Its status is `OutcomeUnknown`. Its client sends a statement under the same ID,
or an abort with no recovery token, to a router that did not run it. The status is now `aborted`, against P26. No stock driver does this. [The script](../../../tests/bugs/lost-groups/id_used_again_after_a_loss_is_called_aborted.py) shows both.

**Cause.** [A seat shows that an ID is new](bug-only_groups_loss_calls_its_commits_aborted.md) by having heard it claimed since the loss. A claim that was delayed across the whole loss could mislead it too; that was not staged.

**Why it stays.** Take two histories. In one, the ID committed in the only group while the catalog was electing, as promise 5 allows, and its router has since restarted. In the other, it was never used.
Once the group is lost, nothing that is left differs. The client then sends the same command in both, and nothing more. Promise 4 owes `aborted` in the second, and forbids it in the first.
So it is a choice: `OutcomeUnknown` would be honest, but for good, for every new session whose first transaction did not commit. Stock drivers often make that history, and never the first.

Nothing that a command carries tells them apart.

- A session's ID is random, and has no date. Its number may be 1 in both.
- A driver's cluster time is the latest that it has seen anywhere, so one from after the loss comes with an old ID too.
- A recovery token comes only in reply to a statement, and one that is sent again gets a new one. An abort that brings a token which names a group makes no claim, so it does no harm.
  That is what Go's driver sends after a commit that timed out (`an_abort_with_a_token_does_not_make_a_lost_commit_look_new`).

**The attempt.** A flag in `Claim` kept an abort, or a statement that failed, from beginning a run. Both histories were staged in the router's tests. They got the same answers as each other, with the flag and without.

| All that is sent after the loss | As it is | With the flag |
|---|---|---|
| A first statement | `aborted` | `aborted` |
| An abort with no token | `aborted` | `OutcomeUnknown` |
| A statement that fails | `aborted` | `OutcomeUnknown` |

An abort with no token is just what a stock driver sends when its first statement was lost with a router. So the flag took a status from those drivers to protect a client that aborts what it has committed, and left the first row wrong.
It was dropped. `after_the_loss_of_most_seats_a_new_transaction_settles_whichever_of_its_commands_arrives` in `crates/router/tests/router/losses.rs` holds what is owed.

## An answer is evidence too

In the script the status is asked, and is unknown, *before* the ID is used again. The cluster then had the evidence, and threw it away. It now marks an ID that it calls unknown for want of seats, with a bit beside its fence in the catalog, and no later claim
outweighs that (`check_outcome_known`, in `router/src/transaction/status.rs`). So a status never turns from unknown to `aborted` by this path, and the script passes, as does `an_outcome_that_was_called_unknown_stays_so_though_its_id_is_used_again`.

In a blind bucket, a status that is not `committed` takes up to four more reads of the catalog. A new ID that is asked about before its first statement arrives now stays unknown, where that statement used to make it `aborted`.

## What that left, and why

If nobody asks first, the ID is still called `aborted`. `an_id_that_is_used_again_after_its_router_died_too_is_as_unknown_as_a_new_one`, in `crates/router/tests/router/evidence.rs`, stages two histories. In both the catalog elects, router R dies, the only group G loses
all its disks, and that is accepted. Then another router is sent a first statement under ID N, and N's status is asked.

| | While the catalog elected | What is owed |
|---|---|---|
| A | N ran through R | An acknowledged commit, by promise 5. So the status may not be `aborted`. |
| B | Nothing | A status that settles, by promise 4 and `after_the_loss_of_most_seats_a_new_transaction_settles_whichever_of_its_commands_arrives`. It can only be `aborted`. |

Only R and G took any step that differs, and the catalog heard from neither. So all that is left is the same in both, whatever the protocol. The client sends the same bytes in both, and so gets the same answer.

`OutcomeUnknown` in both would be the answer for every transaction that fails to commit in that cluster from then on, until its session had committed one, since any of them could be A. That test forbids it.
No router dies in the test, so a design that registered every router, and had each remember every ID that the catalog lacked, could pass it. It would still meet these two histories, and break promise 4 in B, which stock drivers make, to mend A, which none does.

## Closed

On 2027-01-09 [routers were registered](../../decisions/routers-as-witnesses.md), and that price was taken. Both histories now get `OutcomeUnknown`.
