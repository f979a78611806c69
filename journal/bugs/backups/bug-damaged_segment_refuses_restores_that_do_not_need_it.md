# One damaged segment refused restores that did not need it

*2027-01-09 · backups · fixed*

**Found by.** An independent check of the operator's tools, 2027-01-09.

**How it showed.** One flipped bit in the newest base's segment refused every earlier time, and `--list-times`. The archiver would not start.

**Cause.** Each of them read that segment first, and gave up.

**Fix.** They pass over it, as pruning does, and the archiver takes a new base. `latest` is still refused until then, since an older time is not what was asked for.

**Test.** `test_damage_beside_a_later_base_spares_earlier_times` in `tests/test_archive_health.py`, and [the script](../../../tests/bugs/backups/damaged_segment_refuses_restores_that_do_not_need_it.py).
