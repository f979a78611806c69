# A look at a commit waits for the catalog

*2027-01-09 · retries · fixed*

**Found by** the independent check of statuses, 2027-01-09.

**How it showed.** With `settle: false`, a committed transaction was `pending` while the catalog elected.

**Cause and fix.** The look read the catalog before it asked any group. It now asks the groups that it knows first. One that finds no commit asks them twice.

**Test.** `a_look_finds_a_commit_while_the_catalog_elects`, in `crates/router/tests/router/witnesses.rs`.
