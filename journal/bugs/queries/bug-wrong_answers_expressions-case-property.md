# `\p{Lu}` matched small letters

*2027-01-05 · queries · fixed*

**How it showed.** With the `i` option it did, and in MongoDB it does not.

**Cause.** PCRE2 changed in 10.45.

**Fix.** A pattern that names `Lu`, `Ll` or `Lt` and ignores case anywhere is refused with 238.

**Test.** `test_a_capital_is_a_capital_even_when_case_is_ignored` in `tests/test_same_answers.py`.

**Cost.** Those patterns are missing. In an older backup, a validator that has one [refuses writes until it is replaced](../backups/bug-first-release-backup-refused-whole.md).

**An independent check** ran pymongo's suite, which meets no such refusal, and restored a backup of 59a52e3 that has
such a view and validator.
