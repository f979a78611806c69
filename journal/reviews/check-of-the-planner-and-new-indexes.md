# An independent check of the planner, collations and the new indexes

*2027-01-08 · testing · record*

[The planner](../decisions/planner-and-scans.md) was built beside [collations](../decisions/collations.md), [special indexes](../decisions/special-indexes.md) and
[capped collections](../decisions/capped-collections-and-frameworks.md). This check looked hardest where they meet. Random commands found one small fault. The rest came from cases staged after reading the code.

## Faults that were fixed

Each has a test that failed first.

| Fault | Fix |
|---|---|
| **A view's reader could read hidden values.** Their `$expr` ran before the view's `$text` or `$geoNear`, and a failed conversion quoted the value | Tests that can fail come last |
| A regular expression was moved ahead of a view's filter. Its taking too long told of a hidden string | It stays behind stages that drop documents, as `$expr` did. It can then use no index there |
| A sort was moved ahead of a join's filter, and failed on the parallel arrays of a dropped document | Likewise, if it has two fields besides `_id`, or a position |
| **Under any collation, `$natural: -1` gave a capped collection's oldest first**, to `findAndModify` too | The index of positions gives its order under every collation |
| `$out` replaced a capped collection, so the cap could drop its results without a word | Refused, as in MongoDB |
| A capped collection beyond its limits stopped a whole import, which blamed another writer | What did not fit is reported, and the import goes on |
| An import gave a time series an index that it had dropped, and refused its replacement | That index is dropped again |
| `prepareUnique` was taken on a sharded collection, and admitted a duplicate in each group | It needs the shard key |
| After a router died in `collMod` to unique, the same command by key failed (181). A hint by key failed too while both copies were ready | The copy is disregarded |
| A `$lookup`'s pipeline could not use a text score | It is rewritten before it is checked, and not batched |
| Clients could send `$collation`, `$positions`, `$measure`, `$geoIndexes` and `$text.$index` | Refused |
| A sort by two copies of one array succeeded, where MongoDB fails (seed 77002) | It is not moved |

## Left as they are

- `findAndModify` cannot use a text score, and `$geoNear` takes no variable. Both are errors, and the manual now says so.
- A filter that names `\x01position` sees it, though no reply has it. The manual reserves the name.
- If a document repeats a field's name, a plan that reads only the index gives the first, as MongoDB does. Other plans give both.

## What held

- 3,000 random commands against MongoDB 8.3 (seeds 77001 and 77002, the four families and the general one), but for the sort above.
- 13,280 queries with and without random indexes: collated, partial, sparse, hashed, multikey, geospatial, text and wildcard, over mixed numbers and long keys. They ran after writes,
  in transactions, at old snapshots and across moves. Another 3,840 ran on indexes that the last release had written.
- Counts from tallies, covered and merged scans, while transactions replaced documents across groups: 5,231 rounds through 45 rounds of moves and 6 killed primaries.
  1,795 of them counted through one router just after a commit through another. None was wrong, and none failed.
- With 40,000 documents, enough for scans to be split: 27 rounds of four scans, 246 samples and 1,962 counts, through 7 rounds of moves and 6 kills. That they were split was not confirmed.
- Backup and restore of capped, time series and collated collections, with their order and indexes. Builds of several indexes of which one fails.

## Tests that the authors changed

- **Deleting a twin before the export hides no new fault.** An import has always refused twins, aloud, and the manual says so; a restore keeps them. But nothing asserted that for collations.
  The test now also checks that `import --drop` fails and replaces nothing.
- **Kept pages** are compared with a search by the same index, if the plans differ. Documents must still be equal, so a stale page is still caught.
- The test of plans counts by `Total` in place of `Count`, so it no longer tries the latter. The other changes follow signatures, or swap one refused feature for another.

## A failure that was not explained

`test_a_batch_of_duplicates_of_large_documents_leaves_the_primary_time_to_lead[_id]` met an election once, at a load of about 120 on 32 cores. Its group had already had another.
Its logs were not kept. Staged again for its logs, after the two tests before it, it took 4.2 s, and 3.6 s on 065b1b94, with no election on either.
