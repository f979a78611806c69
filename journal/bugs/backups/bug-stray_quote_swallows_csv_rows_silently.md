# A stray quotation mark swallowed CSV rows

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

An unclosed mark in row 10 was closed by the opening mark of row 900. The rows between became one value, and `--drop` exited 0.

**Cause.** The `csv` crate makes some row of any text. It has no strict mode, and a search found no well-kept crate that does.

**Fix.** `exchange/rows.rs` keeps each row's text, and demands that the values give it back when written again. That also finds a quotation that is
open at the end, so the marker row that did so has gone. A bad row of one line is reported by itself. One of several lines ends the file, since its
rows cannot be told apart. A space before an opening mark had stored the marks, and is reported too.

A stray mark that is closed by an inch mark at the very end of a value in the same column is valid CSV. No reader can tell it from a value of several
lines.

**Test.** `test_nothing_is_replaced_by_a_file_that_is_not_whole` in `tests/test_import_formats.py`.
