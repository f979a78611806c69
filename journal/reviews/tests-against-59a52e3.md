# The fixes' tests, run against 59a52e3

*2027-01-05 · testing · record*

A fix needs a test that fails without it. Each bug's script was seen to fail, but `make test` runs a quicker test in its place, and about 130 pages did not say that this had been seen to fail too.
So an independent check ran what it could of those against an optimised `dev` build of 59a52e3, once each, on a crowded machine. That build lacks every fix, so a failure shows less than one with a single fix taken out.

**pytest.** 47 of those pages name 58 such tests, with 100 cases. 79 failed.

| Pages | Result |
|--:|---|
| 39 | At least one of its tests failed, on an assertion or on an error from the server |
| 1 | [A reboot during a replacement](../bugs/replication/bug-reboot_during_replace_stops_the_group.md): both cases ran into the 70 s that this run allowed, which fits that hang and does not show it |
| 1 | [Node's recipe](../bugs/transactions/bug-node_recipe_names_the_previous_transaction.md): no verdict, since the drivers were not installed. That fix is in the recipe, and not the server |
| 2 | They passed, since 59a52e3 did not have the bug: [partial indexes in a backup](../bugs/backups/bug-many-partial-indexes-spoil-a-backup.md), and [an `_id` that was made early](../bugs/retries/bug-retry-repeats-an-insert-whose-id-was-made-early.md) |
| 4 | They passed, and only guard what the fix could break. The bug is left to the page's tests in Rust: [a moving range](../bugs/queries/bug-coll_stats_counts_a_moving_range_twice.md), [a copied document](../bugs/queries/bug-copied_document_forgets_a_removed_fields_place.md), [large validators](../bugs/limits/bug-large_validators_fill_every_router.md), [long keys](../bugs/limits/bug-long_index_keys_stay_in_every_members_memory.md) |

**Recorded answers.** 13 pages name `tests/differential/cases/found.jsonl`. Of its 68 new or changed cases, 54 differ from MongoDB at 59a52e3, and each of those pages' bugs is among them.

**Not run.** The other 74 pages name only tests in Rust, or whole files. Those in Rust cannot be built against 59a52e3, so for them only the script, if there is one, is known to have failed.

## Its data directories

A node of c43cd52 was started on a member's directory that 59a52e3 had written, with its mark and without. Both times it exited 1, and said that the store has format version 20 and that nothing was changed.
Every file in the directory had the same hash afterwards, and so did the mark. With no mark it left an empty file in that one's place, which counts as none.
