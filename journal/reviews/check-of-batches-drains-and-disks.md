# An independent check of batches, drains and disks

*2027-01-08 · testing · record*

The fixes to the write path, to drains, and to the replica and its store were read by someone who had not written them. Stories in which two features meet
were then staged, in the deterministic tests or on real processes. The machine's load was between 20 and 170, so the timings are rough.

## What broke

Each test was seen to fail first.

| Story | What happened | Now |
|---|---|---|
| Two disks are lost, the operator vouches for the survivor, and its disk goes before the others have caught up | Both empty members had been excused, and so were voters. A voter's floor is only a precaution, which it drops when its source has lost its disk. They **served an empty group**, with no consent. The window is the whole resync | Only as many are excused as a majority needs. The other is a learner, whose floor stops the group: the state that vouching for an empty member has always given. An excuse counts only at the gate, and only from a member whose log is readable. `a_survivor_that_loses_its_disk_before_it_has_taught_anyone_stops_the_group_again` |
| Ten large blob files, then 90 flushes of a quiet member, then a third of the documents go | The oldest tenth of the files held nearly every byte. 4.1 of 6.4 MB were copied at once, where room for a tenth had been checked. No file goes until the copy is whole, so a disk that was being drained for lack of room would fill | The share is chosen by the files' sizes: a tenth of the bytes, half the free space, or one file. `collecting_needs_no_room_for_a_copy_of_the_store`. No really full disk was tried |
| A router is paused while it makes a dropped collection again, and the group that it chose is removed | It passed the old receipts to a group that had already given its own to its heir. The heir took the collection, and **ran two retried inserts again**. This needs no bookmark, so it is older than these fixes, but a bookmark widens the window | The router checks that the group is still active after it has passed them on. `a_collection_that_is_made_again_in_a_closing_group_does_not_repeat_a_write_to_the_old_one` |
| The catalog loses even its reserve in the middle of a rename | Reads fail, at 7 of the rename's steps. The fix said so, but took the bug out of the known issues | Open, and listed again. `so_it_is_when_the_catalog_has_no_room_at_all` |

**Wrong guesses.** The third story passed three times before it failed. The group whose turn it was had held the old collection, so its removal changed the entry, and the paused router's write was refused.
For the first, marking an excused floor as no precaution was considered. It needs a new stored field, or a guess from terms that would also stop sound members.

## What held

| Story | Result |
|---|---|
| 1,778 random `bulkWrite`s over two collections, in and outside transactions, against the same writes one by one on unsharded ones. A nested key was changed by operators, pipelines, replacements and upserts, beside long searches, earlier reads, a global index and 1,758 moves | The same answers and documents |
| 2, 8 and 48 upserts race over 2,500 documents of one key | One document each time, in 0.05, 0.1 and 0.6 s |
| `updateOne`, `findAndModify` and `updateMany` upsert together, 117 times, beside 63 moves and 20 kills | No key twice |
| Three clients run `updateMany` while nine keep changing three documents' keys | 349 ran, each on every document once. The slowest took 0.6 s |
| 233 moves beside those kills, 26 builds of a compound and a unique index, `collMod`, and documents that are briefly duplicates or cannot be indexed | Each index counted every document, 78 duplicates were refused, and 2,501 sessions' retries changed nothing |
| A crash, a reboot or a partition of each member, 0 to 200 ms after vouching | Nothing is lost, and it costs at most a second vouching. `a_fault_just_after_vouching_costs_at_most_another_vouching` |
| A load of 20 MB beside 199 clients that replace 200 KB documents | 1.7 and 4.1 s, against 0.75 s alone. Headroom did not starve it |
| 100 MB of 4 KB documents, replaced three times over in 90 s | A member wrote 3.4 bytes for each, against 2.5 in the last release. Its blob files ended at 131 MiB, against 219 |
| The options file, for 25 s after that crowd had stopped | It changed in the first 5 s, and then no more |
| Every file of a new cluster | None is open to other users |

These were only read:

| Suspicion | Why not |
|---|---|
| A session's change and its row in the feed's log fall in different entries | Entries end only between requests and between imported documents |
| A new primary of the recipient has lost the build that `CheckIndexes` saw | The reply waits for all that is logged |
| A move of format 29 resumes with sessions missing | It has no feed, so it begins a whole pass |
| A bookmark outlives its task | A closing group never reopens, and each task names its groups' incarnations |
| A stored known commit index stops a healthy group | Every log that may lead reaches it. After a vouching it is ignored, and any entry of the new era is later, even if a replacement forgets the vouching. A full disk only skips storing it |
| The scrub takes a compaction for damage | It asks again whether the file is live. Without direct reads it drops the file's pages first. A short read in the middle of a file would count as damage, and cost a resync |
| A restored machine sends before it checks | The event loop flushes, and so checks, before it carries out any effect |
| Changes begin on a full catalog's reserve | Only steps of a stored change may use it. A bookmark may not, and losing one costs only time |
| `$merge` trusts a dropped unique index | A drop raises the version, which the probe checks |

**Left, by reading.** A stale copy whose entries in all indexes together are too large fails the recipient's build, and the move then asks for the index to be made again.
A new `createIndexes` waits for any build that a copied move is waiting for, however long that takes.

## Tests that the fixes changed

| Test | Verdict |
|---|---|
| `a_group_that_lost_two_disks_stops_until_an_operator_vouches` | The old one was wrong: it asserted that the runbook's step is refused. The new one keeps its seed, its stop and its vouching for an empty member, in 30 cases. The refusal is still asserted where it is right. Neither tried a third loss |
| `test_vouching_needs_consent_and_frees_a_rebooted_node`, and the HTTP test in `test_tls.py` | They send the new header, so each 403 is still for the reason that it was. As strict |
| `test_upserted_ids_from_many_groups_stop_short_of_the_largest_message` | Moved, unchanged |
| `drain_beside`, and its stream of validators | Stricter: it had passed without the fix |
| `MANIFEST_SEEDS` with shorter turns | A new workload, made harder |
| The shard's tests of moves, the mark's tests, and the replica's harness | New arguments only. The harness forgives a stop only after a test has staged a restore |

## Arguments

- **[No fix exists without a VM generation ID](../bugs/limits/bug-machine_restored_with_its_memory.md): agreed.** It leaves out the routers and the catalog, which do not save it. The router that saw the write may die with the primary.
  Telling the catalog of each commit would make every write wait for its election, and so would break promise 5 too. Treating a long pause as a reboot stops the group in the first story.
- **[`TCP_USER_TIMEOUT`](../decisions/threads.md): agreed.** The protocol allows a link to be cut at any time, and no healthy process was found to stop reading one. Its test covers a backup, and not a paused router or primary.
- **[The 22 s of hot documents](../measurements/slow-to-clear-after-a-replacement.md): agreed that the replacement is not shown to matter, but it is not explained.** Its open question was tried twice, flat out.
  16 clients made 61 to 81 moves a second. 2,000 made 1 or 2 in the first second, about 35 in the next, and 69 to 82 by the fifth. So a crowd costs some seconds as it arrives, and no lasting collapse was seen.
