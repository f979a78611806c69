# An old primary hid a document from a snapshot after a conversion

*2027-01-09 · indexes · fixed*

The independent check of the fixes to definitions, 2027-01-09, found this. A primary of 0.3.0 took a converted index to have always been unique. [The gate](bug-conversion_in_a_mixed_cluster_says_unique_and_is_not.md) fixes it.

**Test.** The script, which needs the old build, and now accepts the gate's refusal.
