# An import called a compressed export cut short

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

`export --gzip --out x.bson` could not be read back. A `.bson` file went by its name, because a document of 559,903 bytes begins as gzip does.

**Fix.** The next two bytes tell them apart: a document's are 0 and a field's type, while gzip has flags there, or a time that the tools leave 0.

**Test.** `test_bson_is_told_from_gzip_by_its_bytes` in `tests/test_import_formats.py`.
