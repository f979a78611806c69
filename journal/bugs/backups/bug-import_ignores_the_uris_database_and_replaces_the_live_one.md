# An import ignored its URI's database, and replaced the live one

*2027-01-09 · backups · fixed*

Found by the independent check of the tools, 2027-01-09.

`import --uri mongodb://host/staging --from dump/shop --drop` replaced `shop`, and exited 0.

**Cause.** The parser kept that name only as where to log in.

**Fix.** It stands for `--db`, as in mongorestore. But a script may have named it for the login alone, and to follow mongorestore there would replace
a database that 0.3.0 left alone. So with a user and no `authSource`, an import that would send files elsewhere is refused. `--db` overrides the URI,
where mongorestore refuses the pair, since that worked before.

**A lead in the same parser, proved.** An unescaped `/` or `?` made parts of a password a host or an option, which errors quote. Such a string is
refused without quoting it.

**Tests.** `test_the_database_of_the_uri_is_the_one_that_is_loaded` in `tests/test_import_replacing.py`, and
`no_part_of_an_unescaped_password_is_used_or_shown` in `crates/client/src/uri.rs`.
