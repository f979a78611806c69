# A join takes a malformed stage that uses its variable, until a document comes

*2027-01-09 · queries · fixed*

**Found by** the independent check of the fixes to queries, 2027-01-09. It is a regression of a fix since 0.3.0.

**How it showed.** A misspelt stage, an undefined variable or an $out in a nested $lookup, $facet or $unionWith that uses the join's variable is accepted until a document comes; such a view is created. MongoDB also refuses a variable in $bucket's boundaries and $shift's default, which Waybill now takes.

**Cause.** Lookup.rs drops the whole of each NEED_CONSTANTS stage from its trial parse.

**Fix.** The trial parses every stage again, in a `Context` that says that it is one. Only the operands for which MongoDB takes a variable wait for a value:
`$documents`, a window's `n`, and `$geoNear`'s point and distances. A variable in `$bucket`'s boundaries, a window's bounds or `$shift`'s default is refused again, as by 0.3.0 and MongoDB.

**Test.** `test_a_malformed_stage_beside_a_joins_variable_is_refused_though_no_document_comes`.
