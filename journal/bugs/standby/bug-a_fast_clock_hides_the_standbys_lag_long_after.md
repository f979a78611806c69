# A fast clock hid the standby's lag long after

*2027-01-10 · standby · fixed*

**Found by** the independent checks of the standby, 2027-01-10. It was "0.0 s behind" 35 s after its follower died. A follower that died in its first copy left the lag at 0 too.

**Cause.** The lag compared the standby's clock with the greatest date that the source had ever given.

**Fix.** A round is dated by the standby's clock, less the time that it has taken, for one `hello`. An event's date only places it within its round. With no copy yet, the lag runs from when following began, so the alert fires during a long first copy. See [the decision](../../decisions/a-standby-compares-states.md).

**Test.** `test_the_lag_grows_in_a_first_copy_and_whatever_the_sources_clock_says`, in `tests/test_follower.py`, and `tests/bugs/standby/a_fast_clock_hides_the_standbys_lag_long_after.py`.
