# A paused refusal disagreed with a miss

*2027-01-05 · retries · fixed*

**How it showed.** A router saw that a name was a view's, and was paused. The view was dropped. Another copy of the write found no collection while one group elected, and matched nothing. The first router then
gave the view's error. In an ordered batch, it said that nothing after that ran, though the other copy had gone on. [The script](../../../tests/bugs/retries/paused_refusal_disagrees_with_a_miss.py) shows it.
Likewise a paused refusal could hide the error, such as a duplicate key, that another copy had met in a real collection.

**Cause.** Such a write is settled in every group, or while one is silent in those that the name's entry lists. So each copy could leave its own verdict in some group, and no order of ranks can tell which was reported.
And a refusal ranked the same as a real collection's error.

**Fix.** One place chooses. A retryable write first offers its verdict to the catalog's group, which keeps the first as a receipt, and only that one is given to any other group (`choose_verdicts`, in `router/src/write/missing.rs`).
That group never changes, and such a write needed it already. The choice is not an answer: a copy that finds a collection pays it no heed, and the groups' receipts settle that race as before.
There a refusal now has its own kind of receipt, `StatementResult::Refused`, which yields to anything from a real collection.

The catalog's group keeps the choice under a session that is derived from the client's, since backups list that group's ledger too. No test needs that; it is a precaution.

**Tests.** In `router/receipts.rs`, `a_paused_copy_agrees_with_one_that_went_round_a_silent_group` fails without the choice, and `a_paused_refusal_for_a_view_yields_to_the_error_of_a_copy_that_found_a_collection` without the rank.
Two more cover a choice that no group has stored, and a full catalog. The randomised orders passed 1,200 seeds, and the simulator 600.
Under load, 16 clients sent 23,438 ordered `bulkWrite`s three times each, two copies at once, while the name changed 1,275 times and groups, the catalog's too, were killed or paused 22 times. Replies and data always agreed.

**Cost.** A retryable write to a view or a missing collection takes one more replicated write, before the others, for every 256 statements. Not measured. It gets `OutOfDiskSpace` while the catalog's group is full, as it did while any other is.
That group keeps its receipts while the session is live, and a small row for the session after that. `Refused` changes a stored format. Writes to a collection that exists are unchanged.

**Limit.** If the catalog's group is vouched for between two copies, it may have lost the choice. A miss that a real error has outranked [made the status `committed`, until a later fix](../catalog/bug-failed_write_is_called_committed_after_a_drop.md).

## Independent check

**The choice and the rank hold. The derived session had [a bug of its own](../security/bug-verdict-is-taken-for-another-users-session.md), which is mended.**

Staged, in `router/receipts.rs`:

- **Expiry.** Verdicts fall idle with their sessions, and none is published to a group. A late copy is then refused, the status stays, and the next number runs (`verdicts_fall_idle_and_are_published_to_no_group`).
- **A vouched catalog.** A write that was answered gets that answer again, and never runs (`an_answer_is_repeated_though_the_catalog_has_lost_its_verdict`). The limit above is for copies that race, and is real: if the disk is from before the choice,
  the paused copy gives the view's error, the other matches nothing, and the status is `committed`. Neither ever runs, and on a current disk they agree (`a_paused_refusal_agrees_with_a_miss_across_a_vouching_for_a_current_disk`).
  The choice is one of the acknowledged writes that [such a vouching gives up](../../decisions/unavoidable.md#two-of-a-groups-three-disks-are-lost-while-the-third-lags), and any other group that kept it could lose it likewise. A later check disagreed, and counts it as [a bug, which is partly fixed and still open](../lost-groups/bug-vouching_forgets_a_refusal.md).
- **A full catalog** costs more than a full group. The retry of an update that *was applied*, in a collection that has been dropped since, gets `OutOfDiskSpace` until there is room, and then its receipt. With a full group it gets the receipt at once.

By reading alone:

- **Twice, or for ever.** The choice picks only between two receipts that change nothing, and any receipt from a real collection outranks both. It is one round, and starts no new plan. Wherever an error was matched for, a `Refused` is matched too or cannot arrive.
- **Collisions.** With logins a stem is a keyed hash, so no user can aim at another's derived session. Without them a client can, as it can at the session itself. The catalog's group runs no client's writes under their own IDs.
- **Leaks.** No status asks for a derived session. A backup lists each as one more session, which no client's ID leads to. Old numbers are taken from seats and data groups, and a derived session is in neither.
- **Growth.** The catalog's group keeps what every data group already does: the receipts of each live session's latest such write, under the same bounds, and a small row for good. Nothing bounds the number of sessions, so a user who may write can now fill
  or load that group as well as the others. Its disk must allow for that.

Nothing was run with real processes or under load, and no backup was restored.

## What one user can do to the catalog

A later check staged it with logins: one database's user sent batches of 1 to 100,000 deletes to a missing collection and to a view, each in a new session, on 16 to 200 connections for two minutes.

- **Fill it, as it can any group.** The catalog's log and store grew to 56 MiB and each data group's to about 48, and no primary passed 280 MiB of memory. Disks have no quotas, and no promise gives them one (P75, X17). The documents now say that the catalog's are among them.
- **A full catalog refuses such writes**, with the retryable `OutOfDiskSpace`. That is P57, since they must store something there. A retry of an applied write gets its receipt once there is room.
- **Depose its primary**, [which was a bug](../limits/bug-long_batches_receipts_depose_a_primary.md).
