# Refused commands erased the audit log

*2027-01-09 · security · fixed*

**Found by** the independent check of roles, 2027-01-09.

**How it showed.** Three `createIndexes` that were refused wrote 550 MiB, and pushed out the record of their user's earlier `drop`.

**Cause.** Each value in a record was bounded, but not the record. A file was measured without the line that was coming. And small refused commands would have done the same in a few minutes, since nothing bounded their number.

**Fix.** A record may take 4 MiB, and a file is renamed before a line would overfill it. Each user's refused changes may take a 32nd of a file (`server/src/router/audit/attempts.rs`).
The `began` line is written before the outcome is known, so it is charged too, and the line of a success pays it back. What does not fit goes to standard error, with its number in the sequence.

**What was rejected.**

| Option | Why not |
|---|---|
| Slowing a user whose changes fail | It only postpones the loss, and delays a program that is merely wrong |
| Sending the excess to `refusals.log` | It would push out the failed logins |
| Treating every failure as a refusal | A `drop` with a short `maxTimeMS` takes effect, and its user could then keep it out of the file |

So changes that succeed, or may have, still fill a bounded log in the end, even if they find nothing to do.

**Cost.** Each record is serialised twice. Only logins, refusals and changes make one.

**Tests.** `test_refused_commands_push_no_record_out` in `tests/test_audit_log.py`, and `refused_changes_displace_nothing_however_many_they_are`.
