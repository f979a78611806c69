# An import with the wrong delimiter stored whole rows

*2027-01-10 · backups · fixed*

**Found by** an independent check, 2027-01-10.

**How it showed.** With `--delimiter ';' --drop`, a file of commas replaced a live collection with documents of one field, and exited 0.

**Cause.** The option was how a user settled a doubt about the separator, so it turned the check off.

**Fix.** A header that the given delimiter leaves whole, and that has another separator, is refused. Two like files may really be of one column: rows that are each in quotation marks, and rows that all have another separator under a header that has none. Those replace nothing, and otherwise load with a warning.

**Test.** `test_a_table_that_the_given_delimiter_does_not_divide_replaces_nothing` in `tests/test_import_formats.py`.
