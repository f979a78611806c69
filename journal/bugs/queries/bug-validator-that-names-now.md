# A validator that named `$$NOW` refused every document

*2027-01-05 · queries · fixed*

**How it showed.** `{$expr: {$lte: ["$at", "$$NOW"]}}` refused a date in the past. MongoDB 6.0.5 does too.

**Cause.** The variable had no value there, and a rule that cannot be evaluated is broken.

**Fix.** `Validator::at` writes the time into such a rule before it is used.

**Test.** `test_a_validator_knows_the_time` in `tests/test_same_answers.py`.

**Cost.** Such a rule is parsed again for each document; not measured.

**Independent check.** Staged. Past dates were accepted by inserts, `updateMany`, transactions, `$out` and `validate`, and a
future one was refused. With a rule that takes nearly a whole budget to parse, each document cost about 0.15 s, and the primary
kept its lead.

**A second** tried six rules with `$$NOW` under `$or`, in `$let`, beside `$jsonSchema`, and as a literal string. Each accepted what it should, and was listed as it was given.
