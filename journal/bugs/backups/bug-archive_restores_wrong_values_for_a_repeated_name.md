# An archive restored wrong values for a repeated name

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** Seals A and C came back as C and B, with exit 0.

**Cause.** [The same as where it refused](bug-repeated_name_makes_an_archive_unrestorable.md).

**Fix.** The same.

**Test.** `test_fields_that_share_a_name_come_back_as_they_were` in `tests/test_archive_health.py`, the tests in `archive/update.rs`, and [the script](../../../tests/bugs/backups/archive_restores_wrong_values_for_a_repeated_name.py).
