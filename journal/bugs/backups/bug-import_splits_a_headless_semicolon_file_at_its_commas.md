# An import split a semicolon file with no header at its commas

*2027-01-09 · backups · fixed*

Found by the independent check of the fixes to imports and migrations, 2027-01-09.

With `--fields name,kg --drop`, the row `Ada;1,5;` became `Ada;1` and `5;`, with exit 0.

**Cause.** Another separator was suspected only if every row had exactly as many as the fields need.

**Fix.** It is suspected if most rows have at least so many. A comma file with such values now needs `--delimiter ,`.

**Test.** `test_a_table_with_no_header_is_not_split_at_its_decimal_commas` in `tests/test_import_formats.py`.
