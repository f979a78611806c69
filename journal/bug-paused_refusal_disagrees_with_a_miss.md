# A paused refusal can disagree with a miss (open)

**How it shows.** A router sees that a name is a view's, and is paused. The view is dropped. Another copy of the write finds no collection while one group elects, and matches nothing. The first router then
gives the view's error. In an ordered batch, it says that nothing after that ran, though the other copy went on. Nothing applies twice.
[The script](../tests/bugs/paused_refusal_disagrees_with_a_miss.py) is the test, and is expected to fail.

**Why it is a bug.** An error in `writeErrors` is final (P34), and a command that is delivered again gets the same reply (P33).

**Cause.** There are two ways to settle such a write: in every group, or while one is silent in those that the name's entry lists. Receipts do not say which way they came. The group that was silent stores the refusal, and that outranks the miss.
By reading, the same lack gives three lesser cases. A paused refusal and a real collection's error rank the same, so two copies can get different errors. A miss that was outranked still makes the status `committed`.
And a copy that runs in a new collection can find a miss that [is about to be replaced](bug-outranked-miss-is-found-later.md).

**What was tried.** Replacing outranked misses mends the case in which neither copy has answered yet, and cannot mend this one. No other order of ranks can either, since the two copies may swap parts.
To answer `OutcomeUnknown` for a split would also hide a real error from before a drop, and leaves the wrong receipt for a third copy.

**What would fix it.** A receipt that says it was *chosen*, by one listed group, and outranks those that were only offered. Every split would go to that group. That changes a stored format and the rule for listing holders, and has not been written.
