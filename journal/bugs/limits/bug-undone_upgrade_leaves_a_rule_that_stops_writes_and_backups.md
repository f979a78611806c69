# An undone upgrade leaves a rule that 0.3.0 cannot parse

*2027-01-09 · limits · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09.

**How it showed.** Before `finalize`, a border of 20,000 vertices went into a validator and a partial index. Back on 0.3.0, every insert there got 146, and every backup exited 1. So did a list of 20,000 numbers, half of them decimals.

**Cause.** Both have become cheaper to parse. The gate `LARGE_SHAPES` is asked only about a document's keys, and not about a stored filter.

**Not attempted.** A fix must count what format 30 would have charged for the whole filter, and refuse it in `create`, `collMod` and `createIndexes` until the gate opens. That price is kept for polygons in documents, but not for those in filters, nor for lists. It was found too late for a change to every filter's parsing to be checked.

**Ended** on 2027-01-10 with no fix of its own. [No build of format 32 can go back to 0.3.0](../../decisions/stopped-upgrades.md), and 0.4.0 parses these rules. Release 0.4.0 itself still has the bug.

**Test.** The script, which now goes back to 0.4.0.
