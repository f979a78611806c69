# A rename waited for a group that failed late

*2027-01-05 · catalog · fixed*

**How it showed.** If one of a collection's groups lost its primary just after a rename had heard from it, the healthy groups served neither name until it was back.
This was what was left of [an earlier bug](bug-rename_spreads_an_outage.md). [The script](../../../tests/bugs/catalog/rename_waits_for_a_group_that_fails_late.py) shows it.

**Cause.** The catalog decided a rename before its groups had stopped serving the old name. It could then be neither finished nor called off.

**Fix.** The same steps, with the decision last (`catalog/src/rename.rs`, `router/src/ddl/rename.rs`). The groups of both collections first install a version that has no name, and so *suspend* them.
Then the target's last prepared writers are waited for, its receipts are passed on, and the rename is decided. Whoever finds a group silent before that calls the rename off, and its own router tries again once the group is back.
The same is done after a second if a prepared transaction is in the way while any group lacks a primary.

**Why it is safe.** To decide and to call off are both writes over one revision of the target's entry, so only one ever succeeds, however late the other comes. Before that write nothing has been done that cannot be
undone: a suspended collection keeps its documents, and a spare copy of a receipt does no harm. No entry is ever served at the nameless version, since both outcomes pass over it. So a group that holds it turns every older route away, and takes the next version, under either name, from
the first router that has that. A late copy of it is ignored, or sends stale routers to the catalog. The rename is decided only once *every* group has stored the suspension, so one that is silent afterwards can never serve either name as it was.
If it is called off, a group that never heard of it goes on under the old name, which is right. Silence only chooses between the two outcomes, so no clock is trusted.

**Tests.** `crates/router/tests/router/renames.rs` fails a group at every step, with the rename's router running, paused or dead, with stale routes, retries and late copies of every request.
`a_group_that_fails_at_any_step_holds_up_no_other` fails if a rename is never called off, and if either collection is not suspended.
[The randomised orders](../../decisions/randomised-orders.md) passed 3,000 seeds with it, and the simulator 400 that change collections.

**Cost.** A rename that replaces a collection makes one more write to the catalog, and each group installs two definitions where it installed one. Neither was measured. A try that is called off has held both names up
for about half a second, and has aborted the open transactions that wrote to them. The catalog's entries have one more stage, and a group's `Holding` one more field.
The rename waits only 50 ms for a replaced collection to be dropped. It then leaves a note in the catalog, and the balancer tells the group that missed it (`router/src/ddl/eviction.rs`). A note stays if that group is down for long.

**What still waits.** Both names, if the *catalog* falls silent after the suspension. It may have stored either outcome, as with [a view while it changes](../../reviews/waits-that-remain.md#a-view-while-it-changes).

## Independent check

**One bug, which its author had foreseen, and it is fixed.** The drop of a replaced collection was sent and forgotten. A catalog that was vouched for takes another group's word for a drop, so a collection that only one group held stayed there,
and that group could never be removed. Hence the note. `and_can_be_removed_although_the_catalog_has_been_vouched_for` fails without it.

**No lost data or wrong answer was found.** These stories are now tests in `renames.rs`:

| Story | The test fails if |
|---|---|
| The balancer's router stops at any point of a census of many pages, while a suspended collection is renamed from the last page to the first | the census reads the catalog at two times |
| A vouched catalog has forgotten a collection that is suspended | the balancer takes its absence for a drop |
| A backup picks its time at any step, and a stale router then writes to the target, with and without a try that is called off | the target is not suspended |
| A group's disk, or the catalog's, fills at any step | (not tried with a fault put in) |
| Retryable writes keep missing the new name while another group is down | (not tried with a fault put in) |

**With the note,** 600 more seeds of the randomised orders passed, as did 300 of the simulator and 159 end-to-end tests of collections, `$out`, backups and the tools. Before it, 25 scripts on renames, drops and restores passed.
The `promises` drill found nothing wrong with `names` or `backup` under kills, pauses, cuts, storms and swapped groups. One `restore` of 160 failed: it began while a storm had killed both routers, and never connected.

**By reading only:** shared increments, global indexes' keepers, cursors, a group that is formed again during a rename, and `dropDatabase`.

**Two older windows are a few round trips wider.** If the catalog's disks fill during a rename, its names give errors until there is room, which is [an open bug](bug-full_catalog_stops_reads_of_a_renamed_collection.md). And while some group is down, retryable writes that miss the new name
revise its entry every 200 ms, so a try that takes longer is called off; `create` has the same limit.

**A second check, of the note, found nothing.** It is stored only after the decision, and read only for a suspended or moving collection that has no entry, once the catalog has been vouched for.
An id is not drawn again: a catalog that has the note has the counter too, unless a paused router stored the note after a vouching, and then the counter has leapt past all that the groups hold. A restore draws new ids, and carries no notes.
`a_note_drops_no_collection_that_is_made_after_a_vouching` stops the rename's router at steps on both sides of the note, vouches for a catalog that has kept or forgotten everything, and has a second vouching forget new collections while they are suspended.
It fails if any id counts as noted. The rest was by reading.
A note is also left for good if its router dies before the group answers. That is one small document each time.
