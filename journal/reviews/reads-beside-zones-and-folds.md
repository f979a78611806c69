# Independent check of reads beside zones, folds and moves, and of samples

*2027-01-08 · queries · record*

**What broke.** A small leading `$sample` could never pick most documents, if their `_id`s came in clusters. It bisected the keys 64 times, which tells only eight bytes apart, and then stepped over at most 256 rows.
Its test had integers for keys, and the benchmark compares only how many documents come back. It was found by reading.

Each row is 200 samples of 20, from 20,000 documents. A uniform sample gives about 3,625 different documents, and 400 picks in each tenth.

| Collection | Before | After | The change |
|---|--:|--:|---|
| `customer:N` and `shipment:N`: different documents | 512 | 3,573 | After 24 halvings, begin again from the outermost rows that are left |
| `{tenant, number}`, with four tenants: the same | 1,007 | 3,572 | The same |
| A tenth updated ten times: picks in that tenth | 1,686 | 247 | Draw again on meeting an older version |

The first change also moves the cuts of a split scan, so the new test counts and orders such scans too. Only the first four draws for each document are refused, or a much updated collection would have to be scanned.
Where the estimates leap by more than a block, a pick now steps further. That was not tried by itself.

It is still not uniform, as the manual says. A tenth of large documents got 270 to 300 picks. Just after 150,000 inserts the newest tenth got 947, probably since rows in memory are not compressed; after more writes elsewhere it got 408.
On the crowded machine a sample by integer keys took 1.3 to 1.7 ms before, and 2.4 ms after, beside a build. Those runs were not alternated, so they do not tell what the fix costs.

**What held, at `8b7286f6`.** A clustered collection of 24,000 documents was made and indexed in a transaction, and then sharded over three groups with a key zone. In two runs, of five minutes in all, 1,078 reads preferred backups,
which served 27,000 pages. They were sums, counts, skips, a view, and sorted or slow cursors, 285 of them exhaust cursors. Beside them came 24,000 transfers, some changing the zone of a document, 586 requests to move a range,
102 changes of the zone's group, and killed primaries. No read failed, and each had every document once and the right total. Only 981 folds were logged, in the second run, so folding was lightly tried.

**Against MongoDB.** 14,000 new cases ran: seeds 912001 to 912008, and 912101 and 912102 of each family. Two differed in ways that `known.py` does not recognise, and neither is a wrong answer.

- `$week` with a bad date and an empty time zone names the other fault.
- After an `$unwind`, MongoDB's `$graphLookup` gave two answers for one start. Waybill gives its first both times. The excuse for MongoDB's cache reruns each stored document alone, and so misses this.

**Only read.** Exhaust cursors' last batches, hints by a clustered index's name, and the checks after a backup's page.
