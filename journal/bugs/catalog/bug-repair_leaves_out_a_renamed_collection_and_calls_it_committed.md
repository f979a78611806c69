# A repair left out a renamed collection, and called its transactions committed

*2027-01-09 · catalog · fixed*

**Found by** an independent check of the known issues, 2027-01-09.

**How it showed.** A collection was restored, renamed and lost. `--lost-group` from the same backup warned that it was not in the backup, and half of a transaction was `committed`.

**Cause.** A loss was tied to the backup by its collection's identity or name. A restore changes the first, and a rename the second.

**Fix.** The catalog notes the last collection that had been made at each restore, and a loss's record says whether its collection is later. One that is not, and that the backup
lacks, counts as the backup's if any of the backup's collections is gone (`backup/src/backup/lost_group/kinship.rs`). The backup's commits are then unknown until it has been put back.

| Option, by reading | Why not |
|---|---|
| Count every lost collection that the backup lacks | One new collection would make all the backup's commits unknown |
| Count those only if one of the backup's is gone | The same for an application that makes and drops a collection each day |
| Keep the first name in a restored collection's entry | It is exact, but needs a gate, and knows nothing of what 0.3.0 restored |
| Ask at the repair whether there has been a restore | A repair counts as one, so its second run would differ from its first |

**Cost.** It errs towards unknown: for a collection that was there before another cluster's backup was restored beside it, and if 0.3.0 made the last restore or accepted the loss.
The consumer `lost-GROUP` is then kept too. Each batch of restored outcomes takes three more requests to the catalog. Format 30 ignores the note and the field, so there is no gate.

**Tests.** The script of this name, and `test_a_repair_tells_a_renamed_copy_from_a_new_collection`.
