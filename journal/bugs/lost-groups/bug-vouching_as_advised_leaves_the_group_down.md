# Vouching as advised left the group down

*2027-01-08 · lost-groups · fixed*

**How it showed.** With two disks lost, the runbook said to vouch for the third. That was refused, or if the survivor had rebooted, accepted to no effect. Only vouching for an *empty* node worked,
which the runbook forbade. With three lost, the nodes' own advice did nothing.

**The cause.** Vouching opened one member's gate. Its peers went on counting a majority of lost disks, and waited.

| Option | Verdict |
|---|---|
| Tell operators to vouch for an empty node | It works, since that node takes its floor from the survivor. But nobody would guess it, and three lost disks stay stuck. |
| A lost member passes if any peer has been vouched for | A vouching stays in its member's admission for good. One from last year would excuse the next double loss, silently. |
| The vouched member excuses the *runs* that it knew to be lost | **Chosen.** Its answers to those incarnations say so. |

An excused member passes the gate with its peers' latest log end as its floor, and may vote for a log that reaches it. As learners, two could elect nobody.
Only as many are excused as a majority needs. At first all were, and an independent check (`journal/reviews/check-of-batches-drains-and-disks.md`) showed that they then served an empty group if the survivor's disk went too.
The excuse is held in memory: if a process restarts in the moment before it is used, the nodes ask again.

**Tests.** `a_group_that_lost_two_disks_stops_until_an_operator_vouches` had asserted the refusal. It now vouches for either kind of member, with the survivor running, restarted and rebooted.
`vouching_for_a_survivor_excuses_no_later_loss` rules out the second option, and `tests/test_disk_runbooks.py` follows the runbook.
