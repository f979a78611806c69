# An undone upgrade ignored every live setting after a retention of zero

*2027-01-10 · operations · fixed*

**Found by** the independent check of operating, 2027-01-10.

**How it showed.** Back on 0.4.0, every process ignored all the live settings, and only its log said so.

**Cause.** 0.5.0 stored a value that 0.4.0 refused, with no gate, and a process takes live settings all or none.

**Fix.** Nothing was changed. This build cannot go back to 0.4.0, and gives no setting a value that 0.5.0 refuses. The script now goes back to 0.5.0, and passes. The next change to a live setting's range needs a gate, as CONTRIBUTING.md says.

**Test.** Only [the script](../../../tests/bugs/operations/undone_upgrade_ignores_every_live_setting_after_a_retention_of_zero.py).
