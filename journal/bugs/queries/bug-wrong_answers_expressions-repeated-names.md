# Names that were given twice

*2027-01-05 · queries · fixed*

**How it showed.** `$sort` and `$lookup` heeded the first of two arguments of one name, and MongoDB the last. `$group`
and `$bucket` took a second `_id`.

**Cause.** Nothing looked for repeats.

**Fix.** A second `_id` is refused as in MongoDB. Any other repeat, in a stage or an operator with named arguments, is
refused with 238: privileges are checked on the first, so heeding the last is not safe.

**Test.** `test_the_first_of_two_arguments_of_one_name_is_not_heeded` in `tests/test_same_answers.py`, and a case in
`tests/differential/cases/found.jsonl`.

**Cost.** In an older backup, a validator with such a repeat [refuses writes until it is replaced](../backups/bug-first-release-backup-refused-whole.md).

**An independent check** ran pymongo's suite, which meets no such refusal, and restored a backup of 59a52e3 that has
such a view and validator.
