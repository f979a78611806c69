# An ordinary filter failed on a long list of decimals

*2027-01-09 · queries · fixed*

**Found by** the independent check of clients, 2027-01-09.

**How it showed.** `{prices: {$lt: 0.5}}` got error 146 from a document with 150,000 decimals.

**Cause.** Each comparison wrote out all the digits of the double.

**Fix.** Both numbers are scaled to a whole number times a power of two, and compared exactly in 128 bits. Only a decimal with over 32 places, or a huge one, still takes the old way.
Remembering the last double's digits would have made the count of work depend on what the thread did before.

**Tests.** `a_long_list_of_decimals_is_compared_with_a_double` in `crates/document/tests/cost.rs`, and `a_comparison_in_binary_agrees_with_the_digits`.
