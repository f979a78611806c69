# The calendar ended before 9999-12-31

*2027-01-05 · queries · fixed*

**How it showed.** 9999-12-31, the usual "valid for ever", went to `onError` as bad text, and other date operators
refused it.

**Cause.** The calendar library's instants end on the 30th, so that any offset can be applied to them.

**Fix.** `calendar::Zoned` holds the milliseconds, the offset and the local time, which reaches the end of the year.

**Test.** Cases in `tests/differential/cases/found.jsonl`.

**Cost.** None.

**An independent check** ran 16,000 new random commands against MongoDB 6.0.5. They were not aimed at this fix, and none
of their differences concerned it.
