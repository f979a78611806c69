# A transaction's second update of a document stopped its primary

*2027-01-05 · limits · fixed*

**How it showed.** A transaction emptied a list of 110,000 values under a unique index, and then set one more field of that document. The second
statement held the primary for over ten seconds. So did moving 55,000 such values to another document.

**Cause.** To see whether the transaction had already given a key up, a statement searched an edit's whole list of index entries, once for each entry.

**Fix.** The list is kept in order, and searched by halves. Reading found a sibling: a transaction that passes one unique key through many
documents leaves an entry for each, and every later statement passed them all uncounted. They now count towards its turn, as stored dead entries do.

**Tests.** `a_later_statement_of_a_transaction_costs_no_more_for_the_keys_that_an_earlier_one_changed` and
`a_batch_that_passes_one_unique_key_along_takes_turns_by_the_documents_that_had_it`, in `crates/shard/tests/shard/effort.rs`. The first compares
the two statements' times, since the old work was counted nowhere.

**Cost.** One sort of a list that is nearly in order, for each edit. Not measured.

**Independent check.** By reading: every edit that has entries is made in one place, which sorts them, and a prepared one is never searched. No other list
of a transaction's was found that a statement searches once for each entry. Nothing was changed.

A second check staged it: 100,000 keys in either order and 3,000 of 1.5 KB, given up and then followed by 200 updates, a `findAndModify`, a delete and an insert that took them; one document's keys spread over many; and
30 unique indexes at once. There was no election, and other writes waited 1.5 s at most. All but the long keys ended at a transaction's 32 MiB.
