# A partial index of 0.3.0 missed places after the upgrade

*2027-01-10 · indexes · fixed*

**Found by** an independent check, 2027-01-10.

**How it showed.** A hinted query found 15 of 30 roads, since lines that only touch now intersect.

**Fix.** No query uses such an index until `finalize` has [built it again](../../decisions/renewing-indexes.md).

**Test.** `crates/router/tests/router/renewals.rs`, and the script.
