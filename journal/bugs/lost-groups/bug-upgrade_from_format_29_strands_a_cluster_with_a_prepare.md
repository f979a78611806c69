# An upgrade from format 29 strands a cluster that has a prepare

*2027-01-10 · lost-groups · fixed*

**Found by** the drill of bugs, 2027-01-10, before any release had it.

**How it showed.** The catalog's nodes started, and those that [held a prepare of format 29](bug-prepare_of_format_29_is_taken_on_unsettled.md) refused, and named 0.4.0 as the way on. That then refused the catalog's directories. No build could open the whole cluster.

**Cause.** A node marks its directory with the oldest format that it speaks, which rose from 31 to 32. The way on rested on that being 31, and its script needs 0.4.0, so `make test` skipped it.

**Fix.** This build settles them, once the file `settle-prepared` is in the node's directory. That is no weaker than running 0.4.0, which took them on with the same risk if a group was lost first.
Refusing every store of format 29 would have spared the file, but those with no prepare must go on opening.

**Test.** [That script](../../../tests/bugs/lost-groups/prepare_of_format_29_is_taken_on_unsettled.py), which now needs no older build and so runs in `make test`. Nobody else has checked that change to it.
