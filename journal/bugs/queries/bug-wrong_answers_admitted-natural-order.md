# `$natural` order was that of `_id`

*2027-01-05 · queries · fixed*

**How it showed.** Unless `_id`s rose, "the latest document" was another one.

**Cause.** Documents are stored by `_id`, and the order of insertion is not kept.

**Fix.** A sort by `$natural` and the hint `{$natural: -1}` fail with 238. The hint `{$natural: 1}`, the usual way to
ask for a scan of the collection, still scans by `_id`.

**Test.** `test_natural_order_is_never_that_of_the_ids` in `tests/test_same_answers.py`.

**Cost.** An application whose `_id`s do rise must now sort by `_id`.

**An independent check** ran pymongo's suite, which meets no such refusal. The changed line of
`hints_are_obeyed_or_refused` is as strict, and now covers both directions.
