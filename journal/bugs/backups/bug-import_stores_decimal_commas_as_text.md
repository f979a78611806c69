# An import stored a column of decimal commas as text

*2027-01-10 · backups · fixed*

**Found by** an independent check, 2027-01-10.

**How it showed.** A TSV column of `1,5` and `2,25` became strings, with nothing said. The manual said so, but sums of it were then wrong.

**Options.** Guessing misreads `1,200`, and `1,2` may be a list. A warning is lost in a nightly job. So the import stops, and names the row, the value and the new `--decimal-mark`.

**Fix.** That applies to an untyped column in which most values so far are numbers, so one such value among notes stays text. `1,200` is a number with either mark, and stops only `--drop`. This replaces the check that looked for a decimal comma and a point before three digits in one file.

**Test.** `test_decimal_commas_are_read_only_as_the_option_says` in `tests/test_import_formats.py`.

**Afterwards,** 90 respellings of one CSV and one JSON file were imported. They showed that a column of `2,250.75` was the same fault, so it stops too. The rest were read as they are written, or refused.
