# A status did not use a full catalog's reserve

*2027-01-09 · transactions · fixed*

**Found by** an independent check, 2027-01-09. It got error 14031 with most of the reserve left.

**Cause.** Its fence was an ordinary write.

**Fix.** A status's writes may use the reserve. They share it with the steps that end changes to collections.

**Test.** `a_status_settles_within_the_reserve`, in `crates/router/tests/router/full_catalog.rs`.
