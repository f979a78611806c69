# A dozen collated finds stopped a group's writes

*2027-01-09 · limits · fixed*

**Found by** the independent check of the second fixes, 2027-01-09.

**How it showed.** Each compared 100 KB of Hungarian text 45 times, and other writes waited for ten seconds.

**Cause.** [The allowance for risen prices](../../decisions/risen-prices.md) covered any comparison that a query asked for, so a step could take six budgets.

**Fix.** Only making a key draws on it. A query that sorts or groups by long collated text makes keys too, and can still take that long a step.

**Test.** The script, which depends on timing.
