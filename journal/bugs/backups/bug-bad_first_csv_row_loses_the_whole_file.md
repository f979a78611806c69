# A bad first CSV row lost the whole file

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

It was taken for proof of a title. [The first 100 rows now decide that](bug-import_misreads_a_csv_file_with_a_title.md).

**Test.** `test_a_bad_first_row_is_reported_by_its_number_like_any_other` in `tests/test_import_formats.py`.
