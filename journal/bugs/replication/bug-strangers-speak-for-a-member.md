# Nodes that were no members spoke for one, and an empty node passed two members over

*2027-01-09 · replication · fixed*

**Found by** reading, in the independent check of members, 2027-01-09. None was staged on real processes.

| What was wrong | Fix | Test |
|---|---|---|
| The messages of a node that applied for the primary's place, or had lost it, counted as the primary's. Backups then waited out the whole election timeout. | Messages about membership end no silence. | `a_node_that_applies_for_a_silent_primarys_place_does_not_speak_for_it` |
| An empty node called only the first three of `--members`. | It calls them all until it has heard of a membership. | `an_empty_node_finds_its_group_through_the_fourth_and_fifth_members` |
| Any node's `RequireFormat` was obeyed, so a foreign one could end the way back from an upgrade. | It takes effect with that link's first message from the node's own incarnation and membership, which is before any entry is stored. | None: it needs a cluster of the last release. |
