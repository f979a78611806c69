# A stopped source went on evicting without its standby

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** The new cluster held 190% of a cap.

**Cause.** A large insert makes its room afterwards, and the stop did not wait for that.

**Fix.** A group refuses writes at once, but answers the stop only when its evictions are done, so the drain has them. One whose disk is full gives them up.

**Test.** `a_stop_is_answered_only_when_an_earlier_insert_has_all_its_room` in `crates/router/tests/router/modes.rs`, and [the script](../../../tests/bugs/standby/stopped_source_goes_on_evicting_without_its_standby.py).
