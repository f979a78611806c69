# MongoDB 8 is the reference

*2027-01-08 · queries · current*

Waybill announced 8.0 and copied 6.0.5, the only server that we could install from PyPI. An independent check with a real 8.3 found six silent differences.
conda-forge has 8.3.7, so `make differential` and `make bench` now install that. We have no 8.0, so where the two may disagree either answer counts.

## What the new peer showed

After the six fixes, 24,050 recorded questions gave 698 differences. 477 were the recorder's own (`commitQuorum` on a lone server), and most others named another of two faults.
The rest, with 18 from the first 4,000 random commands, came to:

| Difference | What we did |
|---|---|
| A dozen error codes | Took 8.3's |
| `$merge` inserts a result as it stands, where 6.0 set its fields one by one | Followed, which deleted code |
| `$top` orders arrays as `$sort` does, where 6.0 took them whole | Followed |
| An upsert adds its equalities in the order of a hash table | Kept ours. The comparison ignores that order, and no other |
| `$` after the logic is simplified (`$not` of `$not`, `$all: [1, 4, 1]`) | Kept ours, and listed it. Copying needs MongoDB's minimiser |
| `{"a.b.$": 1}` shows an item that did not match, if scalars come before it | Kept ours: it is the very bug that we had just fixed |
| The floor of the decimal log2 of 16 is 3 | Kept ours |

24,000 more random commands found a wrong answer in `$dateFromString` (an offset in the text may stand beside the zone UTC), which was mended. They also found that after an `$unwind` MongoDB keeps a removed
field's place only in documents that had an array. That needs a flag on each document, and is listed instead. Six excuses in `known.py` were no longer needed, since 8.3 agrees with what Waybill already did.

## Null and stored indexes

Keys do not change: null and undefined always had different ones. But a partial index on `{owner: null}` holds documents by its filter, and a write works out which entries to delete
from the old version. Under the new rule it would strand the entry of an `undefined` owner, and a unique index would refuse that key for ever.

- *Keep the old rule for all partial indexes.* No stored change, and queries stay right. But a new TTL index would expire documents that MongoDB keeps.
- *Rebuild on upgrade.* It needs a build for each such index before the first write.
- *Mark new indexes* (chosen). The stored specification gets one option, only if its filter tests for null, and `listIndexes` leaves it out. One without the mark keeps the old rule.

## Removed fields

We guessed that 8 had given up keeping a removed field's place, and that all the code for holes could go. It has not. It runs a bare exclusion on stored BSON, as 6.0 already did an inclusion, and BSON
has no holes. After any stage that computes, the old place is kept as before. So the fix is one flag, and each recorded case now runs both ways.

## The order of new fields

MongoDB compares two names as numbers if both are, and otherwise as bytes, so "9" < "10" < "1a" < "9". Rust's sort may panic on such an order, and `splice` searches by it.
So edits are sorted by a total order, numbers first, and the two runs are merged by MongoDB's rule as fields are added. That gives MongoDB's order whenever it has just one.

## Conversions

8.0 gives `onError` for an array or a document as text, and 8.3 gives JSON. Either would have been allowed, but only the second cannot erase a value, so it was built.
What is still missing fails with 238, which `onError` lets through.
