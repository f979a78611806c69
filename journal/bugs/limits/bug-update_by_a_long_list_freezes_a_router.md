# An update by a long list froze a router

*2027-01-09 · limits · fixed*

Found by the independent check of clients, 2027-01-09. With 500,000 ObjectIds in its filter, other clients waited for seconds.

**Cause.** Routing parses the filter several times without a pause, and each parse [sorted the list slowly](bug-long_list_in_a_later_match_deposes_a_primary.md).

**Fix.** The faster sort brought the script's longest step to 0.8 s of processor time on a busy machine. The repeated parsing remains, so that is still above the 0.25 s of an ordinary step.

**Test.** The script, which depends on timing.
