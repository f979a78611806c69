# Transactions' upserts of one `_id` race under the command's collation

*2027-01-10 · transactions · fixed*

**Found by** an independent check of queries, 2027-01-09. Release 0.3.0 has it too.

**How it showed.** Two transactions upserted `ada` and `ADA` with a caseless collation, in a collection that has none. Both inserted.

**Cause.** Their `_id`s differ as they are stored, so they share no lock. An upsert that goes straight to one group takes no turn, and a turn is only locked, never written.

**What was weighed,** by reading alone. Nothing was built.

| Option | Verdict |
|---|---|
| Take the turn in one group too | The second waits, but then searches its old snapshot, and inserts all the same |
| Write the turn, so that the second conflicts | It needs a row that is no document, with versions, and so a gate |
| Under the turn, have the group search again at its latest time, and fail the transaction on a match | It looks the most promising. It adds a round to such upserts, and must heed prepared rivals |

**Fix.** Nearly the third. Such an upsert always takes its turn, and the router then searches at the present and at the snapshot. A new match is a write conflict. It needs no new message, so no gate.
In a prototype, 320 racing upserts of 40 IDs made 40 documents, against 109 before and 84 in MongoDB.

**Cost.** One or two more searches when it inserts, and outside a transaction it runs as one of the router's own.

**A wrong guess.** The prototype sent a capped collection's upserts that way too, where no transaction may insert. They still go straight to their group.

**Test.** `test_a_transactions_upsert_conflicts_with_another_spelling_that_came_after_its_snapshot` in `tests/test_collated_keys.py`.
