# A group with a cut-off member raised no alert

*2027-01-09 · replication · fixed*

**Found by** the independent check of operators' commands and files, 2027-01-09.

**How it showed.** `cluster status` said "short of a member", and `WaybillGroupHasNoSpare` never fired.

**Cause.** No metric carried the status's `fallen_behind`, so the alert counted that member as good.

**Fix.** The gauges of health are written from the same summary as `/status`, and the alert leaves out a member whose `waybill_fallen_behind` is 1. It uses `unless`, so a node of 0.3.0, which lacks the metric, still counts.

**Cost.** Operators must copy `deploy/alerts.yml` again.

**Test.** The script, which `make test` keeps.
