# A time series refused a hint by time

*2027-01-09 · indexes · fixed*

Found by the independent check of the promises, 2027-01-09. Error 27 named the unlisted index `$time` as a rival of the user's.

**Cause.** Hints were matched against every index.

**Fix.** `CollectionState::offers` keeps a collection's own index from a client's hint. So a hint by time now needs a listed index, as in MongoDB.

**Tests.** `test_a_hint_sees_only_the_listed_indexes_of_a_time_series`, `test_no_filter_or_hint_sees_a_position`.
