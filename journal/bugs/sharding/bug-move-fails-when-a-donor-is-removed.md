# A move failed when a donor was removed

*2027-01-05 · sharding · fixed*

**How it showed.** The simulator's seed 650001173, which the sabotage test met in CI at 444e7b1. A `moveChunk` was waiting for the balancer's move of the same range, out of a group that was being drained.
The drain ended, and the command failed with `NoSuchTransaction`. No data was harmed.

**Cause.** It asked the donor how the other move was going, and what stands in for a removed group answers that with an error. Weighing a range, and waiting for orphans, asked in the same way.

**Fix.** There, a group that has been removed holds nothing, and the move looks at the entry again (`router/src/reshape/moves.rs`).

**Tests.** `a_move_goes_on_if_its_donor_is_removed_before_it_has_answered` fails without the fix, at the weighing. The seed, which is in `failed-seeds.txt`, met the wait. The wait for orphans has no test.

**Cost.** None.

**Independent check, by reading only.** It found no wrong takeover, since the entry is read again and a removal has taken the move out of it, and no hidden error but a removed group's.
If an entry still names a removed group, as after a paused router's creation, the weighing was tried again with no pause until the balancer or a request mended the entry. It now pauses.
`a_move_of_such_a_collection_does_not_spin_while_it_waits`, in `router/changes.rs`, stages that. In half a second it sends the catalog 22 requests, and 502 without the pause.
