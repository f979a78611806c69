# The sort of one match differs from MongoDB's (open)

**How it showed.** In [the comparison with MongoDB](same-answers.md#seeds-that-replay), seeds 71005 and 7003. The filter gives an `_id`, and the one match has arrays in two of the sort's fields.
A find whose filter has more than the `_id` returns the document, where MongoDB refuses. A `findAndModify` by `_id` alone, over several groups, is refused where MongoDB goes on.
Neither was a listed difference when P39 was written, and to list it is no fix. [The script](../tests/bugs/sort_of_one_match_differs_from_mongodb.py) shows both.

**Cause.** MongoDB skips the sort only for a bare `_id`. Here a lookup of one `_id` counts as sorted whatever else the filter has. And several groups may each hold a document with that `_id`, so their matches are sorted.

**Why it is open.** No wrong document is returned or changed. A fix would have every lookup tell those filters apart, and make a key only to throw it away. It was not built.
