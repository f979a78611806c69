# A change of shard key moved the snapshot without checking its own command

*2027-01-05 · sharding · fixed*

**How it showed.** A sorted `findAndModify` changed a shard key. It took the document that was first before another transaction, and
a unique slot that was free only after it, and committed. A batch with an unmatched update before the change did the same.

**Cause.** The insert at the new owner can move the snapshot. It ran before the round's sorted and unmatched statements had been noted
as readings.

**Fix.** `send_round` itself notes every result, by an exhaustive match (`Shown::note_result`), straight after the round's own move
and before anything else is sent. No caller has to remember it.

**Test.** `a_change_of_shard_key_checks_what_its_own_command_found`, in `crates/router/tests/router/advances.rs`. It fails without the fix.

**Cost.** A sorted change of shard key whose insert meets a newer write now checks its query again, and may get a write conflict. Not measured.

**An independent check** reran the script, and read every path through `send_round`. It found nothing, and staged nothing new.
