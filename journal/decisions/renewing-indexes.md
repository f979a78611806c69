# Building an earlier release's indexes again

*2027-01-10 · indexes · current*

**Problem.** An index keeps the rules that made it, and 0.4.0 changed two. A hinted partial index with a geospatial filter found 15 of 30 matches, and a text index went on missing words. The changelog only warned.
And a capped collection's index gave equal keys by `_id`: of 82 queries on such indexes, 59 came in another order than in MongoDB 8.

## How to rebuild

| Option | Verdict |
|---|---|
| Build the same index over again, as after a vouching | That only adds entries, and 0.3.0 also indexed documents that no longer match |
| Drop it, and make it again | `$text` fails throughout the build, and a unique key goes unguarded |
| Make a copy under another name, and swap the names | 0.3.0 converted indexes so, and its leftover copies caused a family of bugs |
| A hidden *successor*, as a state of the index | Chosen. It is an ordinary build, so it survives elections and dead routers, and moves wait for it. One write swaps the two |

The catalog stores only the successor's id and the options that differ, so nothing that lists indexes sees it.

**Which indexes.** Nothing records who built a partial index, and 0.4.0 may have finalised the cluster since. So every one with a geospatial filter is in doubt until it has `keyVersion` 3, which waits for format 32.

**Meanwhile.** A doubtful index is offered to no plan, and is not global. Its hint becomes a search for the query and the index's filter together, which is what the index should have given.
A text index keeps its old answers, since the right ones would take a scan of the collection for each search.

**Waiting.** The command line gives up on a command after 20 s. So `finalizeUpgrade` begins every build, waits 10 s, and says whether to repeat it. A background chore could begin them unasked, but would retry a failing unique index for ever.

**A wrong guess.** At first a resumed search knew that it had gone round the index by its bookmark. But a plan may ignore a hint, and its later pages would then have lost matches.
The group now notes when the successor took over, as it does for `$geoNear`, and each search goes by its own time. That also keeps `$text` from meaning two things at one snapshot.

## Ties in a capped collection

| Option | Verdict |
|---|---|
| Sort the matches by position | A queue's `deleteOne` would read every match |
| Scan in the natural order | Each lookup would read the collection |
| End each key in the position | Chosen. To the planner it is a compound index. It costs the bytes of one number in each entry |

Now none of the 82 differs. A unique index needs equal keys stored alike, so it has no position, and `collMod` renews an index without one before it may refuse duplicates.
Wildcard, text and geospatial indexes lay out their own keys, and still tie by `_id`. Keys too long to store whole tie by their hashes.

## Seen

- 12 sharded text indexes of 0.3.0 were renewed under 9,416 searches, 1,578 updates and 977 transactions, with no error or wrong count.
- `tests/bugs/text_index_of_an_earlier_release_misses_words.py` goes through 0.3.0, a finalised 0.4.0 and this build, under load, and kills a primary during `finalize`.
- `crates/router/tests/router/renewals.rs` kills or pauses the router at every step.
