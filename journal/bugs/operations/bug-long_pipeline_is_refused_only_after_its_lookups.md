# A pipeline that was too long was refused only after ten seconds

*2027-01-09 · operations · fixed*

**Found by** staging a lead of an independent check, 2027-01-09.

**How it showed.** It had 50,000 `$unionWith` stages, each of another collection.

**Cause.** The router asked the catalog whether each was a view before it parsed the pipeline.

**Fix.** It checks the length first.

**Test.** `a_pipeline_that_is_too_long_is_refused_before_its_collections_are_looked_up`.
