# A vouched disk brings an array back into a refined shard key

*2027-01-10 · lost-groups · fixed*

**Found by** an independent check of refining, 2027-01-10.

**How it showed.** A document's array was mended, the key refined, and the group vouched for on a disk from before the mend. After a move within that customer, a query by the whole key missed a document that a query by the new field alone found.

**Cause.** The group took the longer key with no check, and listed the document as if its array were `MinKey`. A query for one of the array's items then went to the group that had been given those keys.

**Fix.** The sweep that makes the listing waits at such a document, and looks again each second. No range leaves a group whose listing is not whole, so the move is refused (72) with the cause. `validate` reports it too.

| Option | Why not |
|---|---|
| Refuse the collection, as for a range that the disk lacks | Nobody could then mend the document |
| Delete the document | It may be the only copy |

**What is left.** If part of that customer had moved away before the vouching, the old disk's version comes back beside the mended one, as a twin. That is the old disk's data, which no promise covers, and `validate` reports it.

**Test.** `no_range_leaves_a_vouched_group_while_it_has_an_array_in_the_refined_key`, and the script. The script now allows the move to be refused for that cause. It also requires `validate` to fail, and the move to succeed after the mend.
