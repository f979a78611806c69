# Dating a commit for a restore

*2027-01-08 · operations · current*

`restore --to-time` must turn a second into a cluster time. The two agree, except for two hours after a loss, and for a second after an election. It then goes by events' `wallTime`.
[A check](../reviews/definitions-restores-and-zones.md) had left one way to cut too early, and reading the code showed two more.

| What was left out, though acknowledged before the second | Fix |
|---|---|
| Writes after a slow commit, where the cluster's lead was less than its delay. Both of its times looked late, so it ended the search | A cluster time proves an event late only beyond the lead that the two nearest segments show, and a second more for elections |
| The same, if those writes were in the next segment | The search goes on until an event is surely late, or a segment's date is |
| A transaction whose decision came after the second, with no later write to vouch for it | Its rows have the date of its pre-commit |

## Which date

Only the last was built.

| Date | Verdict |
|---|---|
| The decision's, as before | Seconds after the reply, if the router dies |
| The prepare's | Too early. Another group may vote seconds later, and the commit would then bring in all that came between, such as the wrong deletion |
| The pre-commit's, in memory | Lost if every participant elects, as in a power cut |
| **The pre-commit's, in a row** | It is after the commit and before the reply. The row is logged only while recording, and only if the commit time is ahead of the date, so a calm cluster seldom writes it |

Believing every `wallTime` would have been simpler than allowing for the lead. But a group whose clocks were all slow could then bring in a deletion that the cluster's time shows to be late.

## Left

A restore is one cluster time. While that is ahead, two unrelated writes within a few messages' delay of each other may have times in the other order. If the second falls between them, both are restored.
The search across segments has no test of its own.
