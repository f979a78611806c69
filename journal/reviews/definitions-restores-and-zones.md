# Checking definitions in transactions, hidden restores and zones

*2027-01-08 · testing · record*

An independent check, mostly through pymongo and the command line. Each fix has a test that failed first, except the one that says otherwise.

## Found

| Where | What happened | Fix |
|---|---|---|
| A closed name | **Lost data.** A rename onto it succeeded, and the restore would then replace that collection, even without `--drop`. So it would one that `collMod` had called a placeholder | Both are refused, and so is a rename out of a closed name |
| `--to-time` after a loss | **The wrong second**, which [the last check](continuous-backup.md) had left. A slow decision cut off the writes that followed it | An early event overrules such a `wallTime`. Only unit tests show it, and they came with the fix |
| An aborted `create` | **A wrong answer.** A pipeline that began at its name took its collation, and `$merge` accepted its unique index | Both ask whether the collection exists |
| `clusteredIndex` | Another index could take its name, and a hint then chose the wrong one | Refused |
| Two restores | **Names stayed closed** after `Restored`: those of an interrupted restore that the next one lacked, and those that an overtaken one closed afterwards | Either opens them. The first form of this could drop a collection that a rival had just restored, so the router checks that it is a placeholder |
| `digestSnapshot` | The role `restore` could digest any collection, and read keys from `resume` | Only the staging database |
| Insert, delete, `createIndexes` | The transaction evicted its own collection, with a transient error, and so reran until its driver gave up | Error 263, though MongoDB is meant to allow it |
| An emptied machine | It was handed the lead if the other backup missed two heartbeats during a step-down's drain, or if the primary was only slow. Either explains one failure of `test_control.py` under load, whose logs this check did not have | A step-down waits, and a slow primary stays. An election can still choose it |

One changed test had become weaker: "one in place is replaced" put the same documents back, so a resumed restore passed whether or not it noticed. It now changes them. The change to `test_backup.py` is as strict as before.

## Held

- **Definitions**, committed and aborted, against 19 rival commands; and with an election, a killed router, a lost group and narrow roles.
- **Exhaust cursors**, with an error in the stream and a full last batch.
- **Zones.** After the loss of a zone's only group, 30 retries all got `OutcomeUnknown`, and its successor was in the zone. A group in two zones was removed, with a router killed inside `addShardToZone`,
  and then its heir was too. Every retry got its first answer, and the change history was the same.

## Only read

- `archive/outcomes.rs` calls a transaction aborted only if its last event is later and none is earlier.
- The last check's other case cannot arise: a segment's time leaves out a dropped collection only once its prepared writers have been decided.

## Left

- A `wallTime` is overruled only while the cluster's time is ahead of it. Where that lead is less than a decision's delay, as when it runs out after a loss, the restored second can be early by that lead, as with a fast clock.
- `createIndexes` refuses the clustered index as `listIndexes` shows it (238).
- An overtaken restore that is killed before it has noticed still leaves names closed, until any restore has run, or `collMod` opens them.
