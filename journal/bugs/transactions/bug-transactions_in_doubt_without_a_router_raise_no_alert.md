# Transactions in doubt raised no alert while no router was running

*2027-01-09 · transactions · fixed*

**Found by** the independent check of operators' commands and files, 2027-01-09.

**How it showed.** The runbook gives two causes of `WaybillTransactionsInDoubt`. With every router dead and a transaction prepared, it never fired.

**Cause.** The alert needs `waybill_doubts_total` to rise, and a primary counted a doubt only as it sent it to a router.

**Fix.** With no router alive, it counts those that are due. They stay due, so the first router that comes hears of them at once.
Taking them as if they had been sent would have been shorter, but a new primary would then wait up to 0.7 s more before its first report.

**Cost.** Meanwhile the counter rises at every upkeep, and not every 0.7 s.

**Test.** The script, which `make test` keeps.
