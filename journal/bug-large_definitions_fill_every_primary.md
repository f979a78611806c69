# Large definitions filled every primary

**How it showed.** An independent check of [the fix for routers](bug-large_validators_fill_every_router.md) found it; it has no script. A database's owner made 100 empty collections with
4 MB validators. Their primary grew by 430 MiB, and after a restart so did the next. Some thousands would have killed each successor in turn.

**Cause.** A primary holds the bytes of every definition, though it compiles few. Nothing limited how many a database had.

**Fix.** One database's definitions may take 128 MiB, counting 4 KiB for each collection or view, so small ones are bounded too (`router/src/ddl/quota.rs`). Whatever makes one, adds to it or brings it from another
database is checked before its intent is stored. A user who may create collections in any database is exempt, since they could spread them out; so every backup restores.

Keeping large definitions out of a primary's memory was considered. It would not have bounded their number, and every write depends on them.

**Test.** `test_a_databases_definitions_may_take_only_so_much` in `tests/test_authentication.py`, which failed without the fix.

**Cost.** A router reads the database's entries at its first such change, and again after each sixteenth of the room that was left. A full database refuses the write that would create a
collection. The script for routers [now uses four databases](changed-tests.md#large_validators_fill_every_router).
