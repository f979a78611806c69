# A global index made an export fail in MongoDB

*2027-01-10 · backups · fixed*

**Found by** an independent check, 2027-01-10.

**How it showed.** MongoDB refused the option `global`, so the index was missing and the import exited 1.

**Fix.** An export lists those options beside the indexes, where mongorestore ignores them. An import into MongoDB also strips them from earlier exports.

**Test.** `test_indexes_come_back_as_they_were_and_show_mongodb_no_option_of_ours` in `tests/test_import_replacing.py`.
