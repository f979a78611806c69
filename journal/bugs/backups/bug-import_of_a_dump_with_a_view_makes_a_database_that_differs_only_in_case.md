# An import of a dump with a view makes a database that differs only in case (open)

*2027-01-10 · backups · open*

**Found by** the independent check of the operator's tools, 2027-01-10.

**How it showed.** A mistyped `--db Shop` is accepted beside `shop`.

**Cause.** `define_view` does not call `admit_import`.

**Fix.** None yet.

**Test.** As an expected failure, [the script](../../../tests/bugs/backups/import_of_a_dump_with_a_view_makes_a_database_that_differs_only_in_case.py).
