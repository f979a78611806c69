# A hinted findOne showed write skew beside a shared increment

*2027-01-10 · transactions · fixed*

**Found by** the independent check of the core, 2027-01-10.

**How it showed.** With no fault, transactions that all incremented one document took the same event number.

**Cause.** A read with a limit of one and no sort was pinned as if any match would do. A hint orders the matches too, and nothing checked that the pinned one was still first. Six more places judged a hinted write so.

**Fix.** They all ask `Query::takes_any_match`. A transaction with such a read now queues for the counter, and does not share it. A hinted increment shares only if it is by `_id`.

**Test.** `test_a_match_that_a_hint_puts_first_is_still_first_when_a_sharer_commits` in `tests/test_shared_counters.py`, and [the script](../../../tests/bugs/transactions/hinted_find_one_shows_write_skew_beside_a_shared_increment.py).
