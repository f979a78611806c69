# Large definitions filled every primary

*2027-01-05 · limits · fixed*

**How it showed.** An independent check of [the fix for routers](bug-large_validators_fill_every_router.md) found it; it has no script. A database's owner made 100 empty collections with
4 MB validators. Their primary grew by 430 MiB, and after a restart so did the next. Some thousands would have killed each successor in turn.

**Cause.** A primary holds the bytes of every definition, though it compiles few. Nothing limited how many a database had.

**Fix.** One database's definitions may take 128 MiB, counting 4 KiB for each collection or view, so small ones are bounded too (`router/src/ddl/quota.rs`). Whatever makes one, adds to it or brings it from another
database is checked before its intent is stored. A user who may create collections in any database is exempt, since they could spread them out; so every backup restores.

Keeping large definitions out of a primary's memory was considered. It would not have bounded their number, and every write depends on them.

**Test.** `test_a_databases_definitions_may_take_only_so_much` in `tests/test_authentication.py`, which failed without the fix.

**Cost.** A router reads the database's entries at its first such change, and again after each sixteenth of the room that was left. A full database refuses the write that would create a
collection. The script for routers [now uses four databases](../../reviews/changed-tests.md#large_validators_fill_every_router).

## Independent check

No way round it was found. A full database refused `$out` and `$merge`, from another database too, upserts, `bulkWrite`, a transaction's insert, `createIndexes` and `shardCollection` of a new name, and none left a collection.
It still served writes, renames within it and out of it, drops, the sharding of a collection that exists, and an index that exists. After 100 creations and drops of 4 MB definitions, 40 of views, 60 renames
and 20 `$out`s, all of the room was still there. A backup of a database beyond the limit was restored by a user with only `restore`.

`$out` needs room for a second copy of its target's definition while it runs. The rule that a permit takes the right to get one was read only; the tools send one only after `getPermit` has given it.
