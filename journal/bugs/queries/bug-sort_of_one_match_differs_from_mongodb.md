# The sort of one match differs from MongoDB's

*2027-01-05 · queries · fixed*

**How it showed.** In [the comparison with MongoDB](../../decisions/same-answers.md#seeds-that-replay), seeds 71005 and 7003. The filter gives an `_id`, and the one match has arrays in two of the sort's fields.
A find whose filter has more than the `_id` returns the document, where MongoDB refuses. A `findAndModify` by `_id` alone, over several groups, is refused where MongoDB goes on.
Neither was a listed difference when P39 was written, and to list it is no fix. [The script](../../../tests/bugs/queries/sort_of_one_match_differs_from_mongodb.py) shows both.

**Cause.** MongoDB skips the sort only for a bare `_id`. Here a lookup of one `_id` counts as sorted whatever else the filter has. And several groups may each hold a document with that `_id`, so their matches are sorted.

**Fix.** `Sort::of_query` tells a bare `_id` from the filter as it is written, which costs no parse. Such a sort never fails: twins that hold parallel arrays are ordered by each field alone.
Any other lookup of one `_id` makes its match's key and throws it away. To call that lookup unordered would have done too, but would send one document through the router's sorter.
`test_only_the_match_of_a_bare_id_is_not_sorted` checks it, and passes on MongoDB 8.3. MongoDB also sorts a bare `_id` that has a `skip`. Groups are not told of skips, so that one still succeeds, with no result.
