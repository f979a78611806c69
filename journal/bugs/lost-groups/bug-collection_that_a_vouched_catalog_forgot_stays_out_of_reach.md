# A collection that a vouched catalog had forgotten stayed out of reach

*2027-01-09 · lost-groups · fixed*

**Found by** the independent checks of vouching, 2027-01-09, as a known issue with no script.

**How it showed.** Two collections were made while one member of the catalog was down. After that member was vouched for, both read as empty, though no group had lost anything.

**Cause.** Reconciling asked the groups only about what the catalog listed.

**Fix.** It also adopts each collection that a group holds and the catalog lacks, from the groups' copies of its entry (`router/src/ddl/vouching/creations.rs`). Until it has finished, whoever would use or drop a free name first asks the groups for it.

The danger is to bring back a dropped one, since a group that gave its ranges away is not told of a drop. So every owner is asked. If they have all been vouched for too, the copy must be later than the catalog's entry for the name.
A name that is in use is not taken away: the collection comes back beside it, as `NAME_recovered_NUMBER`. That is the usual end of a forgotten rotation, whose rename is undone.

**Cost.** A few requests to each group for each such collection, and for each new name until the catalog is reconciled.

**Left.** One stays out of reach if an owner's `addShard` was forgotten too, or no copy accounts for its latest owners. A read finds nothing until it is adopted. Views stay forgotten.

**Tests.** The script of this name, and `a_catalog_takes_back_a_collection_whose_making_it_forgot` with the two after it.
