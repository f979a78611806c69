# A group told of all its collections in one message

*2027-01-05 · operations · fixed*

**How it showed.** Suspected by reading. Nothing limits the number of collections, and `Usage` listed every one, in one step of the primary's thread. The
balancer asks each round, and a move or a backup that wanted one collection's figures got them all. It had a second to arrive, after which the group
counted as silent and no range moved; and some millions of collections would not fit in a message. A test showed the single message; so many collections were not staged.

**Cause.** It had no pages.

**Fix.** `Transfer::Usage` names a first collection and a limit. The balancer asks for 1,024 at a time, with a second for each page, and those who want
one collection ask for one.

**Test.** `a_group_tells_of_many_collections_a_page_at_a_time` in `crates/router/tests/router/definitions.rs`.

**Cost.** A change to two messages. Pages are of different moments, which is harmless since each collection's figures are judged by themselves.

## Independent check

The test fails when a page has no limit.
