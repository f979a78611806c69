# A full catalog stopped reads of a collection that was being renamed

*2027-01-05 · catalog · fixed*

**How it showed.** The catalog's disks filled in the few round trips of a rename. Reads of its names then failed with `OutOfDiskSpace`, though the collection's own group was well, and a full disk is to refuse only writes (P57).
Other collections were served. Once there was room, the collection was whole under one name. [The script](../../../tests/bugs/catalog/full_catalog_stops_reads_of_a_renamed_collection.py) shows it.

**Cause.** No group serves a collection that [a rename has suspended](bug-rename_waits_for_a_group_that_fails_late.md). To finish the rename and to call it off are both writes to the catalog, which refuses them as it does any statement.
By reading, the same goes for a drop or a move of a whole collection that is caught half way: whoever meets one must store its next step (`continue_change`).

**Fix.** A write to the catalog says whether it ends a change that has begun (`may_use_reserve`). Such a write may take the reserve, down to the last part, as a status's refusal may. No change begins on full disks, so these writes are few.
That covers every step of `continue_change`, the end of a move's turn, and settling a provisional collection.

With no room at all, a drop is read as done, since it cannot be undone. A rename is not helped: it may still go either way, and its groups serve neither name. To serve it read-only under the old name would need groups to answer
for a suspended version, and that was not built. Such a catalog soon cannot log the ceilings that its own reads need, so it is as good as down, and a rename waits for that too.

**Tests.** `crates/router/tests/router/full_catalog.rs` fills the catalog at every step of each change.

**With no room at all it is still open** (2027-01-09), and `so_it_is_when_the_catalog_has_no_room_at_all` is expected to fail. One design was worked through on paper, and not built: to read by an uncached route at the suspended version.
But a group serves any request that names its version, so the suspension rests on no router ever having such a route. Updates and deletes get their routes as reads do, and a transaction's snapshot may move past the rename.
Groups would first have to refuse writes at a nameless version, behind a gate.
