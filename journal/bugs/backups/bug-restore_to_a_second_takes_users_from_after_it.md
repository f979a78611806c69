# A restore to a second took users from after it

*2027-01-09 · backups · fixed*

**Found by.** The independent check of backups, 2027-01-09.

**How it showed.** It gave a root user who was made later, and no warning.

**Cause.** With no event after that second, its cluster time is the next segment's, and changes of users make no events.

**Fix.** Users, roles and the balancer's settings come from the last segment that is surely not later than what was asked for. It costs two more reads of a listing.

**Test.** `test_a_second_has_its_own_users_though_no_document_was_written_after_it` in `tests/test_archive_health.py`, and [the script](../../../tests/bugs/backups/restore_to_a_second_takes_users_from_after_it.py).
