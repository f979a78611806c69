# A backup of 0.3.0 was refused for a megabyte of collated text

*2027-01-09 · limits · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** One text of 1 MB under a Hungarian index made `restore` refuse a whole backup. After an upgrade in place, new backups failed too.

**Cause.** [An earlier fix](bug-one_collated_string_deposes_a_primary.md) raised the price of a byte tenfold. A stored document pays again whenever its keys are made. We had also put the new limit at 1.8 MB, forgetting that keys get half a budget.

**Fix.** The rise is drawn from [an allowance for risen prices](../../decisions/risen-prices.md). The limit is again about 9 MB, as in 0.3.0.

**Test.** `text_that_format_30_indexed_is_still_indexed` in `crates/document/tests/cost.rs`.
