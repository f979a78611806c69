# Text beyond a decimal's range converted

*2027-01-05 · queries · fixed*

**How it showed.** "12E7000" became infinity and "1E-7000" zero, past `onError`.

**Cause.** The library's status was ignored.

**Fix.** Overflow and underflow fail the conversion.

**Test.** Cases in `tests/differential/cases/found.jsonl`.

**Cost.** None.

**An independent check** ran 16,000 new random commands against MongoDB 6.0.5. They were not aimed at this fix, and none
of their differences concerned it.
