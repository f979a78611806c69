# The manual's ten contradictions

*2027-01-09 · operations · current*

An independent reading of 0.3.0's manual, on 2027-01-09, found ten places where two pages disagreed.

| | The pages disagreed on | Now |
|---|---|---|
| 1 | Whether a status can change after a loss | The two false `aborted`s are fixed. One case needs three lost claim replicas and a router that cannot tell the catalog, and is a known issue |
| 2 | Whether an `aborted` transaction can run after a restore to a time | It cannot. The page meant one whose status has not been asked in the new cluster, and says so |
| 3 | Whether a partial restore leaves half of a transaction `committed` | Fixed: it becomes unknown |
| 4 | When a reused number takes effect twice | Reservations are gone, so only in an outage, as the README says |
| 5 | Whether a removal ends | Fixed, and the caveat is gone |
| 6 | Which code a missing feature gets | The page on compatibility names both exceptions: what came after 8.0, and `profile` |
| 7 | Whether a time series' `_id`s are unique | As in any collection |
| 8 | When a transaction's `create` event comes | Fixed: before its inserts |
| 9 | What error 260 is for | A comment had slipped to the wrong code |
| 10 | Whether clients notice a step-down | Only a transaction that stays open for 4.5 s does |
