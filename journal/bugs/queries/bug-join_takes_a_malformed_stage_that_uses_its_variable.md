# A join takes a malformed stage that uses its variable, until a document comes

*2027-01-09 · queries · open*

**Found by** the independent check of the fixes to queries, 2027-01-09. It is a regression of a fix since 0.3.0.

**How it showed.** A misspelt stage, an undefined variable or an $out in a nested $lookup, $facet or $unionWith that uses the join's variable is accepted until a document comes; such a view is created. MongoDB also refuses a variable in $bucket's boundaries and $shift's default, which Waybill now takes.

**Cause.** Lookup.rs drops the whole of each NEED_CONSTANTS stage from its trial parse.

**Fix.** None has been tried yet.

**Test.** [The script](../../../tests/bugs/join_takes_a_malformed_stage_that_uses_its_variable.py), as an expected failure.
