# A prepared increment held up searches for other documents

*2027-01-05 · transactions · fixed*

**How it showed.** Oslo's stock count had a prepared increment, which waited for another group's election. A guarded update of Riga's
stock, `{warehouse: "riga", count: {$gte: 5}}`, waited too.

**Cause.** A search waited for any prepared increment in its collection if its filter tested a field that the increment changes. It did
not ask whether its other conditions ruled that document out.

**Fix.** The filter is evaluated on the shared document with three values: a test of a changing field is unknown, and the search waits
unless the whole is false. `Filter::may_match` does that through `$and`, `$or`, `$nor` and `$not`. An `$expr` is unknown if it reads
such a field or the whole document, and a `$jsonSchema` always is.

**Test.** `a_search_does_not_wait_for_increments_of_a_document_that_its_other_conditions_rule_out`, in `crates/shard/tests/shard/prepared.rs`.

**Cost.** None known. A search that tests only the counter still waits, since the shared document may be one of its matches.

**Independent check.** Read for whether the body that is tested can be stale: after a write between shares, behind a followed write, and on
a successor. It cannot, in any field that matters. Its test fails on the code before it.
