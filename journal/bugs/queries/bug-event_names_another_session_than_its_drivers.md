# With logins, an event's `lsid` was not the driver's

*2027-01-09 · queries · fixed*

Known from an earlier independent check, and listed in the manual as a difference.

**How it showed.** An application that had logged in could not find its own transaction in a stream: `lsid.id` was never its session's.

**Cause.** With logins, a session is stored under a keyed hash of its ID, which cannot be undone, and groups knew nothing else.

**Fix.** The router sends the ID as it was given with the prepare (`PrepareAs`, under the gate `GIVEN_SESSIONS`). A group that records changes keeps it beside the prepare record, and puts it after each change.
An archiver still sees the stored name, by which it files outcomes. Earlier history has only that name.

**Rejected.** A table of names in the catalog would make commits need the catalog. A request of its own would cost a round trip.

**Cost.** 16 bytes for each prepare and each change, and one small row while a transaction is prepared. A stream's reader now learns other users' session IDs, as in MongoDB.
That gives no way into those sessions. If the reader uses one itself, its owner's questions about aborted transactions must say whose session is meant.

**Test.** `test_an_event_has_its_drivers_session_through_a_failover` in `tests/test_change_streams.py`.
