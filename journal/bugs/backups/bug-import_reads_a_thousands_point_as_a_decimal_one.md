# An import read a point between thousands as a decimal one

*2027-01-09 · backups · fixed*

Found by the independent check of the fixes to imports and migrations, 2027-01-09.

`--drop` stored `1.200` as 1.2 beside `1.300,50`, or if the first `1,5` came after row 100.

**Cause.** The check saw only the first rows, and only commas after plain digits.

**Fix.** It sees every row as it is read, and knows numbers with both marks. A late doubt is a bad record, which stops the replacement.

**Test.** `test_nothing_is_replaced_by_a_file_that_is_not_whole` in `tests/test_import_formats.py`.
