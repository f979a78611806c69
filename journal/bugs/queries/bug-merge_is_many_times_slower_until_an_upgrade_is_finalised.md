# `$merge` was many times slower until an upgrade was finalised

*2027-01-09 · queries · fixed*

The independent check of the fixes to definitions, 2027-01-09, found this. It took 25 to 45 times as long as on 0.3.0, so one with a time limit stopped half way.

**Cause.** While its gate was shut, it waited for one or two replicated writes for each result.

**Fix.** Results that cannot affect one another form a run, whose updates are sent together, and then its inserts. A run ends at a repeated key.

**Cost.** Results still go one at a time into a capped target, or one with another unique key, or if the pipeline may change a field that is matched on.

**Test.** `merge_batches_its_writes_before_an_upgrade_is_finalised` in crates/router/tests/router/changes.rs.
