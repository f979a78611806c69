# A lost group's restore undid its successor's first deletions

*2027-01-09 · backups · fixed*

**Found by** the independent check of the fixes to archives and restores, 2027-01-09. Documents that were deleted in a successor's first moments came back, with exit 0.

**Cause.** `addShard` turned recording on last, while the successor was already serving.

**Fix.** The consumer is named before the successor is listed. A router sends a joining successor no write until it has begun that one's history. The note of the time is now part of joining, so any router that finishes the join leaves it.

**What failed.** The first version waited up to 10 s for the other groups' histories before it listed the successor. They begin only once the transactions in doubt are settled, so the successor served later,
and the story for `Rule::DoubtSuccessor` no longer met one. It now waits 250 ms then, and the rest while the successor joins. So a healthy group with such a transaction may miss a deletion made while `addShard` runs.

**Cost.** Each write to a joining successor takes three more round trips, two of them to the catalog. Not measured.

**Test.** `a_successor_that_is_still_joining_records_its_deletions`, in `crates/router/tests/router/witnesses.rs`.
