# An independent check of key zones

*2027-01-08 · sharding · record*

[Key zones](../decisions/key-zones.md) were read by someone who had not written them, before they were merged. All but the last were found by reading, and all are fixed.

| Found | Fix | Guarded by |
|---|---|---|
| A retried `findAndModify` or upsert without the shard key got `OutcomeUnknown`, with no disk lost | The commit also stores the receipt whole in the document's group. After a change of shard key, that is the group of whichever image is returned | `KeepWholeReceipt` |
| So did any retry once the zone's group had been removed, unless a move had carried its receipt | A removal passes them whole to another group of the zone. With none it waits until they expire | `InheritWholeReceipts` |
| So did a retry after a drop, a rename or another group's loss: those three paths never fetched the original | They do | `test_key_zones.py`, for the drop |
| A retried error lost its text, and `keyValue` | Errors are fetched too | The same |
| A fetch that overlapped a removal could ask the heir too soon and the old group too late | It asks again | Nothing stages it |
| Removing a zone's group ended every stream that was behind | Each change goes to a group of its own zone, and a merge reads the heirs again when the list changes | The simulator resumes from before two removals |
| With heirs, two removals at once could hand rows to a group that had already passed on its own | A removal ends only if every heir is still open after the copy | The simulator drains two at once, though not at the worst moment by design |
| A router that died inside `addShardToZone` left a running move passing whole receipts out | The group is told first, and says so in each batch. It joins the zone last | Nothing stages it |
| Each page of receipts with values read the catalog, in clusters without zones too | The same count | |
| `$out` replaced a collection that had zone ranges and was not yet sharded, and so dropped them | It refuses | `test_key_zones.py` |
| A command that ran for 0.4 s was copied to the catalog's disks, values and all, for `currentOp`. 4 seeds of 200 met it, once commands among the faults carried the marked value | Only its name is | Seeds 14, 101, 129 and 145 |

**Read, and found sound:** global indexes, `$merge`, renames, restores, and the entry of a lost group's successor, which keeps its zones. The successor is now told its count as it joins.
A change of shard key is recorded as a delete and an insert, so neither group's history has the other's image.

**The black-box check** has a workload, `zones`, which repeats every write and then searches the files of the outside group and of the catalog for a value of the zone's documents.
Two runs held, with 7,100 repeats, 770 moves, and three groups removed among kills, two of them from the zone.

**A wrong answer that needs no zones** came from one of the new tests, on a loaded machine. A write is applied, its collection is dropped, and its group is removed. Between that group's closing and
its passing on its receipts, a retry was told that nothing matched, since only open groups were asked. A closing group that held the name is now asked first (`AskClosingHolder`).

**Left.** An error that a write's search gave comes from no known group, so its retry gets only the code. A group that was in two zones needs one heir in both for its receipts,
since a receipt does not name its key. No test loses a zone's group for good.
