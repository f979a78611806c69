# `$topN` ordered arrays otherwise than MongoDB

*2027-01-05 · queries · fixed*

**How it showed.** It sorted an array by its least or greatest item, as `$sort` does. MongoDB 6.0.5 compares it whole.

**Cause.** It shared `Sort::key`.

**Fix.** `$top` and its kin have a key of their own.

**Test.** Cases in `tests/differential/cases/found.jsonl`.

**Cost.** None.

**Independent check.** Staged, on two groups: `$topN`, `$bottomN`, `$top` and `$bottom` over arrays, scalars and a missing field.
They took arrays whole, but for an empty one, which goes first on purpose, and agreed with each other. They were not compared with
MongoDB.

**A second** compared 120 random cases with MongoDB 6.0.5: both directions, dotted and numeric paths, nested and empty arrays. All agreed.
