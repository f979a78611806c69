# `import --drop` showed every view empty meanwhile

*2027-01-09 · backups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** During a successful import, unchanged views answered with no documents.

**Cause.** All old views were dropped before the first new one was made. That came with the fix for views and collections that change places.

**Fix.** An unchanged view is left alone, and a changed one is redefined by `collMod`. Only if that is refused, as for another collation, is it dropped and made again.

**Test.** `test_a_view_serves_until_it_is_redefined`.
