# A year of two digits was stored in the first century

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

`04.03.27` under `date(02.01.2006)` became the year 27, since `%Y` takes from one to four digits. Four must now stand where the year begins, or the
row is reported.

A sibling: `double()` stored `1e999` as infinity and `1e-999` as 0. Those are reported too.

**Test.** `test_no_typed_value_is_changed` in `tests/test_import_formats.py`.
