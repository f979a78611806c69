# `$topN` ordered arrays otherwise than MongoDB

**How it showed.** It sorted an array by its least or greatest item, as `$sort` does. MongoDB 6.0.5 compares it whole.

**Cause.** It shared `Sort::key`.

**Fix.** `$top` and its kin have a key of their own.

**Test.** Cases in `tests/differential/cases/found.jsonl`.

**Cost.** None.
