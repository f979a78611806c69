# An import refused the twins of its own export

*2027-01-09 · backups · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** Of 100 documents whose `_id`s were shared under two shard keys, it loaded 50.

**Cause.** A ranged collection is loaded into one group, and the import did not ask for twins as a restore does.

**Fix.** In a sharded collection that it has made, it sends a document whose `_id` is taken once more, with `allowTwins`. We first sent that always, but it takes a right that `readWrite` lacks. Such a user still gets the duplicates reported.

**Test.** The script, which `make test` runs.
