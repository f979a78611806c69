# A late `createIndexes` made a finished restore look unfinished

*2027-01-05 · backups · fixed*

**How it showed.** After a restore had exited 0, a paused router ran its copy of a `createIndexes`. That made a collection in
`waybill_unfinished_restore`, and every backup was then refused.

**Cause.** The restore repeated a command whose first copy could still run. A late `create`, `shardCollection` or `insert`
did the same, and a late `updateUser` or `collMod` undid what an operator had changed since.

**Fix.** All of them carry [permits](bug-import_repeats_drop_and_loses_documents.md), which it revokes before it repeats one.

**Test.** `test_late_copies_of_a_restores_commands_do_nothing` in `tests/test_tools_lose_nothing.py`.

**Cost.** That of permits.

**An independent check** held up each write of a `create` whose client then died, in the router's harness. The last still made
its collection, which in a restore would stop every backup. The next run's
[fence](bug-import_repeats_drop_and_loses_documents.md) now stops it.
