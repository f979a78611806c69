# The quotation marks of a TSV file were stored

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

A spreadsheet's `"_id"` became a field with marks in its name, and `--drop` exited 0.

**Cause.** TSV has no quoting, but spreadsheets and R write it with some.

**Fix.** A value that looks quoted ends the file, with both ways to go on: `--format csv --delimiter tab`, or `--keep-quotes`. To read the marks as
quoting would have changed in silence the values of a true TSV file. To look only at the header would have missed Excel's, which quotes only some
values.

**Test.** `test_nothing_is_replaced_by_a_file_that_is_not_whole` in `tests/test_import_formats.py`.
