# A restore compared counts, and not contents

*2027-01-05 · backups · fixed*

**How it showed.** By reading. A document that was changed on its way in, or while it lay in the staging database, left the count right, and the
restore printed `Restored`.

**Cause.** The role `restore` may not read documents, so they were only counted.

**Fix.** `validate` with `digest: true` sums a 128-bit hash of each document's bytes. The restore computes the same sum as it verifies the backup's files,
and compares the two before any collection gets its real name, and again if it carries on after an interruption.

**Test.** `test_a_restore_compares_the_documents_and_not_only_their_number` in `tests/test_tools_lose_nothing.py`.

**Cost.** One router reads every restored document once, a collection at a time; not measured. A collection that an interrupted restore had already given
its real name is still only counted, since it may have been written to.

## Independent check

Four restores of 50,000 documents with a TTL index, empty timestamps and long shard keys, while primaries were killed, raised no false alarm.
