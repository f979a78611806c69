# A dropped name waits for its old group (open)

*2027-01-05 · catalog · open*

**How it shows.** For an hour or so after a drop, the name cannot be given a new collection while the old one's group elects, even by a write that cannot be a retry. [The script](../../../tests/bugs/catalog/dropped_name_waits_for_its_old_group.py) is the test, and is expected to fail.

**Cause.** The old group's receipts are passed on before the new collection is stored (`create_over` in `router/src/ddl/collections.rs`).

**A fix was built, and left out.** If one of those groups was silent, the collection was stored all the same, and its entry listed them. Every drop, rename and removal carried the list on. A write that might be a repeat
did not go by such an entry: it first collected the receipts, as the balancer did too. That ended the wait for transactions, for `create`, renames and `$out`, and for writes that are not retryable, which drivers' are by default.
A router that still had the old route went on waiting.

## Independent check

**The story that defeats it.** A retryable insert runs in g2, and its collection is dropped. While g2 elects, a collection in g0 is renamed to that name. Then g2 serves again, and loses its disks before the balancer's next round.
The loss is accepted. Nothing is left to collect, and a retry runs a second time. Without the fix the rename ends only when g0 has the receipt, and the retry is answered from it.
`a_name_that_has_been_used_again_no_longer_needs_its_old_group`, in `router/losses.rs`, failed with the fix and passes without it.

The gap is about a second, and longer if the catalog cannot be written. But a fix for a wait may risk no wrong answer. It widened [another bug](../lost-groups/bug-retry_under_a_reused_name_applies_twice_after_a_loss.md), and has not been tried again since that was fixed.

**Nothing else broke it.** Staged: seven kinds of write, each after it had run, missed or been refused for a view, against a new collection with each of three shard keys or none; a repeat of a committed and of an aborted transaction;
receipts that expired before they were collected; and a move that collecting called off. Read, and not staged: groups' copies of entries, abridged entries, `updateMany`, `$out`, forgetting, a removal that races the collecting, and vouching.
Restores were not followed, and it was not run under load.

**Read again on 2027-01-09, and not built again.** Any fix that acknowledges the new collection first leaves the receipt in the old group alone for a while. If that group is then lost, the best answer to the retry is `OutcomeUnknown`, where today it gets its receipt.
