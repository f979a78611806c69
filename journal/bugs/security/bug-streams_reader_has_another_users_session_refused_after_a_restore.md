# A stream's reader had another user's session refused after a restore

*2027-01-09 · security · fixed*

**Found by** the independent check of the second fixes, 2027-01-09.

**How it showed.** It used that session's ID with a huge number, and the owner's transactions later got error 225.

**Cause.** Events showed every reader the drivers' IDs.

**Fix.** [They no longer do](bug-streams_reader_takes_away_another_users_status.md).

**Test.** The script, which `make test` runs.
