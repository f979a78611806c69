# An import through a link replaced another database

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

After `ln -s monday/shop shop_monday`, `import --drop --from shop_monday` replaced `shop`.

**Cause.** The path was resolved to give `.` a name, which also followed links.

**Fix.** A directory goes by the name that it was given. `.` goes by the shell's `PWD`, if that is the same directory, since `cd` through a link made
the same mistake.

**Test.** `test_a_link_goes_by_its_own_name` in `tests/test_import_replacing.py`.
