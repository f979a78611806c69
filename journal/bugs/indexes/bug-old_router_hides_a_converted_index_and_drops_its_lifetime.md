# An old router hid a converted index, and dropped its lifetime

*2027-01-09 · indexes · fixed*

The independent check of the fixes to definitions, 2027-01-09, found this. A router of 0.3.0 took the trial for its own copy, and swapped it in. [The gate](bug-conversion_in_a_mixed_cluster_says_unique_and_is_not.md) fixes it.

**Test.** The script, which needs the old build, and now accepts the gate's refusal.
