# A stream's reader took away another user's status

*2027-01-09 · security · fixed*

**Found by** the independent check of the second fixes, 2027-01-09.

**How it showed.** It began a transaction under a session ID from an event. The owner's `transactionStatus` then gave error 13.

**Cause.** [Events had begun to show drivers' IDs](../queries/bug-event_names_another_session_than_its_drivers.md) to every reader.

**Fix.** Only the session's own user is shown that ID. With logins, filtered streams therefore no longer share one rendering of each event.

**Test.** The script, which `make test` runs.
