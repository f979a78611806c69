# An import dropped a collection that it could not make again

*2027-01-05 · backups · fixed*

**How it showed.** Found by reading the new limit on a database's definitions. In a database that is over it, as after a restore, `import --drop` by its owner dropped a
collection, and was then refused its `create`. It exited 1, with neither the old documents nor the new.

**Cause.** The import first tries to make the collection under another name, but did so only for one with options.

**Fix.** It does so for every collection that it would replace. That trial has since become [the replacement itself](../../decisions/importing-whole-or-not-at-all.md).

**Test.** `test_an_import_drops_nothing_where_no_collection_can_be_made`, in `tests/test_tools_lose_nothing.py`. A fail point stands in for the limit.

**Cost.** One more `create` and `drop` for each such collection. A database with no room for one more definition cannot be replaced by an import until something is dropped.

**Independent check.** Read: every trial is made before the first drop. Eleven imports with `--drop` left no trial behind.
