# An @ in the source's address made a promotion leave it running

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** With `appName=follower@localhost`, the promotion dialled `localhost`, and took the source for lost.

**Cause.** The follower took the password out with a parser of its own, which cut the string at its last `@`.

**Fix.** The client's one parser does it, and the follower checks that the result names the same hosts. An address that 0.5.0 spoilt is never dialled: the stored hosts are, and if they listen the command asks for `--from`.

**Test.** `test_an_at_sign_among_the_options_does_not_hide_the_source` in `tests/test_promotion.py`, `only_the_password_is_left_out`, and [the script](../../../tests/bugs/standby/at_sign_in_the_sources_address_makes_a_promotion_leave_it_running.py).
