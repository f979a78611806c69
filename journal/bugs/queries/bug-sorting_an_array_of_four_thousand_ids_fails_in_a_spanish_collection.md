# An array of four thousand IDs could not be sorted in a Spanish collection

*2027-01-09 · queries · fixed*

**Found by** the independent check of the fixes to collated lists, 2027-01-09. No release had it.

**How it showed.** `$push` with `$sort`, and `$sortArray`, got 146 on 4,000 UUIDs under `es`. 0.3.0 takes 16,000.

**Cause.** 83052937 sorts a long list by its keys, since a comparison is priced at its worst. It missed the sorts of items.

**Fix.** Those, and `$minN` and `$maxN`, now go through `sort_list` too. A descending sort reverses the items before and after, so that equal ones keep their order.

**Cost.** A key for each item, where letters contract.

**Test.** `a_long_array_is_sorted_and_searched_within_the_budget_where_letters_contract`.
