# A check of refined shard keys, and of changing a key by a copy

*2027-01-10 · testing · record*

An independent check read the diff of [`refineCollectionShardKey`](../decisions/refining-a-shard-key.md), and ran throwaway scripts against real processes.
The build was `quick`, from before the listing was made faster in 57a3783e, unless a row says otherwise. The machine's load average was 75 to 125, so no time here is a measurement.

## Found

| Find | Outcome |
|---|---|
| [A vouched disk brings an array back into the refined key](../../tests/bugs/lost-groups/vouched_disk_has_an_array_in_a_refined_key.py). After a split, a query by the whole key misses the document, `validate` passes, and the backup fails | Fixed after this check ended |
| A `$merge` whose rows lack the new field stops matching, and inserted a twin. One that names the old key and `_id` in `on` fails with 51183 | The manual said that programs with the old key keep working, and now has the exception. It was not compared with MongoDB |
| In a copy, a document that is deleted just before the rename can be deleted again just after it. It stays if the program dies there | The manual admitted only that it can reappear, and now says both |

## Run

| Trial | Result |
|---|---|
| 19 rounds of two refinements and three moves within one old key, under nine clients: retryable updates, changes of the new fields, `updateMany`, `deleteMany`, racing upserts, transfers and audits. They had twins, and missing, dotted and hashed new fields. Half had a spanning unique index. In turn there was no fault, a paused router, the refining router killed, or a primary killed. The last four ran on a later build of the author's | No client saw an error. The documents matched what was acknowledged, and so did a cursor, a snapshot and a change stream from before |
| 912 repeats of retryable writes, with seven shapes of filter and four pairs of keys, across two refinements and four moves. It ran twice | Each got its first reply, and changed nothing |
| Six runs of `updateMany` or `deleteMany`, with the router paused midway through a refinement and a move. Two changed the new field | Each document was written once, and the counts were right |
| Null, `MinKey`, `MaxKey` and documents as values and bounds; four shapes of array; an orphan with an array. It ran twice | Every document was found after each of nine moves, and each array was refused |
| Duplicates sent to a spanning unique index throughout; key zones from before and after; a `$lookup`. Each ran twice | All 2,392 duplicates were refused, the ranges reached their zones, and the join was whole |
| A rename, drop, index build, backup, second refinement, move and drain, each begun during a refinement of 40,000 documents | The counts were right. The drop failed the refinement with 26. The move was refused with 2, since its bound was too short for the new key. The backup was not restored |
| **Failed:** that drain on its first run, and a drain after the trial of zones | Neither ended, in 60 s and 20 s. The second's reply said that it waited for another group in its zones, which the script had taken away. The first followed the same trial, but its reply was not kept. With no zones it ended in 8 s |
| The catalog vouched for on disks from before, with four collections | It took the longer keys from the groups, and every answer was right |
| A group vouched for on disks from before, with four collections | Two were right. One had the array above. In the fourth, a document whose new field had changed since the disk was there twice, as after any lost change of shard key |
| `restore --lost-group` from a backup from before, with the refinement before or after the loss | Unchanged documents came back. Three whose new field had changed since the backup were left out, and named. One that had been deleted before the loss was back, as the manual warns |
| An archive restored to five times around a refinement, under writes to twins | Each equalled a snapshot of its time |
| A standby whose follower was killed around each of six refinements | Both sides were alike each time |
| `migrate` between two clusters: following throughout once, and stopped throughout twice | Each cut-over passed, with the longer key. It copies the collection again |
| A rolling upgrade from 0.4.0 | The command was refused with 115 until `finalize`, and worked after it |
| **Inconclusive:** 400,000 documents, beside three writers and an `updateMany` | The script gave the switch 60 s, and so compared nothing. The command took about 210 s |
| 100,000 documents likewise, with 120 s allowed, and the primary killed during the listing | It took 39 s. The jumbo mark lapsed, the balancer spread the one customer over three groups, and every write was there once |
| The page on changing a key by a copy, under transfers, deletes, inserts and changes of key. A primary was killed in step 4 in every other run | Seven runs lost and halved nothing, and gave only error 121. **Inconclusive:** the script's time limit cut off the eighth |

Reading the changes to `updateMany`, racing upserts, twins and `updateLookup` found no wrong answer for a collection that is never refined.

## Not tried

- Killing the router at each step by a fail point. It was killed five times, at a random moment in the first 150 ms.
- Collations, a global index that is not unique, and `updateLookup` under load.
- `migrate` from or to MongoDB, and a collection that is larger than the cache.
