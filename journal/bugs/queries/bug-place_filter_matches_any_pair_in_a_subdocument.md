# A place filter matched any pair in a subdocument

*2027-01-09 · queries · fixed*

**Found by** the independent check of queries, 2027-01-09.

**How it showed.** `$geoWithin` matched `{depot: {name, at, docks: [1, 2]}}` by its `docks`, and `deleteMany` deleted it.

**Cause.** Filters and indexes shared one function, which takes a subdocument for a list of places. MongoDB does that only for the keys of a `2d` index; we checked that its `$near` does not either.

**Fix.** Filters and distances take only an array for a list. An index's keys are unchanged, and are a superset. A partial index whose filter matched such a document keeps its entry, so the changelog has a step for those.

**Test.** `test_a_subdocument_of_places_is_no_place`, whose answers are MongoDB's.
