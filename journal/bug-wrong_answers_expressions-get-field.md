# `$getField` read `$$ROOT`

**How it showed.** With only a name, it ignored a `$let` that had bound `CURRENT`.

**Cause.** Its default input was `$$ROOT`.

**Fix.** It is `$$CURRENT`.

**Test.** Cases in `tests/differential/cases/found.jsonl`.

**Cost.** None.
