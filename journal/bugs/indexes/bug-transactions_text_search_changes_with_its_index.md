# A transaction's text search changed with its index

*2027-01-09 · indexes · fixed*

Found by an independent check, 2027-01-09. One search found two notes and then none, and the transaction committed.
Its cause and its fix are [the cursor's](bug-text_cursor_ends_early_when_its_index_is_replaced.md). The second search now fails with 246, which drivers retry.

**Test.** `test_a_transaction_does_not_search_by_an_index_that_is_newer_than_its_snapshot`.
