# Reconciling the catalog and the groups after a vouching

*2027-01-09 · lost-groups · current*

**How we knew.** Two independent checks vouched for disks that lacked a drop, a move or an index. Seven of their finds had one cause: routing rests on
a group's remembering what it was told, and on no group's being ahead of the catalog. A vouching breaks both, and nothing mended them.

| Option | Why not, or why |
|---|---|
| Routers forget their routes when a group begins an era | Requests under way keep theirs, and indexes and recording stay broken. |
| Treat the group as a lost one's successor | That takes an operator's command, and writes off votes and receipts that the disk still has. |
| The group refuses requests until it is told | It needs a new message and row, so it would wait for an upgrade to be finalised. |
| **Routers hold routed requests until the group is reconciled** | Chosen. The term tells them of the era, and the links are one place that every request passes. |

A data group is told of drops, given each definition, and asked about each index. Its moves are called off and its global indexes retired, as for a successor.
The catalog goes the other way: it adopts the latest copy of each entry that the groups keep. Overriding the groups was no option, since the documents have moved.

**A wrong guess.** A group that has forgotten a shard key has no listing by it, and its next move would copy nothing. We first had the router notice that, and list
the documents. Our test then lost them all: a move's own `Install` came first, and hid the difference. So whatever compares two definitions is now in the group (`shard/src/data/departures.rs`).

**Two more.** We let a group be reconciled [before the catalog](../bugs/lost-groups/bug-late_adoption_of_a_move_deletes_writes_made_after_vouching.md), and took it that
[a recipient still has its range](../bugs/lost-groups/bug-vouching_for_both_ends_of_a_move_deletes_the_last_copy.md). Both deleted documents.

**Cost.** A vouched group serves only once a router has reached the catalog, with a few requests for each collection. Its global indexes are rebuilt even if its disk was current.
Ever after, a definition that it lacks is checked with the catalog before it is installed. A cluster that was vouched for under 0.3.0 is reconciled once, at its upgrade. None of this was measured.

**What is left.** A router of format 30 holds nothing back. Nor does one that hears of the new term late, through a relay. A recipient that forgot a move [now refuses that collection](ranges-arrive-on-every-disk.md).
A collection whose making the catalog forgot stays forgotten. If no group has a copy that accounts for the latest owners, the collection and every backup fail until it is dropped.
An estimated count is too high while a forgotten range is swept.

## What each kind of old disk comes to

| The old disk lacks | In a data group | In the catalog |
|---|---|---|
| A drop | It is carried out again | It is finished |
| A move | A donor's primary sets its store aside, and then clears its copies. A recipient has the range, unless the disk is an image from before the move | It is taken from the groups |
| An index, or options | They are installed again, and writes wait while a unique index is built. One that can no longer be built is dropped everywhere, unless it is unique | They are taken from the groups |
| A rename | It is carried out again | It is undone |
| A group's key zones | It is told again | They are taken from the group, once an upgrade from 0.4.0 is finalised |
| A new collection | It is empty there | It is taken from the groups, if the catalog lists them all. If its name is in use, it becomes `NAME_recovered_NUMBER`. A view stays forgotten |
| A group's removal | | A router that saw it records it again. If all routers have restarted since, start the group's nodes, or accept its loss |
| A new group | | A router that knew of it lists it again. If all have restarted since, repeat its `addShard` before anything else, since its ranges fail until then |
