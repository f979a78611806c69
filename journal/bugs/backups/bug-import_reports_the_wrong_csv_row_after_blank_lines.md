# A bad CSV row had the wrong number after blank lines

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

Row 20 was called 11, since the `csv` crate does not count empty lines. They are now counted in [each row's own
text](bug-stray_quote_swallows_csv_rows_silently.md).

**Test.** `test_a_bad_first_row_is_reported_by_its_number_like_any_other` in `tests/test_import_formats.py`.
