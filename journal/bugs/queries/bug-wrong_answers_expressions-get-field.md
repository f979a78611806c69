# `$getField` read `$$ROOT`

*2027-01-05 · queries · fixed*

**How it showed.** With only a name, it ignored a `$let` that had bound `CURRENT`.

**Cause.** Its default input was `$$ROOT`.

**Fix.** It is `$$CURRENT`.

**Test.** Cases in `tests/differential/cases/found.jsonl`.

**Cost.** None.

**An independent check** ran 16,000 new random commands against MongoDB 6.0.5. They were not aimed at this fix, and none
of their differences concerned it.
