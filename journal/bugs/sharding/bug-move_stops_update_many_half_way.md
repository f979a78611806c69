# A range move stopped an `updateMany` whose matches shared an `_id`

*2027-01-05 · sharding · fixed*

**How it showed.** With no other writer, an `updateMany` failed with code 175 after changing thousands of documents.

**Cause.** A statement matches only a document that is unchanged since the scan, and a move's copy looks changed. The router then
sought it by `_id` alone, and gave up on finding two.

**Fix.** The router asks the donor, as of just before the handover, which of those documents were still unchanged
(`Yield::IdsUnchangedSince`). Their statements are sent again, and ask that they be unchanged since the handover. This is repeated for
each move (`cross_moves` in `router/src/write/many.rs`).

**Test.** `an_update_of_many_tells_twins_apart_however_often_their_ranges_move_under_it` in `router/crossings.rs`.

**What was left.** If another client wrote one of the twins meanwhile, the update could still fail with 175. Its
reply then counted none of the documents that it did change, like that of any `updateMany` that failed part-way.

**Cost.** A new kind of read in the protocol. A round that a move has overtaken takes one read and one more round for each such move, in
place of two reads and a round. Not measured.

**An independent check** ran 253 `updateMany`s over 100 sets of three twins, while their ranges moved without a pause and each group's primary was
killed. None failed, and each document was written exactly once by each. What was left [has been fixed](bug-write_to_a_twin_stops_update_many.md).
