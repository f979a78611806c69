# A move and a rename starved each other

*2027-01-05 · sharding · fixed*

**How it showed.** Seed 3 of `medley`, once an unrelated change had shifted its timing: `moveChunk` failed with "the move was called off".

**Cause.** A rename calls off the collection's moves, and needs several more round trips to store its own change. The move began again at once, so the rename
called it off again. After 20 rounds, in under half a second, the move gave up.

**Fix.** A move that has been called off waits before it begins again, 50 ms longer each time.

**Test.** `a_move_that_is_called_off_lets_the_change_through`. `medley` is unchanged.

**Cost.** That wait, also for a move that an index build or an election has ended.

**Independent check.** By reading only. The waits add up to about ten seconds, and a move holds no turn during them.
