# An import skipped a collection named `prelude`

*2027-01-05 · backups · fixed*

**How it showed.** It came back empty from a JSON export.

**Cause.** `prelude.jsonl` was taken for mongodump's `prelude.json`.

**Fix.** Only a file of exactly that name is skipped, and only if it holds mongodump's note. Likewise `oplog.bson` is a
collection if it has metadata.

**Test.** `test_no_name_and_no_empty_timestamp_is_lost_on_the_way` in `tests/test_tools_lose_nothing.py`.

**Cost.** None.

**Independent check.** Staged. Collections named `prelude`, `oplog`, `prelude.json`, `oplog.bson`, `x.metadata.json`, `a.gz`,
`a/b` and `a%2Fb`, also in databases named `prelude` and `oplog`, went through a backup and a restore, and through an export and
an import as BSON, JSON and compressed JSON. Their documents had the fields of mongodump's note. All came back byte for byte.

**A second** imported `prelude`, `x.metadata`, `a+b`, `a b`, `-` and a name of 200 bytes over themselves with `--drop`, as BSON and as JSON. Nothing differed.
