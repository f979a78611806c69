# A filter saw the hidden field of a score

*2027-01-09 · queries · fixed*

Found by the independent check of queries, 2027-01-09. Asking for a score or a distance made matches vanish, if the filter counted `$$ROOT`'s fields or had a closed `$jsonSchema`.

**Cause.** A measure travels as a hidden field. Later stages had their `$$ROOT` rewritten to leave it out, but the search's own filter did not, and no schema did.

**Fix.** Every filter passes `Rewriter::filter`, and `filter/hidden.rs` has a schema overlook measures, in a later `$match` too. It also settles any test of a capped collection's position as if there were none.
Testing before measuring was not enough, since a later `$match` on the score joins the same filter. Validators are left as they are, or they would admit a field of that name.

**Test.** `test_a_filter_of_the_whole_document_sees_no_measure`.
