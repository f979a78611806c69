# A backup leaves out a document with an array in the refined key

*2027-01-10 · backups · fixed*

**Found by** the design review of release 0.5.0, 2027-01-10.

**How it showed.** A vouched disk brought back such a document. A backup exited 0 without it, where the manual promises a failure that names it.

**Cause.** The router gave any document with no valid key to the owner of the first range. Groups and digests go by `placing_key`, so everywhere else it passed for an orphan.

**Fix.** `Route::owner_of_stored` and `key_of_stored` go by `placing_key`, and `Route::owner` is left for new documents. A sorted search for a write and a zoned receipt had fallbacks of their own, and now use those too. It costs nothing.

**Test.** `no_range_leaves_a_vouched_group_while_it_has_an_array_in_the_refined_key`, and the script.
