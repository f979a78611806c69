# Sharding an emptied collection said that writes were given up

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the second fixes to vouching, 2027-01-09.

**How it showed.** In a group that had ever been vouched for, it set the whole store aside and raised an alert.

**Cause.** An empty collection's first layout takes keys from its group with no move, which looks like a forgotten departure.

**Fix.** The store is set aside only if the collection has a document to lose.

**Test.** The script, which `make test` runs.
