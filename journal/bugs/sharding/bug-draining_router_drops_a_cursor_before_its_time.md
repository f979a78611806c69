# A draining router dropped a cursor early

*2027-01-09 · sharding · fixed*

**Found by** an independent check of clients, 2027-01-09.

**How it showed.** A report that would have ended 14 s into a drain of 15 s lost its router after 13.2 s.

**Cause.** In its last two seconds the drain did not count open cursors, so any pause between batches ended it.

**Fix.** Both stages wait for the same work. Beside an abandoned cursor, the commands that the last stage holds now wait for its whole two seconds.

**Test.** `test_an_open_cursor_gets_the_whole_of_a_drain_that_was_set_live` in `tests/test_restarting.py`, and [the script](../../../tests/bugs/sharding/draining_router_drops_a_cursor_before_its_time.py).
