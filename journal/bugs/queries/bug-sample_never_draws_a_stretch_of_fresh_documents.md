# A sample never drew some stretches of fresh documents

*2027-01-09 · queries · fixed*

Found by CI, 2027-01-09: `test_a_sample_comes_from_all_over_the_collection` drew 1,000 documents, and none from the last tenth. That one failure refused a landing.

It was no bad luck in the draws. In 13 of 40 fresh collections, of 8,000 and 12,000 documents, some twentieth got none of 3,000 draws, where 150 were due.

**Cause.** A pick bisected the keys until the store's estimate of the bytes before a key was the drawn share of its estimate of the whole.
RocksDB reckons rows in memory from a few dozen towers of its skip list, so an estimate can be a quarter out, and a part can come out larger than the whole. Rows beyond such a place had no share at all. The towers' heights are random, so each run had other gaps.

**Fix.** Each halving estimates both halves, and divides the share that is left between them. Every half that holds rows so has some share, whatever the errors.
In 40 such collections the poorest twentieth then had 52 draws, and the richest 341.

**Cost.** Two estimates for each halving, in place of one. A sample of 100 took 7.3 ms, against 7.5 ms, in one run each on a busy machine.

**Rejected.** Dividing the bytes before a key by those on both sides of it covers the two ends, but still skips rows wherever an estimate leaps down. Scanning whenever rows are in memory gives up the manual's promise that a small sample reads only what it picks.

**Test.** `test_no_stretch_of_fresh_documents_is_beyond_a_sample` in `tests/test_plan_costs.py`. The test that failed in CI is unchanged.
