# `$merge` inserted a dotted name as one field

*2027-01-05 · queries · fixed*

**How it showed.** A result with a field "totals.march" set a path when it matched, and was inserted with that one name
when it did not.

**Cause.** The insertion only sorted the fields, to look like MongoDB's upsert.

**Fix.** With `merge` and `keepExisting` it is made by the same `$set` as the update.

**Test.** Cases in `tests/differential/cases/found.jsonl`.

**Cost.** One more parse for each inserted result; not measured.

**An independent check** ran 16,000 new random commands against MongoDB 6.0.5. They were not aimed at this fix, and none
of their differences concerned it.
