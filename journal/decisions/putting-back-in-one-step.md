# Putting a lost document back in one step

*2027-01-10 · lost-groups · current*

`restore --lost-group` runs beside applications. It looked, and then inserted, and three bugs lived in that gap: [a deletion](../bugs/lost-groups/bug-lost_group_restore_undoes_deletions_made_while_it_runs.md),
[an insert in another group](../bugs/lost-groups/bug-lost_group_restore_stores_a_document_twice.md), and [a unique key](../bugs/lost-groups/bug-lost_group_restore_doubles_a_key_until_finalize.md).

| Option | Why not, or what it costs |
|---|---|
| A client's transaction for each batch | Not built. It may move to a later snapshot, which hides an insert and its deletion. It locks nothing in other groups. It cannot hold twins or capped documents, and one duplicate aborts 2,000 inserts |
| The router's own transaction, with `Reserve` in every group | Not built. It closes the gap between groups, and has the last two faults |
| Looking again afterwards, and deleting | Not built. An application could read the document meanwhile, and the command would no longer only insert |
| **Each insert names a time** | One more round for each batch, and two reads in a sharded collection. Each document keeps its own outcome |

The command learns every deletion up to a time, looks up the batch, and sends `unchangedSince`. The owner checks the `_id`'s places, and its collated spellings, for a later deletion, in the step that checks its keys and stores it.
It refuses too if its history is too short, or the range has moved. The router first refuses any `_id` that has appeared in any group since that time, or that any has deleted. A refused document is judged again from the start.

The router's look takes no lock. An insert in another group that is concurrent with the command can therefore end beside the restored document. That is the outcome of the restore coming first: `_id` is not unique across groups,
so an application that finds a document missing and then inserts it has the same race with any writer, and no lock of ours would end it.
