# A collection named like one of `$out`'s was left out of backups

*2027-01-05 · backups · fixed*

**How it showed.** A user's collection named `tmp.agg_out.<ObjectId>` was in no backup, and nothing said so. If the ObjectId
was more than a day old, the next `$out` in that database dropped it.

**Cause.** The name alone was taken to show that `$out` had made it.

**Fix.** `$out` marks its collection's entry as temporary, and a rename clears the mark. Only marked collections are left out
or dropped.

**Test.** `test_a_users_collection_is_kept_though_it_is_named_like_one_of_outs` in `tests/test_tools_lose_nothing.py`.

**Cost.** One more field in the catalog's entries.

**Independent check.** Staged. Such collections with old ObjectIds, one of them a `$out`'s own target, outlasted later `$out`s.
They went through a backup and a restore, and through an export and an import as BSON, JSON and compressed JSON, and came back
byte for byte.

**A second** read where the mark is set and cleared, beside the steps of a rename, and found no moment at which a backup misses the target.
