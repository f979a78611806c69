# A title above a CSV header was misread

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

In five forms it became the header, with no message or with one that named another cause.

**Cause.** Only the shape of the very next row raised the suspicion.

**Fix.** The first 100 rows are read before any is stored. The file is refused if none fits the header, or half are wider, and every fault of a header
names a title. A title as wide as its table shows only by the blank row beneath it: that gets a warning, and replaces nothing. With no blank row it is
a valid table.

**A lead, proved.** Bad UTF-16 became U+FFFD. `encoding_rs_io` can only replace, so `encoding_rs` is called directly, and the record is reported.

**Test.** `test_nothing_is_replaced_by_a_file_that_is_not_whole` in `tests/test_import_formats.py`.
