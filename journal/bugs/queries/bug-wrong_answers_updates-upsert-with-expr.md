# An upsert with `$expr` inserted duplicates

*2027-01-05 · queries · fixed*

**How it showed.** A counter guarded by `$expr` gained a second document once it was full. MongoDB refuses the statement
(224).

**Cause.** Nothing refused it.

**Fix.** The router refuses it before anything is matched, wherever in the filter the `$expr` is.

**Test.** Cases in `tests/differential/cases/found.jsonl`.

**Cost.** None.

**An independent check** ran 16,000 new random commands against MongoDB 6.0.5. They were not aimed at this fix, and none
of their differences concerned it.
