# An `$out` that timed out left a collection

*2027-01-09 · queries · fixed*

Found by the independent check of definitions, 2027-01-09.

**Cause.** A change to the catalog outlives an interrupted command. The drop of the temporary collection began at once, and could end before it had been made.

**Fix.** The changes hold the guard that drops it, so it goes after the last of them. A drop that meets an outage is tried again. It costs nothing.

**Test.** `out_leaves_no_collection_whenever_its_time_runs_out` in `crates/router/tests/router/changes.rs`.
