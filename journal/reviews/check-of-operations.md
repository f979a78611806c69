# An independent check of old statuses, the audit log and live control

*2027-01-08 · testing · record*

Each fault below has a test that was seen to fail before its fix.

| Fault | Fix |
|---|---|
| **Wrong answer.** A dropped user's commit of format 20 read as `aborted`, unless the operator named the user. | The old secret is kept with the namings, and a user's is made from it for each question. `--dropped-user` is gone. A question that names nobody gives `OutcomeUnknown` if some sessions have no known user. |
| Such a user, made again, could run a committed number again. The first fix missed this. | The check for replays takes the user too. |
| **Wrong answer.** Two members that were both behind the backup, or files read at an earlier stop, agreed and were loaded. | A member's logged ceiling must reach the backup's time, in the catalog and in each group that the backup read. |
| **Wrong answer.** Statuses were loaded after a partial restore, so commits were reported whose writes were absent. | `load` needs every collection of the backup. It goes by their names alone. |
| **Wrong answer.** `load` cleared the one marker of unknown outcomes, which also stood for a backup of format 2 in the same cluster. | Each backup has its own marker. |
| After a resync, the old log's files stay, and their rolled-back entries were applied over the new store. | An entry of a term before the store's is left out. The test's log is made by hand; its first two forms were too short to be decoded, and so showed nothing. |
| **Wrong answer.** When `transaction_lifetime_s` was lowered, a group forgot an aborted attempt while its router still ran it. A late copy of its first statement then ran again. | A group remembers for the longest lifetime that it has had, and at least 60 s. |
| The same change hid open transactions from `currentOp`. | A router keeps when each began, not when it expires. |
| Padding `roles` past 16 KiB hid a grant of `root`. `{role: "root", db, role: "read"}` was accepted, though a record can hold only one. So did padding hide `privileges`, settings, and the 65th index. | They are recorded whole, or the command is refused. |
| A router cut off from the catalog kept the old preferred zone, and fought the others: 4 handovers in 25 s, with nothing to end them. | A reading counts for 5 s. The price is that nothing is spread while the catalog is down. |

`--removed-group` was trusted unchecked, and is gone too: the old catalog says which groups were removed.

**Held when tried.** A reader is refused `$queryStats` (also through `$unionWith`), `getLog` and the commands of control. A cursor and a transaction kept their snapshots while `history_s`,
`cursor_history_hours`, `cursors_max` and `log_retention_mib` fell to their least. With one backup dead and the other emptied, `step-down` was refused, and an emptied primary kept its term until the first returned.

**Only read.** Shapes, the slow log and audit records hold names and no values; the console builds no HTML from text; the tables of statistics are bounded; a bad certificate leaves the old ones in use;
after a restore of format 2, `OutcomeUnknown` stands for `aborted`.

**Left.**

- Old backups name no cluster, so files from another cluster, stopped later, are not noticed; that is an expected failure. Nor are two lagging members of a group that held no data.
- If every user had been dropped, a lone session of theirs passes for a driver's UUID one time in 64. That matters only to a question that names nobody.
- Whoever may grant roles can fill `users.log` in some tens of commands, which is itself recorded. A write to the audit log is made on a client's thread, so a disk that hangs would hold it.
- Not tried: a backup during a change of settings, a disk that is really full, and `step-down` under a partial partition.
