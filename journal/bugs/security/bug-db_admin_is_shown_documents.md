# `dbAdmin` was shown documents

*2027-01-05 · security · fixed*

**How it showed.** A failed index build quoted an array. And seven calls of `collMod` and `validate` gave one character of any
field, by the count of documents that failed the validator.

**Cause.** Only a duplicate key was hidden from a user who may not read. Nothing kept such a user from having a filter tried on the
documents. A partial index was a third way: `keysPerIndex`, its size, or a failed build say which documents match.

**Fix.** Error 16746 no longer quotes the array, to anyone, so no log or stored failure holds it either. For a user who may not read,
`validate` does not evaluate the validator at all, and says so in a warning; and a partial index is refused with error 13. `restore`
is exempt, since it can grant itself any role.

**Test.** `test_a_failed_index_does_not_quote_an_array` and `test_only_a_reader_may_try_a_filter_on_documents` in
`tests/test_authentication.py`.

**Cost.** MongoDB lets `dbAdmin` alone do both. A migration that makes partial indexes here needs `read` as well. An ordinary index
still tells its maker how many documents have a field, and whether values repeat; docs/security.md says so.

## Independent check

Some fifty commands were tried as `dbAdmin` with `enableSharding`, on documents full of one word: failing indexes of each kind, `collMod`, `validate`, statistics of
collections and views, views that would fail on a value, `explain`, and shard keys that cannot hold. No reply had the word. Both tests fail at 8d0580a.
