# A file with semicolons was split at its decimal commas

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

`sku;weight, kg` above `A;1,5` was stored as `{"sku;weight": "A;1", kg: 5}`.

**Cause.** Another separator was looked for only in a header of one column.

**Fix.** Without `--delimiter`, any semicolon, tab or bar outside the header's quotation marks is refused, with that advice. So is one in most rows
beneath a header of one column, or one that gives every row as many values as `--fields` names. Nothing is guessed. A header that really has one now
needs `--delimiter ,`.

172 variants of four files, in CSV, TSV and JSON, then showed one silent misreading: `1.200` became 1.2 in a file that also had `1,5`. That now gets a
warning, and replaces nothing. A row of totals is still a document.

**Test.** `test_nothing_is_replaced_by_a_file_that_is_not_whole` in `tests/test_import_formats.py`.
