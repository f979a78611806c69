# A cursor died after 256 moves

*2027-01-05 · sharding · fixed*

**How it showed.** An open cursor failed once its collection had had 256 moves, and was told that the collection had been dropped, renamed or
sharded. Growing from 60 groups to 66 makes more than that.

**Cause.** A read of an earlier time needs the list of moves since, to know who then owned each key. The entry kept the last 256.

**Fix.** It keeps those of the last 48 hours, which is as long as groups keep versions for a cursor. The entry must fit in a document, so the
list [may take 1 MiB](../../../docs/reference/limits.md), which is over 10,000 moves with short keys. The error now names that limit.

**Test.** `a_cursor_outlives_hundreds_of_moves`, in `crates/router/tests/router/moves.rs`, and `past_moves_are_bounded_by_their_age_and_their_size`.

**Cost.** The entry and the definition grow by about 80 bytes for each move past the 256th, and each move writes both a few times. So a
collection that has had thousands of moves in two days moves more slowly. That was not measured.

**Independent check.** By reading only. What is forgotten depends on the entry alone, so the donor and the catalog agree on it, and a read from before it fails.
