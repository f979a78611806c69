# A killed cut-over never resumed, and the next said that it was done

*2027-01-09 · backups · fixed*

Found by the independent check of streams, 2027-01-09.

A cut-over was killed as it started the target's expiry. The next copied nothing, compared nothing, and exited 0 without the source's later writes.

**Cause.** The state said "cut over" before expiry was started, and a later run trusted that without asking the source.

**Fix.** That is saved last, once expiry has started and the source has been asked again. A run that resumes before then stops the target's expiry,
and goes through those collections again to put back what expired. A state that 0.3.0 left half way resumes too.

A kill can still fall between the saving and the exit, and no order of the two avoids that. So a repeated cut-over reads the source's stream and
definitions, and exits 1 if they have changed. It carries nothing, since applications may be using the target. One test had demanded exit 0 there, and
now demands 1.

**Test.** `test_a_cut_over_that_has_started_expiry_can_still_resume` in `tests/test_migrate.py`.
