# Moves and index builds gave way to load for ever

*2027-01-05 · sharding · fixed*

**How it showed.** The simulator's check that each request ends had to leave out the commands that wait for moves. An independent check
asked whether that hid a hang, and staged four, each with a steady load and no fault.

**Cause.** A sweep of orphans and an index build rested while a sixteenth of the primary's overlay was in use, which is 4 MiB, and a recipient stored no parcel
above a quarter. Nothing limited for how long. A range waits for its orphans and for builds, and so do `moveRange`, `shardCollection` and a removal.
And a handover whose last changes took over 2 s to send let the writes run for longer than that before it tried again.

**Fix.** The three still give way, but take a step after 20 ms, once the last one is stored (`shard/src/deference.rs`). So they add at most one step each to the overlay.
A handover that is outrun at its longest pause halves the time that writes get before the next, down to 20 ms. No single pause is longer than it was.

**Tests.** The three `…_under_steady_load` in `crates/shard/tests/shard/moves.rs`, and `a_move_ends_though_writes_to_its_range_outrun_its_parcels` in
`crates/router/tests/router/livelocks.rs`. All four fail without the fix.

**Cost.** While a move is being outrun, its collection's writes at the donor are paused for most of the time, 2 s at a stretch. That begins only after some
16 handovers have failed, which takes over half a minute. Under such a load a sweep or a build is slow: at most 50 steps a second.

## Writes that outran even that

A later hunt showed that 20 ms is enough. The writes that a pause has held back all go at once, so 300 clients that each wrote once a second kept a move to a slow recipient from ending, and were themselves
paused for ever. Now, if the shortest respite brings back half as many changes as the next pause sends, the pause persists. The router renews its lease after each parcel that leaves less than any before (`Transfer::Prolong`, a new message), so a
router or a recipient that stops still frees the writes within 2 s. The cost is one pause as long as the last changes take to send. `and_though_they_change_all_of_it_between_any_two_pauses` fails without it.

### Independent check

At first the pause was doubled, and its lease renewed whether or not it gained. So a transaction that got into the range, and then sat idle, kept the collection's writes paused for the rest of it, and nothing bounded the doubling.
`a_long_pause_ends_once_it_gains_nothing` fails on that. Two moves that are both outrun end. A move's patience with another's turn now has a test, `two_moves_that_keep_trying_take_each_others_turn_ever_more_seldom`,
which fails if each try begins it afresh. A parcel in a pause cannot report a first pass: only a new leg or term begins one, and the old one's steps are then refused.

A commit in turns, or round an increment, had its session sent by every move from its group, of whatever collection. No pause stops those, so each could make a handover fail. Now only the moves of the collections
that it wrote send it, since no other has its edits. The test is `a_commit_in_turns_holds_up_the_handover_of_no_other_collection`.

Another check, by reading, found no fault in either change. A commit's `collections` has every edit and increment, even those that were staged before a failover, and its receipt is noted by itself. So a late commit is sent by
every move that would send a prompt one. A pause ends, since it is prolonged only as a count falls. A session of many pages gains no ground while it is sent, but it has only its latest number's receipts, so the next number ends that.
