# A view waits while the catalog and its sponsor are both down (open)

**How it shows.** While both lack a primary, the view cannot be read in the healthy groups. The chaos drill's `others-serve` reports that with `--seed 1 --seconds 50 --faults kill_majority`.
[The script](../tests/bugs/view_waits_for_the_catalog_and_its_sponsor.py) is the test, and is expected to fail.

**Cause.** Only those two can say that the view has not changed (`router/src/ddl/views.rs`).

**No fix has been tried.** [Some group must be able to hold up a view's reads or its changes](waits-that-remain.md#a-view-without-the-catalog-or-its-sponsor), though three sponsors would make the wait rarer.
