# An upgrade stopped writes under a long collated list

*2027-01-09 · transactions · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09. No release had it.

**How it showed.** A Spanish collection of 0.3.0 whose validator or partial index listed 4,000 IDs took no write after the upgrade. Such a view could not be read, and the backup was refused whole.

**Cause.** Those rules could no longer be parsed, as with [a query's own list](../catalog/bug-list_of_four_thousand_ids_fails_in_a_spanish_collection.md).

**Fix.** The same, which cures the validator, the index and the backup. The view still failed, since the planner seeks each of a query's values in a partial index's list. That search now has the whole allowance.

**Cost.** By the prices, it is still refused above about 11,000 such IDs in both lists, where 0.3.0 took 15,000.

**Test.** That page's, and the script.
