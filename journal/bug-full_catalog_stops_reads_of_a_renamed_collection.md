# A full catalog stops reads of a collection that is being renamed (open)

**How it showed.** The catalog's disks filled in the few round trips of a rename. Reads of its names then failed with `OutOfDiskSpace`, though the collection's own group was well, and a full disk is to refuse only writes (P57).
Other collections were served. Once there was room, the collection was whole under one name. [The script](../tests/bugs/full_catalog_stops_reads_of_a_renamed_collection.py) shows it.

**Cause.** No group serves a collection that [a rename has suspended](bug-rename_waits_for_a_group_that_fails_late.md). To finish the rename and to call it off are both writes to the catalog, which refuses them as it does any statement.
By reading, the same goes for a drop or a move of a whole collection that is caught half way: whoever meets one must store its next step (`continue_change`).

**Why it is open.** Those steps should be allowed the reserve, as a prepared transaction's decision is, and a change should begin only while there is room. That needs a new kind of write in the protocol. It was not built.
