# A retried write to config applies twice

*2027-01-09 · transactions · fixed*

**Found by** an independent check, 2027-01-09. A retryable update of `config.settings` or `config.collections` is called `aborted`, and a late copy is applied again. It touches only the balancer's settings.

**Cause.** They are carried out as the router's own writes to the catalog, so the client's number leaves no receipt.

**Options.**

- Leave a receipt in the groups, as for a missing collection. That would pass the script, but is not atomic with the change. If the router died between them the status would be a false `committed` in one order, and a false `aborted` in the other.
- Make the catalog's write under the client's ID. That is exact, but statuses and fences must then count the catalog's group as one that commits clients' IDs, and a change to a collection's entry is a loop of conditional writes, where a receipt needs one statement.
- Commit the change and a data group's receipt in one transaction. That group's outage would then leave an entry of the catalog locked.

**Fix.** The second (`router/src/write/catalog.rs`). A status already needs the catalog before it says `aborted`, so polling that group too costs no availability. `noBalance` is now set by one statement, which also raises the entry's revision, and the balancer's moves are called off afterwards.

**Cost.** One more logged request for each status of `aborted`. If a rename begins between the look at an entry and the statement, that matches nothing.

**Test.** [The script](../../../tests/bugs/transactions/retried_write_to_config_applies_twice.py), which `make test` runs.
