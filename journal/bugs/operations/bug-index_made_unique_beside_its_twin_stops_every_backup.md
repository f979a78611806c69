# An index that was made unique beside its twin stopped every backup

*2027-01-09 · operations · fixed*

**Found by** the independent check of the operator's tools, 2027-01-09. No release had it.

**How it showed.** `collMod` made an index unique, though a unique one on that key existed. Every backup then exited 1, and no later archived time could be restored.

**Cause.** Converting in place skipped the check that every new index passes, so two differed only in their names. A restore makes each as a new one, and refused the second.

**Fix.** A conversion passes that check, and gets 85 as in 0.3.0. A new index is also compared with what a running conversion will give.
And a restore now leaves out an index that repeats another, or the clustered index's name, says so, and exits 1 with every document back. So such a state can cost no documents again.

**Cost.** None.

**Test.** `test_no_index_is_made_unique_beside_its_twin`. The race with a running conversion is in `an_index_that_is_being_converted_rules_out_what_a_unique_one_does`.
