# A second hunt for requests that stop a group

*2027-01-04 · testing · record*

After the [work budget](../decisions/work-budget.md), [containment](../decisions/containment.md) and the [backup fixes](../decisions/every-backup-restores.md),
someone who had written none of them sent every reported case again through pymongo. All were gone. The same check then read
the new code for holes, and tried each suspicion on a running cluster while it watched terms, memory and a bystander's
reads. Times are from a development build on a crowded 32-core machine.

## What it found

The budget bounds one call into the query engine. Nearly every hole was a loop around such calls, or around reads of the store.

| Request | Before | Now |
|---|---|---|
| One `createIndexes` of 40 costly partial indexes, on one document | No primary for over a minute. Each build listed the keys of all 40, and all took a step in one go. | Refused in 1.2 s. Builds and sweeps take turns. |
| The same, one index at a time | The document could not be deleted or moved. | A document's indexes share half a budget, which writes, builds and `restore --check` all enforce. |
| 110,000 unique keys, inserted and deleted under new `_id`s | An election in the sixth round: the check walked every dead entry. | It leaps over long runs, and refuses the third round. |
| An `updateMany` in a transaction that changes none of 700,000 matches | An election at the commit. Those locks had no size, but the prepare record lists them. | They count towards the 32 MiB. |
| 40 costly updates queued on one document | An election, since woken writers ran with no break. | After a tenth of a second they join the backlog. |
| 24 transactions of 25 MiB, committed at once | An election, since votes and decisions never waited. | They do after a tenth of a second. All commit, and a bystander waits 3 s. |
| Shared increments | A decision wrote whole documents, and parsed filters, that nothing had counted. | Documents count, and filters are not parsed. |
| A scan over 900 MB of dead index keys | A bystander waited 1.9 s. | 0.6 s. Long keys count as work, and so do a range's hidden copies. |
| A validator of nearly 16 MiB | The catalog's entry had no room to record a move. | Options, indexes and bounds have limits that leave room. |
| 100,000 small inserts, with `cache_mib=64` | 22 s. Their receipts outgrew the cache, and were read again at each turn. | 1.2 s |

Three smaller answers now agree with MongoDB's: `Timestamp(0, 0)`, an upsert whose filter is plainly false, and a `$rename`
that overlaps a positional path. Our first version of the timestamp had a bug of its own. As a shard key, a retry would have
been given another time and so another group. That insert is refused.

## Two documents with one `_id`, in an `updateMany`

If one took the shard key that the other had just left, it was updated twice and the other not at all.

- *Have the router notice a repeated `_id`.* It cannot notice one that is inserted after its scan.
- *Ask that the document has not been deleted since the scan.* One transaction's delete and insert leave a single version,
  which looks like an update.
- *Ask that it is unchanged.* That is exact, but a busy document might never be written.

So the first statement asks that it is unchanged. If it is not, the router looks the `_id` up, and fails if it is shared.
Otherwise the second statement asks only that the document has not been deleted. The price is that any write to a twin,
or a move of its range, can now fail an `updateMany` that matches both.

## The two seeds

Seeds 600000116 and 600000040 had found one document on two groups' disks, and later commits had changed their traces. At the
commits where they fail, both show a handover and then a drop, within 25 ms. A dropped collection's documents now stay until the
horizon, the donor's among them. With the new check applied at its failing commit, the first seed's copy goes after five minutes,
and the seed passes. The check also used to skip twins, and now counts them.

## What is left

- Each write to a twin reads all the others in its group. 150 of 4 MB cost two elections. Making many now takes the right to
  restore, but the cost was still there. The [third hunt](third-hunt.md) removed it.
- Sixty reads at once of a 15 MB document take 12 s, since a node drops replies past 64 MiB and routers ask again.
- `Usage` is still not paged, and a client may still resend a request that has stopped a primary.
- Nearly every pass found something new, the last among them. So the class is not yet exhausted.
