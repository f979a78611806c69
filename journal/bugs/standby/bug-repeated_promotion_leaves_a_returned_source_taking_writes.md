# Repeating `promote` did not stop an old source that had come back

*2027-01-10 · standby · fixed*

**Found by.** The independent checks of the standby, 2027-01-10.

**How it showed.** A source that had been promoted over came back and took writes. Running `promote` again changed nothing there.

**Cause.** On a standby that was open already, the command never looked for the source.

**Fix.** Unless the source was drained, a repeat looks for it and stops it. It leaves alone one whose mode shows that it has since been emptied, and has followed another. A repeat waits 3 s for a source that is silent.

**Test.** `test_a_repeated_promotion_stops_the_source_that_it_was_promoted_over_and_no_later_one` in `tests/test_promotion.py`.
