# Loops over arrays of four thousand IDs failed under a Spanish collation

*2027-01-09 · queries · fixed*

**Found by** the independent check of clients, 2027-01-09. No release had it.

**How it showed.** `$sortArray`, `$maxN`, and `$filter` or `$indexOfArray` that looked items up in a second array, got 146 on 4,000 UUIDs.

**Cause, fix and cost.** Those of [the sorts](bug-sorting_an_array_of_four_thousand_ids_fails_in_a_spanish_collection.md) and [the searches](bug-long_list_cannot_be_sought_in_a_long_array_in_a_spanish_collection.md), which another check found at the same time. An expression's table searches through `seeking` too.

**Test.** `a_long_array_is_sorted_and_searched_within_the_budget_where_letters_contract`. The script covers the tables.
