# The last release's backup was refused for a collated partial index

*2027-01-09 · backups · fixed*

**Found by** an independent check, 2027-01-09. No release had it.

**How it showed.** A document of 1.3 MB under a Spanish partial index could be neither restored, updated nor moved.

**Cause.** b9eef011 took comparisons out of the allowance for risen prices, though an index's filter compares.

**Fix.** A partial index's filter and a validator have the whole allowance again, which covers all that 0.3.0 could index. A validator that took over half of its budget there, all in such text, can still be refused.

**Test.** `comparisons_draw_on_the_allowance_as_their_documents_size_calls_for`.
