# A dropped name waits for its old group (open)

**How it shows.** For an hour or so after a drop, the name cannot be given a new collection while the old one's group elects, even by a write that cannot be a retry. [The script](../tests/bugs/dropped_name_waits_for_its_old_group.py) is the test, and is expected to fail.

**Cause.** The old group's receipts are passed on before the new collection is stored (`create_over` in `router/src/ddl/collections.rs`).

**No fix has been tried.** [The waits that remain](waits-that-remain.md#avoidable-and-open) has one, and its risk.
