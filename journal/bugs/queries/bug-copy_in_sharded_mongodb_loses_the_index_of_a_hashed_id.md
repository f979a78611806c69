# A copy in a sharded MongoDB lost the index of a hashed `_id`

*2027-01-09 · queries · fixed*

**Found by** an independent check of the fixes to imports and migrations, 2027-01-09. No release had it.

**How it showed.** `migrate` and `import` exited 0, and MongoDB could move no chunk of the copy.

**Cause.** Both had begun to drop a hashed key's index if the original listed none. Waybill never lists one for a hashed `_id`.

**Fix.** That change is undone, since a spare index does less harm.

**Test.** The script, which `make test` keeps.
