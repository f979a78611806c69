# A long list could not be sought in a long array in a Spanish collection

*2027-01-09 · queries · fixed*

**Found by** the independent check of the fixes to collated lists, 2027-01-09. No release had it.

**How it showed.** `$in`, `$pullAll` and `$addToSet` with 6,000 IDs got 146 on a document whose array held 6,000, under `es`. 0.3.0 takes 8,000.

**Cause.** Each item is sought by about 13 comparisons, and [the allowance](../../decisions/risen-prices.md) covered only four readings of the document.

**Fix.** Every binary search of a list goes through `seeking`, which lets it draw on the allowance for as many steps as it takes.

**Cost.** A runaway query that searches lists of 16 or more can now spend the whole allowance, about a second, before it is refused. The allowance itself is no larger, so by the prices it ends at about 10,000 such IDs on each side.

**Test.** `a_long_array_is_sorted_and_searched_within_the_budget_where_letters_contract`.
