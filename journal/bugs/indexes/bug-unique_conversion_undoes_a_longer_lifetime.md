# Making an index unique undid a longer lifetime

*2027-01-09 · indexes · fixed*

Found by the independent check of queries, 2027-01-09.

A lifetime that `collMod` raised during a conversion fell back when that ended, and documents expired early.

**Cause.** The conversion built a copy with the options of the moment, and gave it the original's name.

**Fix.** [A conversion is a state of its index](../../decisions/unique-conversion.md), which has the options and the cost.

**Test.** `a_lifetime_that_is_set_during_a_conversion_holds` in `crates/router/tests/router/changes.rs`.
