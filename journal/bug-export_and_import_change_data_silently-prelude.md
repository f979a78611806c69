# An import skipped a collection named `prelude`

**How it showed.** It came back empty from a JSON export.

**Cause.** `prelude.jsonl` was taken for mongodump's `prelude.json`.

**Fix.** Only a file of exactly that name is skipped, and only if it holds mongodump's note. Likewise `oplog.bson` is a
collection if it has metadata.

**Test.** `test_no_name_and_no_empty_timestamp_is_lost_on_the_way` in `tests/test_tools_lose_nothing.py`.

**Cost.** None.
