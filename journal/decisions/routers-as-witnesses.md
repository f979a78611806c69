# Routers as witnesses: `aborted` only on proof

*2027-01-09 · lost-groups · current*

**Problem.** Two false statuses were known, and each took a lost group and a dead router: [a write that had gone on without its claim replicas](../bugs/lost-groups/bug-unseated_write_is_called_aborted_after_a_loss.md),
and [a commit whose ID was sent again](../bugs/lost-groups/bug-id_used_again_after_a_loss_is_called_aborted.md). Neither leaves a trace, so the only true answer is `OutcomeUnknown`, for every ID that looks the same.
[A check](../reviews/known-bugs-at-the-end.md) pointed out that this was a choice, and no proof that nothing could be done.

**Chosen.** Each run of a router stores a document in the catalog before it lets anything commit. It remembers each session's highest number. When an epoch begins, or it is stopped, it reports
those and its unclaimed writes, and then says so in its document, or deletes that.

| After a loss | An ID that no group has committed, and that is above its watermark, is `aborted` if |
|---|---|
| Every router has reported | As before: always, or in a blind bucket once a claim replica shows it to be new |
| One has not | It is known to be a transaction's, or is no lower than one that its session has asked to commit since |
| One has not, and the bucket is blind | Never, until an operator runs `forgetUnknownOutcomes` |

A cluster that has had format 30 counts as having a silent router, since those did not register.

| Option | Why not |
|---|---|
| Treat every loss as if a router were silent | It needs no register. But it gives up statuses that can be proved, and a retry after the only group's loss would still run again. |
| Report every number to the catalog at once | That puts the catalog on the path of every write. |
| Strike off a dead router | It may only be paused. Every group would need a fence against it, and would then have to list all its sessions for the catalog, at each death. Not built. |
| Let the claim rows' runs show what is new | The first plan. A run from before the loss covers later gaps, and an unclaimed write is just such a gap. A row has no epoch, and cannot gain a field. So routers report beginnings, and only while a witness is silent. |
| Have the acceptance wait for the routers | It would wait in vain for any that had died. Statuses wait instead, for up to three seconds after the loss. |

**Cost.** Nothing here was measured.

- A router that has ever been killed is silent at every later loss. From then on, an ID whose first statement never arrived is `OutcomeUnknown` for good, unless its session had committed since the loss.
  Each new session then also costs the catalog about two writes for each router, and a document.
- A backup from then on, or from after a blind loss, restores with unknown outcomes until `forgetUnknownOutcomes` is run.
- Each commit and retryable write updates a table in its router. Past about 128,000 sessions, and at a stop, that goes to the catalog, at about 20 bytes a session, for good.
- A router that starts while the catalog cannot even write its log commits nothing until it can.
- A status of `aborted` takes one more read of the catalog, and one more write.

## What is still left

The arguments for the other known wrong statuses were read again, with routers registered.

| Case | Why a register does not help |
|---|---|
| A refused ID commits, after its claim replicas and its router are lost | It shows that some router is silent, but not what that had refused. An answer can be "unknown", but a first statement must run or not, and refusing every new session is an outage without end. |
| A retry runs again, after the only group and the router that knew of it are lost | The same. Its first effect is gone, and a restore that brings that back bars the retry first. |
| A write takes a transaction's number while three claim replicas are down | Both routers may be well. Asking the others would make a write wait for any that is dead. |
| Format 29's lost refusal; a machine restored with its memory | The evidence was a node's, and no router of this format ever had it. |

In a blind bucket with a silent router, a client that sends a whole old transaction again, commit and all, cannot be told from a new session. At first that [made its later numbers look new](../bugs/lost-groups/bug-replayed_transaction_makes_a_later_commit_aborted.md).
