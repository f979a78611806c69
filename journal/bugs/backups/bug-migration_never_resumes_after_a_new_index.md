# A migration never resumed after a new index

*2027-01-09 · backups · fixed*

**Found by** the independent check of migrations, 2027-01-09.

**How it showed.** Every run ended with "its index is refused", though the source's documents fitted it.

**Cause.** The index was built on the target's stale documents, before the event that mended them. Only a duplicate key could wait.

**Fix.** There is one way out: the collection is copied again, with its indexes made first. That is done only if an empty collection in the target takes the definition, so an index that the target lacks support for does not throw a long copy away. Waiting for any refusal would be cheaper, but cannot free an index's name.

**Test.** The script, which `make test` runs.
