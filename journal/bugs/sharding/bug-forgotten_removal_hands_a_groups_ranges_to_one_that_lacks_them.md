# A forgotten removal handed a group's ranges to one that lacked them

*2027-01-09 · sharding · fixed*

**Found by** the independent check of the fixes to restores and vouching, 2027-01-09.

**How it showed.** A vouched catalog had forgotten that g2 was added, and g1 drained into it. Reads then lacked g1's documents, and their `_id`s could be inserted again.

**Cause.** Whatever ranges a closed group still has are taken to be empty, and go to an heir. Only g2 knew better, and it was not listed.

**Fix.** Until the catalog is reconciled, no such range goes to an heir, and it is not reconciled while there is one. Repeating the `addShard` lets it adopt the move.

**Cost.** Until then those ranges fail, as do backups, and a vouched group waits. If the collection's drop was forgotten instead, the operator must drop it again.

**Test.** The script of this name, which `make test` runs.
