# A unique key was seen in two documents between the turns of a commit

*2027-01-05 · retries · fixed*

**How it showed.** An independent check of [commits in turns](../limits/bug-one_decision_deposes_every_primary.md) staged it in one primary. A large
transaction moved a unique key from one document to another. Between its turns, a query for that key returned both.

**Cause.** A query for a unique key waits only for the document that is guessed to hold it, since no other can gain the key unless that one
gives it up. Once a commit had written the new holder and not yet the old, the guess could name the new one, which had nothing left to wait
for. A later page, or a transaction with writes of its own, then went on through the index and met the old one.

**Fix.** A document that an unfinished commit has written is not taken for the sole one, so the query waits for every prepared write that it overlaps.

**Tests.** `a_unique_key_is_never_seen_in_both_its_new_document_and_its_old` and
`a_transaction_with_writes_of_its_own_does_not_see_a_unique_key_twice_either`, in `crates/shard/tests/shard/half_written.rs`.

**Cost.** One more lookup of a lock for each query by a unique key. Not measured.

**Independent check.** Staged at c43cd52. Six transactions each handed 10,000 unique keys to other documents, in both directions. Meanwhile 1,787 queries for one key, in batches of one, each found exactly one document.
A quarter were in transactions with a write of their own. By reading, the only other use of a guess, `guess_holder`, comes after that wait and tests the version of its own time. No primary was killed.
