# An allowance for prices that have risen

*2027-01-09 · limits · current*

**Problem.** 0.3.0 charged too little work for collated text and for geometry. True prices stranded documents that it had stored: they could not be [restored](../bugs/limits/bug-last_releases_backup_is_refused_for_a_megabyte_of_collated_text.md),
[updated or moved](../bugs/limits/bug-shapes_that_the_last_release_indexed_are_refused.md). A price is part of the format.

**Options.**

| Option | Result |
|---|---|
| Lower the true prices | Done for lines along the equator. The collator does not say which letters are slow |
| Let an update keep the keys of fields that it leaves alone | Does nothing for a move, a restore or a read |
| A larger budget for stored, moved and restored documents | Our first plan. Every path must say which kind it has, sorts and filters too, and an import is only inserts |
| A larger budget for everything | Every runaway query would hold its thread six times as long |
| **Charge the budget the old price, and a bounded allowance the rise** | Chosen |

**The rule.** `work::repriced` runs a step, and is told what format 30 charged for it. Whatever more it costs comes from an allowance of five budgets, and then from the budget. Keys may take half a budget and text rose tenfold,
so that holds all the text that 0.3.0 could index. Meters still show the whole, so callers give way as they should. A query's own polygon gets no allowance, and its comparisons get it only for four times the size of their document, or of the list that they sort, and for the steps of a binary search.
The same call counts the old price, by which [larger shapes wait for `finalize`](../bugs/limits/bug-undone_upgrade_leaves_a_polygon_that_stops_queries_and_backups.md).

The collator cannot be interrupted, so the odometer runs on during its calls, and a primary [keeps its lead](long-turns.md).

**Cost.** New writes have the allowance too. On a machine at a load of 45, under `hu`, 9 MB of "D" took 1.6 s to insert and 2.3 s to update, with no election. 16 MB is still refused before any work.
A stored polygon that is too costly is refused after six budgets, not one.

**What it leaves out.** 0.3.0 had no bound on a polygon's true cost. One that takes more than the allowance even now is still refused; it held a primary of 0.3.0 for seconds or minutes.
