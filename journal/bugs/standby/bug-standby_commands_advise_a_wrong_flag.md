# The standby's commands advised a wrong flag

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** For a source out of reach they said "start one, or name it with --uri".

**Cause.** The client's errors named a flag, though it serves tools with several.

**Fix.** They speak of the connection string.

**Test.** `test_a_source_that_cannot_be_reached_brings_no_advice_of_a_wrong_flag` in `tests/test_promotion.py`, and [the script](../../../tests/bugs/standby/standby_commands_advise_a_wrong_flag.py).
