# A slow router calls a restored commit transient

*2027-01-09 · lost-groups · fixed*

**Found by** the independent check of the fixes to statuses, 2027-01-09. For about a second after `restore --lost-group` of the only group, a restored transaction that was sent again got `TransientTransactionError`.

**Cause.** `make_old` bars its number in the groups, and a router that had not heard took that refusal for the abort of a first run.

**Fix.** That label now passes `confirm_rerun`. In a blind bucket with a silent router, it asks a group for the count of restores, as `committed` does, and reads the old numbers again if that has risen.
Another error for the barred number would have left the label on every other failure of the replay.

**Cost.** One round trip for each such label, in such a cluster only. If the catalog is away just when it is needed, the error is `OutcomeUnknown`.

**Test.** `a_router_that_is_cut_off_from_the_catalog_advises_no_rerun_of_what_a_restore_has_put_back`, in `crates/router/tests/router/witnesses.rs`.
