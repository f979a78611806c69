# A retry under a reused name applies twice after a loss (open)

**How it shows.** A retryable write runs, and its collection is renamed. The group with its receipt is lost, the loss is accepted, and the old name gets a new collection. A retry runs there too, though the first
copy's change lives on under the other name. It should fail with `OutcomeUnknown`. It takes a client that goes on retrying until an operator has acted, as `timeoutMS` can.
[The script](../tests/bugs/retry_under_a_reused_name_applies_twice_after_a_loss.py) shows it for a write without the shard key. The router's harness showed it for a plain insert, whose renamed collection was then moved.
By reading, the same holds after a drop, and while the name is unused the retry of an update is told that nothing matched.

**Cause.** [The numbers from before a loss](bug-retry_applies_twice_once_its_receipt_is_lost.md) are consulted only for a write that searches, or may change a shard key. Any other is taken to have its receipt with its document.
That is true only of the collection that the write first met.

**Fixes that were thought through, and not built.**

| Fix | What it lacks |
|---|---|
| At the acceptance, list every group in the entries of unused names that listed the lost one. Or give the successor every group's sessions | It finds a receipt that moved with its document, but that of a write without the shard key is nowhere |
| Mark an entry whose name has had another collection. Under it, a number from before a loss yields to its receipt or gets `OutcomeUnknown`, as `refusal` has it do | A router may not have heard of the loss, or may hear of it only in `call_by`, after the write was planned |

The second is the one to finish. The acceptance would have to mark and redefine every entry that involves the lost group, so that the route itself brings the news, and the name's later collections would inherit the mark.
Misses need it too. It changes the format.
