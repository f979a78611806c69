# A filter that matches nothing let a union's documents through

*2027-01-09 · queries · fixed*

Found by the independent check of queries, 2027-01-09. `{$nor: [{}]}` after `$unionWith`, `$facet` or `$densify` returned the documents that the stage made.

**Cause.** A stage was asked only about each field that a filter names, so a filter that names none moved before any stage.

**Fix.** `Stage::filter_before` first asks whether the stage is one that makes nothing from an empty input. It costs nothing.

**Test.** `test_a_filter_that_names_no_field_reaches_the_documents_that_a_stage_makes`.
