# An aborted transaction's indexes stayed, if another router had looked first

*2027-01-09 · indexes · fixed*

**Found by** the third independent check of the core, 2027-01-09, through the `creates` workload. No release had it.

**How it showed.** A transaction made a collection, another router read the name, and the transaction then added a TTL index. An insert through the other router did not wait for
the creator. It made the collection exist, so the index outlived the abort, and expired the document.

**Cause.** An earlier fix had an insert ask the group whether the collection was in use. A group says that it is, if it holds a later version than the asker's. That is sound for a collection which a write made,
since nobody redefines one before it exists. But a creator's `createIndexes` does.

**Fix.** For a collection with a creator, `is_unused` names the highest version, so that only a committed write counts. Reads pass the same function, and had taken such a collection to exist.
The other probes either name the catalog's own version, or go on to a store that fails if the entry has changed. No message changes.

**Cost.** A router whose route is from before the commit may have to ask the catalog, if the collection has since left its first group.

**Test.** `test_nor_does_it_if_its_router_knew_the_collection_before_its_indexes`.
