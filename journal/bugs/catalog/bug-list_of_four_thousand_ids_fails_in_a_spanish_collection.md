# A list of four thousand IDs failed in a Spanish collection

*2027-01-09 · catalog · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09. No release had it.

**How it showed.** A `find` with `$in` of 3,000 UUIDs got 146 under the collation `es`. 0.3.0 takes 15,000.

**Cause.** Parsing sorts the list. Since b9eef011, each of those comparisons was charged to the budget for both whole texts, at the price of contractions.

**Fix.** In such a locale a long list is first put in order by its keys. One pass of comparisons then confirms that order, and draws on the allowance by the list's size (`collation/lists.rs`).
`$nin`, `$all`, `$pullAll`, `$addToSet` and an expression's table sort in the same way. The whole allowance alone would have covered only three fifths of what 0.3.0 took, and let a small filter spend six budgets.

**Cost.** A key for each item. A list of over about 2 MB that came already sorted is still refused, though 0.3.0 took about twice that. These figures are worked out from the prices.

**Test.** `a_long_list_is_sorted_within_the_budget_where_letters_contract`.
