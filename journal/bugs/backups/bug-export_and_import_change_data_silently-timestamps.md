# An import replaced empty timestamps

*2027-01-05 · backups · fixed*

**How it showed.** A top-level `Timestamp(0, 0)` came back as the time of the import.

**Cause.** Only a restore sent `bypassEmptyTsReplacement`.

**Fix.** Any batch that has such a timestamp is sent with it.

**Test.** `test_no_name_and_no_empty_timestamp_is_lost_on_the_way` in `tests/test_tools_lose_nothing.py`.

**Cost.** A version of MongoDB that lacks the option refuses that batch, and the import fails.

**Independent check.** Staged. Empty timestamps in the first and last of 2,500 documents, nested, and as an `_id`, went through a
backup and a restore, and through an export and an import as BSON, JSON and compressed JSON. None changed.

**A second** made an empty timestamp a hashed shard key. It went through both formats and three restores unchanged.
